package messagechannel

import "github.com/mabrook-studio/roomd/internal/protocol"

const (
	// minResidentBytes is what a channel may hold, plus one message, even if the budget is exhausted.
	minResidentBytes = 16 << 10
	// messageOverhead is about the memory of a message without its addresses and data.
	messageOverhead = 192
)

// Budget bounds the memory of a host's channels. Beyond it, a channel leaves new messages in the
// store, and loads the next ones when it has settled all that it holds.
//
// Invariant: a channel's unloaded messages follow all of its others.
//
// For example, 10,000 rooms have 8 MiB each for a receiver that is down. Their host holds the budget, and about 16 KiB for each.
type Budget struct{ UsedBytes, MaxBytes int }

func (b *Budget) isExhausted() bool { return b != nil && b.UsedBytes >= b.MaxBytes }

// residency is the part of a channel that says which of its messages are in memory.
type residency struct {
	residentBytes int
	// The channel has unloadedCount messages with an ID above lastResident, up to lastAdded.
	unloadedCount           int
	lastResident, lastAdded protocol.MessageID
}

// AddMessage appends message, which is stored, and has a higher ID than all others.
func (c *Channel) AddMessage(message *protocol.RoomMessage) {
	c.lastAdded = message.ID
	if c.unloadedCount > 0 || c.residentBytes >= minResidentBytes && c.Budget.isExhausted() {
		c.unloadedCount++
	} else {
		c.appendResident(message)
	}
}

func (c *Channel) appendResident(message *protocol.RoomMessage) {
	c.messages.PushBack(message)
	c.lastResident = message.ID
	c.addResidentBytes(message.MeasureSize() + messageOverhead)
}

func (c *Channel) addResidentBytes(size int) {
	if c.residentBytes += size; c.Budget != nil {
		c.Budget.UsedBytes += size
	}
}

// NeedsLoad reports whether an open channel has only unloaded messages.
func (c *Channel) NeedsLoad() bool { return c.messages.Len() == 0 && c.unloadedCount > 0 }

// BeginLoad enters the state Loading. The owner reads about maxBytes of the messages above afterID, up to lastID.
func (c *Channel) BeginLoad() (afterID, lastID protocol.MessageID, maxBytes int) {
	c.state, maxBytes = Loading, WindowBytes
	if c.Budget.isExhausted() {
		maxBytes = minResidentBytes
	}
	return c.lastResident, c.lastAdded, maxBytes
}

// FinishLoad ends the state Loading with the first unloaded messages.
func (c *Channel) FinishLoad(messages []*protocol.RoomMessage) {
	for _, message := range messages {
		c.appendResident(message)
	}
	c.unloadedCount -= len(messages)
	c.state = Open
}

// ReleaseBudget must be called if a channel that has messages is dropped.
func (c *Channel) ReleaseBudget() {
	c.addResidentBytes(-c.residentBytes)
	c.Budget = nil
}
