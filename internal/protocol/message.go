// Package protocol defines the messages that nodes exchange and the rules that
// both ends rely on. It has no behavior beyond encoding and pure functions.
package protocol

import (
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A link uses the highest protocol version that both ends support.
const (
	Version    = 2
	MinVersion = 2
)

// MaxMessageSize is the largest encoded message that a link carries.
const MaxMessageSize = 64 << 20

// MessageType identifies a message on the wire. Values are never reused. Each
// conversation has a range: link 1-15, stream 16-47, store 48-63, replication
// 64-95, handoff 96-111, messages between rooms 112-127,
// membership 128-159, administration 160-191, backup 192-207.
type MessageType uint8

// Message is a value that a link carries.
type Message interface {
	wire.Value
	Type() MessageType
}

var constructors [256]func() Message

// registerMessage makes the message type T known to [NewMessage].
func registerMessage[T any, P interface {
	*T
	Message
}]() {
	messageType := P(new(T)).Type()
	if constructors[messageType] != nil {
		panic(fmt.Sprintf("protocol: message type %d is registered twice", messageType))
	}
	constructors[messageType] = func() Message { return P(new(T)) }
}

// NewMessage returns a zero message of messageType, or nil if the type is unknown.
func NewMessage(messageType MessageType) Message {
	if construct := constructors[messageType]; construct != nil {
		return construct()
	}
	return nil
}
