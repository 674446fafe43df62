package app

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The keys of messages between rooms. They need [protocol.Format6]. The two prefixes sort
// after the objects, so that a backlog does not fill the page that wakes a room.
const (
	// MessageStateKey has the room's counters.
	MessageStateKey = "a\x04"
	// PendingMessageKeyPrefix starts the keys of the messages that the room has sent and not settled.
	PendingMessageKeyPrefix = "p"
	// ReceiptKeyPrefix precedes the ID of a sending room. The value names the last message from there.
	ReceiptKeyPrefix = "q"
)

// IsMessageKey reports whether key belongs to the room's messages. Those depend on the room's ID, so a copy under another omits them.
func IsMessageKey(key []byte) bool {
	return string(key) == MessageStateKey ||
		bytes.HasPrefix(key, []byte(PendingMessageKeyPrefix)) || bytes.HasPrefix(key, []byte(ReceiptKeyPrefix))
}

// MessageRef identifies a message within one of its two rooms.
type MessageRef struct {
	// Peer is the other room.
	Peer protocol.RoomID
	ID   protocol.MessageID
}

// GetPendingKey returns the key under which the sender stores the message for Peer. The keys of one Peer sort by ID.
func (r MessageRef) GetPendingKey() string {
	key := binary.BigEndian.AppendUint16([]byte(PendingMessageKeyPrefix), uint16(len(r.Peer)))
	key = binary.BigEndian.AppendUint64(append(key, r.Peer...), uint64(r.ID.Epoch))
	return string(binary.BigEndian.AppendUint64(key, r.ID.Number))
}

// MessageEvent is the input of an [EventMessage]. It is immutable. Without Delivery and Failure it is a settlement,
// which runs no application code. The first settlement of an epoch also lists the stored messages in its effects.
type MessageEvent struct {
	// Delivery is a message for this room.
	Delivery *protocol.MessageDelivery
	// IsVerified says that the sender still stored that message after this room had found no receipt.
	IsVerified bool
	// Part is nil, or the next part of the copy that Delivery requests.
	Part *CopyPart

	// Failure reports a failed message or a finished copy of this room to the object that sent it, and deletes it.
	Failure *MessageFailure

	// Handled lists the room's messages that a settlement deletes.
	Handled []MessageRef
	// ObsoleteReceipts lists the receipts that it deletes, because their senders store no message up to that ID.
	ObsoleteReceipts []MessageRef
}

// IsSourceMigration reports whether Delivery is that of a [protocol.SourceMigration].
func (e *MessageEvent) IsSourceMigration() bool {
	return e.Delivery != nil && e.Delivery.SourceSchema != 0
}

// MessageFailure is a message with a final outcome other than [protocol.MessageHandled].
type MessageFailure struct {
	MessageRef
	Outcome protocol.MessageOutcome
}

// MessageResult is the outcome of the [EventMessage] with Seq. A failure report or a settlement that took effect has
// [protocol.MessageHandled]. An event whose turn could not commit has no result, and must be repeated later.
type MessageResult struct {
	Seq     uint64
	Outcome protocol.MessageOutcome
}

// MessageEffects is the part of [Effects] that concerns messages between rooms.
type MessageEffects struct {
	// Sent has the messages to deliver once the turn has committed. Over one epoch, it lists
	// each stored message once, and those of one receiver in order.
	Sent    []protocol.RoomMessage
	Results []MessageResult
	// IdleReceipts asks the host to find out which of these receipts are obsolete.
	IdleReceipts []MessageRef
	// HasPending replaces [protocol.HostState.HasPendingMessages] if PendingChanged is set.
	HasPending, PendingChanged bool
}

// AppendEffects adds the effects of a later turn.
func (e *MessageEffects) AppendEffects(later *MessageEffects) {
	e.Sent = append(e.Sent, later.Sent...)
	e.Results = append(e.Results, later.Results...)
	e.IdleReceipts = append(e.IdleReceipts, later.IdleReceipts...)
	if later.PendingChanged {
		e.HasPending, e.PendingChanged = later.HasPending, true
	}
}

// StoredMessage is a message that its sender has not settled.
type StoredMessage struct {
	Receiver     protocol.RoomID
	ReceiverPath string
	// Size is that of the data.
	Size     int
	SendTime time.Time
}
