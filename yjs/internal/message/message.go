// Package message reads and writes the WebSocket messages of y-websocket and Hocuspocus.
// A Hocuspocus message is a y-websocket message after a prefix, the name of the document.
package message

import (
	"bytes"
	"errors"
	"strings"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// Type is the encoded type of a message, with its subtype.
type Type string

// The types that both protocols have.
const (
	SyncStep1      Type = "\x00\x00" // a state vector
	SyncStep2      Type = "\x00\x01" // the update that answers a SyncStep1
	Update         Type = "\x00\x02"
	Awareness      Type = "\x01"
	QueryAwareness Type = "\x03"
)

// The types that only Hocuspocus has.
const (
	Token            Type = "\x02\x00"
	PermissionDenied Type = "\x02\x01"
	Authenticated    Type = "\x02\x02"
	Stateless        Type = "\x05"
	Close            Type = "\x07"
	UpdateRejected   Type = "\x08\x00"
	UpdateStored     Type = "\x08\x01"
)

// Unknown stands for any other type. The servers of both protocols ignore such a message.
const Unknown Type = ""

// syncReply is a second first byte of the sync types, in Hocuspocus.
const syncReply = 4

// Prefix starts each message of a socket. It is empty for y-websocket.
type Prefix string

// DetectPrefix returns the prefix of a message. The name that starts a Hocuspocus message is not empty, whereas
// a sync message of y-websocket starts with zero. Its other types look like a name's size, so a message has a
// prefix only if it is no valid awareness message, and if a known message of Hocuspocus follows the name.
func DetectPrefix(data []byte) Prefix {
	reader := lib0.Reader{Data: data}
	if name := reader.ReadString(); len(name) == 0 || isAwarenessWithoutPrefix(data) {
		return ""
	}
	prefix := Prefix(reader.GetConsumed(data))
	if messageType, _, err := prefix.Decode(data); messageType == Unknown || err != nil {
		return ""
	}
	return prefix
}

func isAwarenessWithoutPrefix(data []byte) bool {
	rest, hasType := bytes.CutPrefix(data, []byte(Awareness))
	if !hasType {
		return false
	}
	reader := lib0.Reader{Data: rest}
	_, err := DecodeAwareness(reader.ReadBytes())
	return err == nil && reader.Finish() == nil
}

// ParseName returns the document's name.
func (p Prefix) ParseName() string {
	name, _, _ := strings.Cut(p.parseAddress(), "\x00")
	return name
}

// HasSession reports whether the ID of a session follows the name.
func (p Prefix) HasSession() bool { return strings.Contains(p.parseAddress(), "\x00") }

func (p Prefix) parseAddress() string {
	reader := lib0.Reader{Data: []byte(p)}
	return string(reader.ReadBytes())
}

// Decode returns the type of a message, and its payload if the server uses that.
func (p Prefix) Decode(data []byte) (Type, []byte, error) {
	if isPingOrPong := p != "" && len(data) == 1; isPingOrPong { // These have no prefix.
		return Unknown, nil, nil
	}
	data, hasPrefix := bytes.CutPrefix(data, []byte(p))
	if !hasPrefix {
		return Unknown, nil, errors.New("document name differs from the socket's first; use one socket per document")
	}
	reader := lib0.Reader{Data: data}
	messageType := p.readType(&reader)
	switch messageType {
	case SyncStep1, SyncStep2, Update, Awareness, Token, Stateless:
		payload := reader.ReadBytes()
		return messageType, payload, reader.Err
	case QueryAwareness, Close:
		return messageType, nil, nil
	}
	return Unknown, nil, reader.Err
}

func (p Prefix) readType(reader *lib0.Reader) Type {
	start := reader.Data
	switch first := reader.ReadUint8(); {
	case first == Update[0] || p != "" && first == syncReply:
		syncTypes := [...]Type{SyncStep1, SyncStep2, Update}
		subtype := reader.ReadUint8()
		if int(subtype) < len(syncTypes) {
			return syncTypes[subtype]
		}
		reader.Failf("unknown sync message type %d", subtype)
		return Unknown
	case p == "" && first != Awareness[0]:
		return Unknown
	case first == Token[0]:
		reader.ReadUint8()
	}
	return Type(reader.GetConsumed(start))
}

// Encode returns a message with a payload.
func (p Prefix) Encode(messageType Type, payload []byte) []byte {
	return append(p.EncodeHeader(messageType, len(payload)), payload...)
}

// EncodeHeader returns what precedes a payload of the given size.
func (p Prefix) EncodeHeader(messageType Type, payloadSize int) []byte {
	return lib0.AppendUints(p.EncodeType(messageType), uint64(payloadSize))
}

// EncodeType returns a message without a payload.
func (p Prefix) EncodeType(messageType Type) []byte { return []byte(string(p) + string(messageType)) }
