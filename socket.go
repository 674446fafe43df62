package roomd

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Socket is a handle to a WebSocket. The connection is held by a gateway, and its
// tags and attachment are stored, so all three survive hibernation, moves and host
// crashes. The handle is valid for one turn, like an [Object]: to refer to a socket
// later, keep its ID and call [Object.GetSocket].
type Socket struct {
	state      *socketState
	turnNumber uint64
}

func (s Socket) checkHandle() error {
	if s.state == nil || s.state.room.activeTurn.Load() != s.turnNumber {
		return ErrStaleHandle
	}
	return nil
}

func (s Socket) checkOpen() error {
	err := s.checkHandle()
	if err == nil && s.state.isClosed && !s.state.isConvertible() {
		return ErrSocketClosed
	}
	return err
}

// ID returns an identifier that no other socket ever has. It consists of
// hexadecimal digits and hyphens, and is not a secret.
func (s Socket) ID() string { return s.state.id }

// Subject returns the [Request.Subject] that the socket was opened with.
func (s Socket) Subject() string { return s.state.record.subject }

// Send sends frame once the turn has committed. Any frame that a client receives
// therefore acknowledges the writes that preceded it.
//
// A frame above 128 KiB is kept only in the host's memory. If the host crashes before the gateway
// has it, the socket closes with code 1013, unless the turn was read-only and can be repeated.
func (s Socket) Send(frame Frame) error {
	if err := cmp.Or(s.checkOpen(), frame.validate("frame size", MaxSendSize)); err != nil {
		return err
	}
	if len(frame.Data) > protocol.MaxInlineSendSize {
		blob := &protocol.Blob{Size: uint64(len(frame.Data)), Parts: [][]byte{copyBytes(frame.Data)}}
		return s.emitSend(protocol.Output{Binary: frame.Binary, Blob: blob})
	}
	return s.emitSend(protocol.Output{Binary: frame.Binary, Payload: copyBytes(frame.Data)})
}

// Part is an immutable segment of a frame, for [Socket.SendParts]. An instance may
// keep parts across turns. The zero value is empty.
type Part struct {
	data     string
	isBinary bool
}

// TextPart returns a part of a text frame. text must be valid UTF-8 by itself.
func TextPart(text string) (Part, error) {
	if !utf8.ValidString(text) {
		return Part{}, errInvalidUTF8
	}
	return Part{data: text}, nil
}

// BinaryPart returns a part of a binary frame, with a copy of data.
func BinaryPart(data []byte) Part { return Part{data: string(data), isBinary: true} }

// Len returns the size of the part in bytes.
func (p Part) Len() int { return len(p.data) }

// viewParts returns the bytes of the parts that are not empty, without copying them.
func viewParts(parts []Part) [][]byte {
	segments := make([][]byte, 0, len(parts))
	for _, part := range parts {
		if part.Len() > 0 {
			segments = append(segments, keycache.ViewBytes(part.data))
		}
	}
	return segments
}

// SendParts is like [Socket.Send] for the concatenation of parts, which is a binary
// frame if any part is binary. The parts of a large frame are neither copied nor
// read, so thousands of sockets can share one encoding of a snapshot.
func (s Socket) SendParts(parts ...Part) error { return s.sendParts(parts, protocol.MaxInlineSendSize) }

// sendParts sends a frame above maxInlineSize as a blob.
func (s Socket) sendParts(parts []Part, maxInlineSize int) error {
	size, isBinary, segments := 0, false, viewParts(parts)
	for _, part := range parts {
		size, isBinary = size+part.Len(), isBinary || part.isBinary
	}
	if err := cmp.Or(s.checkOpen(), checkLimit("frame size", size, MaxSendSize)); err != nil {
		return err
	}
	if size > maxInlineSize {
		return s.emitSend(protocol.Output{Binary: isBinary, Blob: &protocol.Blob{Size: uint64(size), Parts: segments}})
	}
	return s.emitSend(protocol.Output{Binary: isBinary, Payload: bytes.Join(segments, nil)})
}

func (s Socket) emitSend(output protocol.Output) error {
	output.Kind = protocol.OutputSend
	s.state.emitOutput(output)
	return s.state.room.turn.checkSize()
}

// Close closes the socket after the frames that were sent to it. Its remaining
// frames are discarded, and [Handler.OnClose] runs at the end of the current turn.
// code is in 1000-1003, 1007-1013 or 3000-4999, and reason is truncated to 123
// bytes. Closing a closed socket has no effect.
func (s Socket) Close(code int, reason string) error {
	if err := s.checkHandle(); err != nil || s.state.isClosed {
		return err
	}
	if err := validateCloseCode(code); err != nil {
		return err
	}
	s.state.closeWithStatus(CloseStatus{Code: code, Reason: reason})
	return nil
}

// GetAttachment returns a copy of the data last given to [Socket.SetAttachment],
// which is initially empty.
func (s Socket) GetAttachment() ([]byte, error) {
	if err := s.checkHandle(); err != nil {
		return nil, err
	}
	return []byte(s.state.record.attachment), nil
}

// SetAttachment stores a copy of data with the socket, until the socket closes.
func (s Socket) SetAttachment(data []byte) error {
	if err := cmp.Or(s.checkOpen(), checkLimit("attachment size", len(data), MaxAttachmentSize)); err != nil {
		return err
	}
	s.state.record.attachment = string(data)
	s.state.saveRecord()
	return s.state.room.turn.checkSize()
}

// GetTags returns the socket's tags, sorted.
func (s Socket) GetTags() ([]string, error) {
	if err := s.checkHandle(); err != nil {
		return nil, err
	}
	return slices.Clone(s.state.record.tags), nil
}

// SetTags replaces the socket's tags, by which [Object.BroadcastTo] and
// [Object.ListSockets] select sockets. A tag must not be empty.
func (s Socket) SetTags(tags ...string) error {
	if err := cmp.Or(s.checkOpen(), validateTags(tags)); err != nil {
		return err
	}
	s.state.unindexTags()
	s.state.record.tags = slices.Compact(slices.Sorted(slices.Values(tags)))
	s.state.saveRecord()
	s.state.publishTags()
	return s.state.room.turn.checkSize()
}

// copyBytes is like [bytes.Clone], except that data does not escape to the heap, so
// a handler can encode its frames in a stack buffer.
func copyBytes(data []byte) []byte {
	result := make([]byte, len(data))
	copy(result, data)
	return result
}
