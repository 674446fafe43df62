package client

import (
	"context"
	"fmt"

	"github.com/coder/websocket"
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

const (
	// messageOverhead is added to each message's size, so that the limits also
	// bound the number of small messages.
	messageOverhead = 128
	// maxInFlightBytes bounds what a ping waits behind, and what a reconnect resends.
	maxInFlightBytes = 4 << 20
)

// Receipt is the future outcome of a message.
type Receipt struct {
	done chan struct{}
	err  error
}

// Done is closed once the outcome is final.
func (r *Receipt) Done() <-chan struct{} { return r.done }

// Wait returns nil once the room has committed the message. If ctx ends first, the
// message stays queued, and the error wraps [ErrOutcomeUnknown].
func (r *Receipt) Wait(ctx context.Context) error {
	select {
	case <-r.done:
	case <-ctx.Done():
	}
	select {
	case <-r.done: // A final outcome takes precedence over ctx.
		return r.err
	default:
		return fmt.Errorf("%w; %w", ctx.Err(), ErrOutcomeUnknown)
	}
}

type pendingMessage struct {
	messageType websocket.MessageType
	// encoded is the kind byte, followed by the payload.
	encoded []byte
	receipt *Receipt
}

func (m pendingMessage) getSize() int { return len(m.encoded) - 1 }
func (m pendingMessage) getCost() int { return m.getSize() + messageOverhead }

// sendBuffer holds a session's unacknowledged messages. Those in flight have
// consecutive numbers from committedCount+1, and may have committed. Unsent ones
// follow them, have no number yet, and have not committed.
type sendBuffer struct {
	inFlight, unsent                 deque.Deque[pendingMessage]
	maxCost, totalCost, inFlightCost int
	committedCount                   uint64
	// lastVolatile is the last volatile message of the current connection, or nil. It was sent after message lastVolatileNumber.
	lastVolatile       *pendingMessage
	lastVolatileNumber uint64
}

func (b *sendBuffer) addMessage(message pendingMessage) error {
	cost := message.getCost()
	if b.totalCost+cost > b.maxCost {
		cause := ErrBufferFull
		if cost > b.maxCost {
			cause = ErrTooLarge
		}
		return fmt.Errorf("%w: the buffer would hold %d bytes, MaxBufferedBytes is %d", cause, b.totalCost+cost, b.maxCost)
	}
	b.totalCost += cost
	b.unsent.PushBack(message)
	return nil
}

// takeNextMessage puts the next message in flight if the window allows it. It fails
// messages above maxFrameSize.
func (b *sendBuffer) takeNextMessage(maxFrameSize int) (message pendingMessage, found bool) {
	for b.unsent.Len() > 0 && b.inFlightCost < maxInFlightBytes {
		message = b.unsent.PopFront()
		switch {
		case message.getSize() > maxFrameSize:
			b.settleMessage(message, fmt.Errorf("%w: size is %d, the gateway's maximum is %d", ErrTooLarge, message.getSize(), maxFrameSize))
		case subprotocol.Kind(message.encoded[0]) == subprotocol.KindVolatile:
			b.settleMessage(message, nil)
			b.lastVolatile, b.lastVolatileNumber = new(message), b.committedCount+uint64(b.inFlight.Len())
			return message, true
		default:
			b.inFlight.PushBack(message)
			b.inFlightCost += message.getCost()
			return message, true
		}
	}
	return pendingMessage{}, false
}

func (b *sendBuffer) acknowledgeMessages(committedCount uint64) error {
	if err := b.checkNumber(committedCount, b.committedCount); err != nil {
		return err
	}
	b.advanceCommitted(committedCount)
	return nil
}

// failMessage fails message failedNumber. Earlier messages have committed, and later ones did not run.
func (b *sendBuffer) failMessage(failedNumber uint64) error {
	if err := b.checkNumber(failedNumber, b.committedCount+1); err != nil {
		return err
	}
	b.advanceCommitted(failedNumber - 1)
	b.settleOldest(ErrHandlerFailed)
	b.requeueInFlight()
	return nil
}

// requeueInFlight marks the messages in flight as unsent. The caller knows that none of them can commit.
func (b *sendBuffer) requeueInFlight() {
	for b.inFlight.Len() > 0 {
		b.unsent.PushFront(b.inFlight.PopBack())
	}
	b.inFlightCost = 0
}

// requeueLastVolatile follows requeueInFlight. The room may lack that message, unless a later one has committed.
func (b *sendBuffer) requeueLastVolatile() {
	if message := b.lastVolatile; message != nil && b.lastVolatileNumber >= b.committedCount {
		message.receipt = &Receipt{done: make(chan struct{})}
		b.totalCost += message.getCost()
		b.unsent.Insert(int(b.lastVolatileNumber-b.committedCount), *message)
	}
	b.lastVolatile = nil
}

// endSession fails every message with cause, and restarts the numbering.
func (b *sendBuffer) endSession(cause error) {
	inFlightError := fmt.Errorf("%w; %w", cause, ErrOutcomeUnknown)
	for b.inFlight.Len() > 0 {
		b.settleOldest(inFlightError)
	}
	for b.unsent.Len() > 0 {
		b.settleMessage(b.unsent.PopFront(), cause)
	}
	b.committedCount = 0
}

func (b *sendBuffer) checkNumber(number, minimum uint64) error {
	if maximum := b.committedCount + uint64(b.inFlight.Len()); number < minimum || number > maximum {
		return fmt.Errorf("%w: the server named message %d; expected %d to %d", errProtocol, number, minimum, maximum)
	}
	return nil
}

func (b *sendBuffer) advanceCommitted(committedCount uint64) {
	for ; b.committedCount < committedCount; b.committedCount++ {
		b.settleOldest(nil)
	}
}

func (b *sendBuffer) settleOldest(err error) {
	message := b.inFlight.PopFront()
	b.inFlightCost -= message.getCost()
	b.settleMessage(message, err)
}

func (b *sendBuffer) settleMessage(message pendingMessage, err error) {
	b.totalCost -= message.getCost()
	message.receipt.err = err
	close(message.receipt.done)
}
