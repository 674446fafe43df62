// Package messagechannel decides when a room offers which of its pending messages to one other room.
//
// A channel pipelines its messages, and each delivery names its predecessor, so the receiver runs none out of order.
// After any reply other than "handled", the channel waits for the remaining replies, and starts again from its first message.
//
// The invariant is that only the first message gets a final outcome, and that a delivery names no predecessor only if
// every earlier message was handled, or its failure report has committed.
//
// For example, 5, 6 and 7 are in flight. The handler of 5 fails, so the receiver answers "retry" to all three. The channel
// waits for the delay of 5, and offers 5 alone. Once that is handled, it offers 6 and 7 together.
package messagechannel

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The window bounds the deliveries without a reply. One message of any size fits in an empty window.
// It also paces a flood or a cycle, to one window per commit of the receiver: see journal/room-messages.md.
const (
	WindowCount = 64
	WindowBytes = 512 << 10
)

// State says what a channel waits for.
type State uint8

const (
	// Open offers messages, up to the window.
	Open State = iota
	// Draining waits for the replies to the deliveries in flight.
	Draining
	// Delayed waits for a timer of its owner, which then calls [Channel.Reopen].
	Delayed
	// Reporting waits until the sender has committed the failure of the first message, and then for [Channel.FinishReport].
	Reporting
	// Loading waits for [Channel.FinishLoad].
	Loading
)

// Channel has the committed messages from one room to another that have no outcome yet. The zero value is empty and open.
type Channel struct {
	// Budget is nil for a channel that holds all of its messages.
	Budget *Budget
	residency

	messages deque.Deque[*protocol.RoomMessage]
	state    State
	// offeredCount messages at the front have been offered since the channel last opened.
	offeredCount                 int
	inFlightCount, inFlightBytes int
	// lastOffered is the highest ID that was ever offered.
	lastOffered protocol.MessageID
	// failureCount counts the consecutive attempts at the first message, and failure is the reply to the last.
	failureCount int
	failure      protocol.MessageOutcome
}

// IsEmpty reports whether the channel has neither a message nor a delivery in flight.
func (c *Channel) IsEmpty() bool { return c.CountMessages() == 0 && c.inFlightCount == 0 }

// CountMessages returns the number of messages without an outcome.
func (c *Channel) CountMessages() int { return c.messages.Len() + c.unloadedCount }

// GetState returns the channel's state.
func (c *Channel) GetState() State { return c.state }

// GetFirst returns the first message, and whether [Channel.TakeOffer] has ever returned it. The channel must have a message.
func (c *Channel) GetFirst() (message *protocol.RoomMessage, wasOffered bool) {
	return c.messages.Front(), c.messages.Front().ID.Compare(c.lastOffered) <= 0
}

// GetFailure returns the last reply to the first message and the number of such replies, in the states Delayed and Reporting.
func (c *Channel) GetFailure() (outcome protocol.MessageOutcome, count int) {
	return c.failure, c.failureCount
}

// TakeOffer returns the next message to deliver and [protocol.MessageDelivery.Previous], or nil.
// Each message that it returns needs one call of [Channel.HandleReply].
func (c *Channel) TakeOffer() (message *protocol.RoomMessage, previous protocol.MessageID) {
	isFull := c.inFlightCount >= WindowCount || c.inFlightBytes >= WindowBytes || c.failureCount > 0 && c.inFlightCount > 0
	if c.state != Open || isFull || c.offeredCount == c.messages.Len() {
		return nil, previous
	}
	if c.offeredCount > 0 {
		previous = c.messages.At(c.offeredCount - 1).ID
	}
	message = c.messages.At(c.offeredCount)
	c.offeredCount++
	c.inFlightCount++
	c.inFlightBytes += message.MeasureSize()
	if message.ID.Compare(c.lastOffered) > 0 {
		c.lastOffered = message.ID
	}
	return message, previous
}

// HandleReply reports whether outcome has removed message as handled. The caller then acts on the channel's state.
func (c *Channel) HandleReply(message *protocol.RoomMessage, outcome protocol.MessageOutcome) (isHandled bool) {
	c.inFlightCount--
	c.inFlightBytes -= message.MeasureSize()
	switch {
	case message != c.messages.Front():
		c.state = Draining
	case outcome.Status == protocol.MessageHandled:
		c.removeFirst()
		c.offeredCount--
		isHandled = true
	default:
		c.state, c.failure = Draining, outcome
		c.failureCount++
	}
	if c.state == Draining && c.inFlightCount == 0 {
		c.finishDraining()
	}
	return isHandled
}

func (c *Channel) finishDraining() {
	c.offeredCount = 0
	switch {
	case c.failureCount == 0:
		c.state = Open
	case c.failure.Status.IsFinal():
		c.state = Reporting
	default:
		c.state = Delayed
	}
}

// FailFirst gives the first message an outcome without a delivery. It reports whether it could, which needs an open and idle channel.
func (c *Channel) FailFirst(outcome protocol.MessageOutcome) bool {
	if c.state != Open || c.inFlightCount > 0 || c.messages.Len() == 0 {
		return false
	}
	c.failure = outcome
	c.failureCount++
	c.finishDraining()
	return true
}

// Reopen ends the state Delayed.
func (c *Channel) Reopen() { c.state = Open }

// FinishReport ends the state Reporting, and removes the first message.
func (c *Channel) FinishReport() {
	c.removeFirst()
	c.state = Open
}

func (c *Channel) removeFirst() {
	c.addResidentBytes(-c.messages.PopFront().MeasureSize() - messageOverhead)
	c.failureCount, c.failure = 0, protocol.MessageOutcome{}
}
