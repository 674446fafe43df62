package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

// SendMessage sends a copy of data to the object at address, which is "TYPE/ID" for the root of
// a room, or "TYPE/ID/PATH" for one of its children. It wakes or creates that room, but creates no child.
//
// The message is a part of the turn: it leaves if the turn commits, and never otherwise. It then gets either one committed
// call of [MessageHandler.OnMessage] in its receiver, or one of [MessageFailureHandler.OnMessageFailure] in this object.
// The messages from one room to another run in the order in which they were sent, also through moves, crashes and restarts.
//
// The error wraps [ErrLimitExceeded] if data exceeds [MaxRoomMessageSize], or if the room has reached
// [MaxPendingMessageCount] or [MaxPendingMessageSize]. During an upgrade from 0.5.0, it is [ErrMessagesUnavailable].
func (o Object) SendMessage(address string, data []byte) error {
	return engine.Object(o).SendMessage(address, data)
}

// Message is a call of [Object.SendMessage], as its receiver gets it.
type Message struct {
	// Sender is the address of the object that sent the message. No client can forge it.
	Sender string
	Data   []byte
	// RetryCount is the number of earlier attempts at this message that failed.
	RetryCount int
}

// MessageHandler is a [Handler] that receives messages. A message for any other handler stays pending,
// because the next build may have the method, and is rejected after [MessageHandlerTimeout].
type MessageHandler interface {
	// OnMessage handles one message, in a turn of its own. After an error it is retried up to [MaxAlarmRetries] times, with
	// a delay that doubles from 2 seconds, and then rejected. Later messages from the same room wait meanwhile.
	OnMessage(object Object, message Message) error
}

// MessageFailure describes a message that will not be delivered again.
type MessageFailure struct {
	// Address and Data are those of the call to [Object.SendMessage].
	Address string
	Data    []byte
	// Err wraps [ErrMessageRejected] or [ErrMessageUnconfirmed], and gives the reason.
	Err error
}

// MessageFailureHandler is a [Handler] that learns which of its messages have failed.
// For any other handler, and for an object that was deleted, the host logs an error.
type MessageFailureHandler interface {
	// OnMessageFailure runs once for each such message, in a turn of its own. After an error the report is discarded.
	OnMessageFailure(object Object, failure MessageFailure) error
}

const (
	// MaxRoomMessageSize bounds the data of one call of [Object.SendMessage], in bytes.
	MaxRoomMessageSize = engine.MaxRoomMessageSize // 128 KiB
	// MaxPendingMessageCount bounds the messages that a room has sent, and whose outcome it has not stored yet.
	MaxPendingMessageCount = engine.MaxPendingMessageCount // 16,384
	// MaxPendingMessageSize bounds the bytes of their data and addresses.
	MaxPendingMessageSize = engine.MaxPendingMessageSize // 8 MiB
	// MessageHandlerTimeout is how long a message waits for a build in which its receiver is a [MessageHandler].
	MessageHandlerTimeout = engine.MessageHandlerTimeout // 1 hour
)

var (
	// ErrMessageRejected is wrapped by the [MessageFailure.Err] of a message that has had no effect, and never will.
	ErrMessageRejected = engine.ErrMessageRejected
	// ErrMessageUnconfirmed is wrapped by the [MessageFailure.Err] of a message that may have been handled, at most once.
	// That follows a restore or a forced recovery of the sender, or the removal of the receiver's type from the cluster.
	ErrMessageUnconfirmed = engine.ErrMessageUnconfirmed
	// ErrMessagesUnavailable is returned by [Object.SendMessage] while a node of release 0.5.0 can still join the cluster.
	ErrMessagesUnavailable = engine.ErrMessagesUnavailable
)
