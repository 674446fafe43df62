// Package websocket is an incremental codec for RFC 6455 that does no I/O, so
// that an event loop can serve many connections with one read buffer.
//
// Frame validation and masking come from github.com/gobwas/ws. Frame headers are
// parsed here, because that library reads them from a blocking io.Reader. The
// only extension is permessage-deflate, from package deflate.
package websocket

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Opcode is the type of a frame.
type Opcode = ws.OpCode

// The opcodes. OpNone marks the absence of a message.
const (
	OpNone         = ws.OpContinuation
	OpContinuation = ws.OpContinuation
	OpText         = ws.OpText
	OpBinary       = ws.OpBinary
	OpClose        = ws.OpClose
	OpPing         = ws.OpPing
	OpPong         = ws.OpPong
)

const (
	// MaxHeaderSize is the size of the largest frame header.
	MaxHeaderSize = ws.MaxHeaderSize
	// MaxCloseReasonSize is the longest reason that fits in a Close frame.
	MaxCloseReasonSize = ws.MaxControlFramePayloadSize - 2

	finalBit = 0x80
	maskBit  = 0x80
	// compressedRsv is RSV1 in ws.Header.Rsv.
	compressedRsv = 0x4
	// Values of the 7-bit length field that announce a longer one.
	length16 = 126
	length64 = 127
)

// Error is a violation by the peer, which fails the connection with Code.
type Error struct {
	Code   protocol.CloseCode
	Reason string
}

func (e *Error) Error() string { return fmt.Sprintf("websocket: %s (close code %d)", e.Reason, e.Code) }

// GetDataOpcode returns OpBinary or OpText.
func GetDataOpcode(isBinary bool) Opcode {
	if isBinary {
		return OpBinary
	}
	return OpText
}

// MarkCompressed returns opcode with RSV1, for the first frame of a compressed message.
func MarkCompressed(opcode Opcode) Opcode { return opcode | compressedRsv<<4 }

// AppendHeader appends the header of an unmasked frame with payloadSize bytes.
func AppendHeader(buffer []byte, opcode Opcode, isFinal bool, payloadSize int) []byte {
	first := byte(opcode)
	if isFinal {
		first |= finalBit
	}
	switch {
	case payloadSize < length16:
		return append(buffer, first, byte(payloadSize))
	case payloadSize <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(buffer, first, length16), uint16(payloadSize))
	default:
		return binary.BigEndian.AppendUint64(append(buffer, first, length64), uint64(payloadSize))
	}
}

// AppendFrame appends an unfragmented frame from a server.
func AppendFrame(buffer []byte, opcode Opcode, payload []byte) []byte {
	return append(AppendHeader(buffer, opcode, true, len(payload)), payload...)
}

// AppendMaskedFrame appends a frame from a client. mask must be random. payload is not modified.
func AppendMaskedFrame(buffer []byte, opcode Opcode, isFinal bool, mask uint32, payload []byte) []byte {
	start := len(buffer)
	buffer = AppendHeader(buffer, opcode, isFinal, len(payload))
	buffer[start+1] |= maskBit
	buffer = binary.LittleEndian.AppendUint32(buffer, mask)
	start = len(buffer)
	buffer = append(buffer, payload...)
	ws.Cipher(buffer[start:], [4]byte(buffer[start-4:start]), 0)
	return buffer
}

// IsValidCloseCode reports whether code may appear in a Close frame.
func IsValidCloseCode(code protocol.CloseCode) bool {
	return code >= 1000 && code <= 1003 || code >= 1007 && code <= 1014 || code >= 3000 && code <= 4999
}

// EncodeClose returns the payload of a Close frame, which is empty for
// CloseNoStatus. A reason that does not fit is truncated at a character boundary.
func EncodeClose(code protocol.CloseCode, reason string) []byte {
	if code == protocol.CloseNoStatus {
		return nil
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(code)), SanitizeCloseReason(reason)...)
}

// SanitizeCloseReason returns the valid UTF-8 in the first [MaxCloseReasonSize] bytes of reason.
func SanitizeCloseReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), MaxCloseReasonSize)], "")
}

// DecodeClose splits the payload of a Close frame that a [Decoder] has returned.
func DecodeClose(payload []byte) (code protocol.CloseCode, reason string) {
	if len(payload) < 2 {
		return protocol.CloseNoStatus, ""
	}
	return protocol.CloseCode(binary.BigEndian.Uint16(payload)), string(payload[2:])
}

func checkClosePayload(payload []byte) *Error {
	switch code, reason := DecodeClose(payload); {
	case len(payload) == 1:
		return &Error{protocol.CloseProtocolError, "the payload of a Close frame has 1 byte"}
	case len(payload) > 1 && !IsValidCloseCode(code):
		return &Error{protocol.CloseProtocolError, fmt.Sprintf("invalid close code %d", code)}
	case !utf8.ValidString(reason):
		return &Error{protocol.CloseInvalidUTF8, "invalid UTF-8 in the close reason"}
	}
	return nil
}
