package protocol

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Messages between rooms travel on a data link that the sender's host dials. They need [Format6].
// Each MessageDelivery gets one MessageReply, unless the link closes first.
const (
	TypeMessageDelivery MessageType = 112 + iota
	TypeMessageReply
	TypeSourceMigration
)

func init() {
	registerMessage[MessageDelivery]()
	registerMessage[MessageReply]()
	registerMessage[SourceMigration]()
}

// MessageID orders the messages of one sending room. A restore, a deletion or a pruning can rewind
// Number, but each of those raises the room's epoch, so a later message always has a higher ID.
type MessageID struct {
	// Epoch is that of the turn that sent the message.
	Epoch  Epoch
	Number uint64
}

func (id *MessageID) VisitFields(c *wire.Codec) {
	wire.Uint(c, &id.Epoch)
	wire.Uint(c, &id.Number)
}

// Compare orders IDs by epoch, and then by number.
func (id MessageID) Compare(other MessageID) int {
	return cmp.Or(cmp.Compare(id.Epoch, other.Epoch), cmp.Compare(id.Number, other.Number))
}

// RoomMessage is one call of SendMessage, CopyTo or RestoreFrom. It is immutable.
type RoomMessage struct {
	ID               MessageID
	Sender, Receiver RoomID
	// SenderPath and ReceiverPath select an object of each room. They are empty for the root.
	SenderPath, ReceiverPath string
	// SendTime is in Unix milliseconds.
	SendTime int64
	Data     []byte
	// Copy is nil for SendMessage.
	Copy *CopyRequest
}

func (m *RoomMessage) VisitFields(c *wire.Codec) {
	m.ID.VisitFields(c)
	wire.String(c, &m.Sender)
	wire.String(c, &m.Receiver)
	wire.String(c, &m.SenderPath)
	wire.String(c, &m.ReceiverPath)
	wire.Int(c, &m.SendTime)
	wire.Bytes(c, &m.Data)
	wire.Optional(c, &m.Copy)
}

// MeasureSize returns the bytes of the message's addresses and data.
func (m *RoomMessage) MeasureSize() int {
	size := len(m.Sender) + len(m.Receiver) + len(m.SenderPath) + len(m.ReceiverPath) + len(m.Data)
	if m.Copy != nil {
		size += len(m.Copy.Source) + len(m.Copy.SourcePath)
	}
	return size
}

// FormatAddress returns the address of the object at path in room.
func FormatAddress(room RoomID, path string) string {
	if path == "" {
		return string(room)
	}
	return string(room) + "/" + path
}

// MessageDelivery offers a committed message to the host of its receiver, which activates that room if necessary.
type MessageDelivery struct {
	// Attempt identifies the delivery within its link.
	Attempt uint64
	Message RoomMessage
	// Previous is the preceding message between the two rooms, which must run first. It is zero if
	// each earlier message was handled, or if its failure report has committed.
	Previous MessageID
	// The sender stores the message under SenderEpoch, at least until its commit SenderCommitSeq.
	SenderEpoch     Epoch
	SenderCommitSeq uint64
	// IsInDoubt says that the sender was rewound since it stored the message, so a lost history may have settled that.
	IsInDoubt bool
	// View is that of the sender's host.
	View ViewVersion
	// SourceSchema is zero, except in a [SourceMigration], which encodes it.
	SourceSchema uint32
}

func (*MessageDelivery) Type() MessageType { return TypeMessageDelivery }

func (m *MessageDelivery) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Attempt)
	m.Message.VisitFields(c)
	m.Previous.VisitFields(c)
	wire.Uint(c, &m.SenderEpoch)
	wire.Uint(c, &m.SenderCommitSeq)
	wire.Bool(c, &m.IsInDoubt)
	wire.Uint(c, &m.View)
}

// MessageStatus is the kind of a [MessageOutcome].
type MessageStatus uint8

const (
	// MessageRetry asks for another delivery, after the outcome's Delay.
	MessageRetry MessageStatus = iota
	// MessageHandled says that the handler's turn has committed.
	MessageHandled
	// MessageRejected says that the receiver has committed that it will never handle the message.
	MessageRejected
	// MessageUnconfirmed says that nobody knows whether the message was handled, and that it is not offered again.
	MessageUnconfirmed
	// MessageRedirected names the receiver's owner in the reply.
	MessageRedirected
	// MessageRefused says that the host cannot take the receiver, and that another host may.
	MessageRefused
	// MessageUnverified says that the receiver has no receipt of the sender. Its host then checks
	// that the message is still pending, so this status never crosses a link.
	MessageUnverified
	// MessageCopying asks the receiver's host for the next part of a copy. It never crosses a link either.
	MessageCopying
	// MessageCopied says that the receiver has committed a whole copy. Unlike MessageHandled, it is reported to the sending object.
	MessageCopied
	// MessageSourceStale asks the receiver's host for a [SourceMigration] of its copy. It never crosses a link.
	MessageSourceStale
)

// IsFinal reports whether s ends the deliveries of a message.
func (s MessageStatus) IsFinal() bool {
	return s == MessageHandled || s == MessageRejected || s == MessageUnconfirmed || s == MessageCopied
}

// MessageOutcome is the result of one delivery.
type MessageOutcome struct {
	Status MessageStatus
	// Delay is zero if the sender chooses it.
	Delay time.Duration
	// Reason explains MessageRejected and MessageUnconfirmed.
	Reason        string
	CopyRejection CopyRejection
}

// MessageReply answers the MessageDelivery with the same Attempt.
type MessageReply struct {
	Attempt uint64
	MessageOutcome
	// With MessageRedirected, Owner has the receiver under Epoch.
	Owner Incarnation
	Epoch Epoch
}

func (*MessageReply) Type() MessageType { return TypeMessageReply }

func (m *MessageReply) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Attempt)
	wire.Uint(c, &m.Status)
	wire.Int(c, &m.Delay)
	wire.String(c, &m.Reason)
	wire.Uint(c, &m.CopyRejection)
	wire.Fixed64(c, &m.Owner)
	wire.Uint(c, &m.Epoch)
}
