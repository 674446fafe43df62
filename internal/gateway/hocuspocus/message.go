// Package hocuspocus has what a gateway needs of the Hocuspocus protocol: the start of its messages,
// and a [Connection] that gives each document on a WebSocket an [env.Conn] of its own.
package hocuspocus

import (
	"bytes"
	"encoding/binary"
	"strings"
)

// Type is the encoded type of a message. It follows the address: a document's name, optionally with a zero byte and a session's ID.
type Type string

const (
	// TypeToken presents a token. From a server it has no payload, and requests one.
	TypeToken Type = "\x02\x00"
	// TypeDenial refuses a token, with a reason.
	TypeDenial Type = "\x02\x01"

	typeSyncStep1 Type = "\x00\x00"
	typeSyncStep2 Type = "\x00\x01"
	typeUpdate    Type = "\x00\x02"
	typeStateless Type = "\x05"
	// typeClose ends one document. From a server it has a reason.
	typeClose Type = "\x07"
)

// MaxAddressSize is well above a document's name and a session's ID.
const MaxAddressSize = 1 << 10

// CutField reads a varint and that many bytes, which alias data. It returns nil twice if data is too short.
func CutField(data []byte) (field, rest []byte) {
	size, start := binary.Uvarint(data)
	if start <= 0 || size > uint64(len(data)-start) {
		return nil, nil
	}
	return data[start:][:size], data[start:][size:]
}

// AppendField is the inverse of [CutField].
func AppendField(buffer []byte, field string) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// ParseName returns the document's name in address.
func ParseName(address string) string {
	name, _, _ := strings.Cut(address, "\x00")
	return name
}

// ParseToken takes what follows a message's address.
func ParseToken(body []byte) (token string, isToken bool) {
	if !hasType(body, TypeToken) {
		return "", false
	}
	field, _ := CutField(body[len(TypeToken):])
	return string(field), true
}

// EncodeMessage returns a message for the provider at address.
func EncodeMessage(address string, messageType Type, fields ...string) []byte {
	message := append(AppendField(nil, address), messageType...)
	for _, field := range fields {
		message = AppendField(message, field)
	}
	return message
}

// IsValidAddress reports whether address has 1 to MaxAddressSize bytes.
func IsValidAddress(address string) bool { return address != "" && len(address) <= MaxAddressSize }

// hasInvalidAddress reports whether the message that starts with prefix declares an address of 0 bytes, or above MaxAddressSize.
func hasInvalidAddress(prefix []byte) bool {
	size, start := binary.Uvarint(prefix)
	return start > 0 && (size == 0 || size > MaxAddressSize)
}

func isDenial(message []byte) bool {
	address, body := CutField(message)
	return len(address) > 0 && hasType(body, TypeDenial)
}

func hasType(body []byte, messageType Type) bool { return bytes.HasPrefix(body, []byte(messageType)) }

func isSyncStep1(body []byte) bool { return hasType(body, typeSyncStep1) }

// IsSyncStep2 reports whether the message with body, which follows its address, ends a provider's handshake.
func IsSyncStep2(body []byte) bool { return hasType(body, typeSyncStep2) }
