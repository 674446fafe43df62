package engine

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Frame is the counterpart of roomd.Frame, which documents it.
type Frame struct {
	Data   []byte
	Binary bool
}

var errInvalidUTF8 = errors.New("roomd: text frame is not valid UTF-8")

func (f Frame) validate(quantity string, maxSize int) error {
	if err := checkLimit(quantity, len(f.Data), maxSize); err != nil {
		return err
	}
	if !f.Binary && !utf8.Valid(f.Data) {
		return errInvalidUTF8
	}
	return nil
}

// The close codes that the engine uses itself. Package roomd lists all of them.
const (
	CloseNormal          = 1000
	CloseAbnormal        = 1006
	ClosePolicyViolation = 1008
	CloseHandlerFailed   = 1011
	CloseTryAgainLater   = 1013
)

// maxCloseReasonSize is what fits in a Close frame after the code.
const maxCloseReasonSize = 123

// CloseStatus is the counterpart of roomd.CloseStatus, which documents it.
type CloseStatus struct {
	Code   int
	Reason string
}

// CloseError is the counterpart of roomd.CloseError, which documents it.
type CloseError struct {
	Code   int
	Reason string
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("close socket with code %d: %s", e.Code, e.Reason)
}

// NewRefusal marks cause, which errors.As converts to a [CloseError], as one that keeps the room's instances.
func NewRefusal(cause error) error { return refusalError{cause} }

type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }

func validateCloseCode(code int) error {
	if code >= 1000 && code <= 1003 || code >= 1007 && code <= 1013 || code >= 3000 && code <= 4999 {
		return nil
	}
	return fmt.Errorf("roomd: close code %d is not in 1000-1003, 1007-1013 or 3000-4999", code)
}

func (s CloseStatus) toOutput(socket protocol.SocketKey) protocol.Output {
	reason := strings.ToValidUTF8(s.Reason[:min(len(s.Reason), maxCloseReasonSize)], "")
	return protocol.Output{Kind: protocol.OutputClose, Socket: socket, Code: protocol.CloseCode(s.Code), Payload: []byte(reason)}
}
