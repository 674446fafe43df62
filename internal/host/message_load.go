package host

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// pendingMessageDivisor makes the budget of all channels a share of Config.MaxCacheBytes.
const pendingMessageDivisor = 8

// loadMessages reads the next messages that the channel has left in the store. They have committed, and only the channel settles them.
func (c *channel) loadMessages() {
	r := c.room
	afterID, lastID, maxBytes := c.BeginLoad()
	r.readSender(protocol.Command{
		Operation: protocol.OpLoad, Room: r.id, Epoch: r.header.Epoch, CommitSeq: r.header.CommitSeq,
		Range: protocol.KeyRange{
			Start:    []byte(app.MessageRef{Peer: c.receiver, ID: afterID}.GetPendingKey() + "\x00"),
			End:      []byte(app.MessageRef{Peer: c.receiver, ID: lastID}.GetPendingKey() + "\x00"),
			MaxBytes: uint32(maxBytes),
		},
	}, func(result protocol.Result) {
		var messages []*protocol.RoomMessage
		for _, entry := range result.Page.Entries {
			// The stored record begins with the message.
			if message := new(protocol.RoomMessage); wire.Decode(bytes.Clone(entry.Value), message) == nil {
				messages = append(messages, message)
			}
		}
		if result.Status != protocol.StatusOK || len(messages) == 0 || len(messages) < len(result.Page.Entries) {
			r.dropFenced() // The next owner lists the stored messages again.
			return
		}
		c.FinishLoad(messages)
		c.offerMessages()
	})
}

// GetPendingMessageBytes returns the memory that the rooms' undelivered messages take. It must be called on the host's loop.
func (h *Host) GetPendingMessageBytes() int { return h.messages.channelBudget.UsedBytes }
