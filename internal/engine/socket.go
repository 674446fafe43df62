package engine

import (
	"bytes"
	"cmp"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Socket is the counterpart of roomd.Socket, which documents it.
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

func (s Socket) ID() string { return s.state.id }

func (s Socket) Subject() string { return s.state.record.subject }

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

// Part is the counterpart of roomd.Part, which documents it.
type Part struct {
	data     string
	isBinary bool
}

func TextPart(text string) (Part, error) {
	if !utf8.ValidString(text) {
		return Part{}, errInvalidUTF8
	}
	return Part{data: text}, nil
}

func BinaryPart(data []byte) Part { return Part{data: string(data), isBinary: true} }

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

func (s Socket) GetAttachment() ([]byte, error) {
	if err := s.checkHandle(); err != nil {
		return nil, err
	}
	return []byte(s.state.record.attachment), nil
}

func (s Socket) SetAttachment(data []byte) error {
	if err := cmp.Or(s.checkOpen(), checkLimit("attachment size", len(data), MaxAttachmentSize)); err != nil {
		return err
	}
	s.state.record.attachment = string(data)
	s.state.saveRecord()
	return s.state.room.turn.checkSize()
}

func (s Socket) GetTags() ([]string, error) {
	if err := s.checkHandle(); err != nil {
		return nil, err
	}
	return s.state.record.listVisibleTags(), nil
}

func (s Socket) SetTags(tags ...string) error {
	if err := cmp.Or(s.checkOpen(), validateTags(tags)); err != nil {
		return err
	}
	s.state.unindexTags()
	previous := s.state.record
	s.state.record.setVisibleTags(tags)
	s.state.saveRecord()
	s.state.publishTags()
	s.state.announceTagRemoval(&previous)
	return s.state.room.turn.checkSize()
}

// copyBytes is like [bytes.Clone], except that data does not escape to the heap, so
// a handler can encode its frames in a stack buffer.
func copyBytes(data []byte) []byte {
	result := make([]byte, len(data))
	copy(result, data)
	return result
}
