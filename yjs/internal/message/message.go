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

// Prefix starts each message of a socket. It is empty for y-websocket.
type Prefix string

// DetectPrefix returns the prefix of a message. The name that starts a Hocuspocus message is not empty, whereas
// a sync message of y-websocket starts with zero. Its other types look like a name's size, so they are parsed.
func DetectPrefix(data []byte) (Prefix, error) {
	if Type(data) == QueryAwareness || isAwarenessWithoutPrefix(data) {
		return "", nil
	}
	reader := lib0.Reader{Data: data}
	if name := reader.ReadString(); len(name) == 0 {
		return "", reader.Err
	}
	return Prefix(reader.GetConsumed(data)), nil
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

// ParseName returns the document's name, and whether the ID of a session follows it.
func (p Prefix) ParseName() (name string, hasSession bool) {
	reader := lib0.Reader{Data: []byte(p)}
	name, _, hasSession = strings.Cut(string(reader.ReadBytes()), "\x00")
	return name, hasSession
}

// Decode returns the type of a message, and its payload if the server uses that.
func (p Prefix) Decode(data []byte) (Type, []byte, error) {
	data, hasPrefix := bytes.CutPrefix(data, []byte(p))
	if !hasPrefix {
		return "", nil, errors.New("document name differs from the socket's first; use one socket per document")
	}
	reader := lib0.Reader{Data: data}
	if first := reader.ReadUint8(); first == Update[0] || first == Token[0] {
		reader.ReadUint8()
	}
	messageType := Type(reader.GetConsumed(data))
	var payload []byte
	switch messageType {
	case SyncStep1, SyncStep2, Update, Awareness, Token, Stateless:
		payload = reader.ReadBytes()
	case QueryAwareness, Close:
	default:
		reader.Failf("unknown message type %d", []byte(messageType))
	}
	return messageType, payload, reader.Err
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
