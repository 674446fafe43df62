package websocket

import (
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// InflateLimits bounds the inflated bytes of a message.
type InflateLimits struct {
	// MaxSize is the size above which inflation stops with CloseFrameTooLarge.
	MaxSize int
	// MaxRetainedSize is the size above which bytes are only counted and validated.
	MaxRetainedSize int
}

// Inflate returns the original of a message with IsCompressed, and its size. If that exceeds limits.MaxRetainedSize, or
// with an error, the result has only the first bytes. It does not modify m, and may run on any goroutine.
func (m Message) Inflate(limits InflateLimits) (inflated Message, size int, err *Error) {
	output := inflatedOutput{limits: limits, isText: m.Opcode == OpText}
	cause := deflate.InflatePayload(&output, m.Payload, m.Tail)
	err, isViolation := errors.AsType[*Error](cause)
	switch {
	case isViolation:
	case cause != nil:
		err = &Error{protocol.CloseInvalidUTF8, "invalid compressed message: " + cause.Error()}
	case !output.text.isComplete():
		err = invalidTextError
	}
	return Message{Opcode: m.Opcode, Payload: output.data.Payload, Tail: output.data.Tail}, output.size, err
}

// GetSize returns the size of Payload and Tail.
func (m Message) GetSize() int {
	return (&protocol.Event{Payload: m.Payload, Tail: m.Tail}).GetPayloadSize()
}

type inflatedOutput struct {
	limits InflateLimits
	isText bool
	text   textValidator
	data   protocol.PayloadBuffer
	size   int
}

// Write implements io.Writer.
func (o *inflatedOutput) Write(data []byte) (int, error) {
	o.data.AppendData(data[:min(len(data), o.limits.MaxRetainedSize-o.data.Size)])
	o.size += len(data)
	switch {
	case o.size > o.limits.MaxSize:
		return 0, NewSizeError(o.limits.MaxSize)
	case o.isText && !o.text.validateText(data):
		return 0, invalidTextError
	}
	return len(data), nil
}

// NewSizeError returns the error for a message above maxSize.
func NewSizeError(maxSize int) *Error {
	return &Error{protocol.CloseFrameTooLarge, fmt.Sprintf("frame too large: the limit is %d bytes", maxSize)}
}
