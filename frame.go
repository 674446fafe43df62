package roomd

import (
	"errors"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Frame is a WebSocket message. Every method that takes a Frame copies its Data.
type Frame struct {
	// Data is the payload. It must be valid UTF-8 unless Binary is set.
	Data []byte
	// Binary distinguishes a binary message from a text message.
	Binary bool
}

// Text returns a text frame.
func Text(text string) Frame { return Frame{Data: []byte(text)} }

// Binary returns a binary frame.
func Binary(data []byte) Frame { return Frame{Data: data, Binary: true} }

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

// WebSocket close codes. Codes 4000 to 4999 are free for the application.
const (
	CloseNormal          = 1000
	CloseGoingAway       = 1001
	CloseNoStatus        = 1005 // only received: the Close frame had no code
	CloseAbnormal        = 1006 // only received: the connection or its gateway failed, or its session resumed
	ClosePolicyViolation = 1008 // clients do not reconnect
	CloseHandlerFailed   = 1011 // clients reconnect; they omit a frame only if its handler failed with another error than a CloseError
	CloseTryAgainLater   = 1013 // clients reconnect
)

// maxCloseReasonSize is what fits in a Close frame after the code.
const maxCloseReasonSize = 123

// CloseStatus says why a socket closed.
type CloseStatus struct {
	Code   int
	Reason string
}

// CloseError is an error that [Handler.OnOpen], [Handler.OnChildOpen] or
// [Handler.OnFrame] returns in order to roll the turn back and close the socket with
// a chosen status. The fields are as for [Socket.Close]. It is not logged.
// It has no such effect in a turn in which a [Type.Migrate] fails.
// The rollback discards the room's instances, which [Refuse] avoids.
type CloseError struct {
	Code   int
	Reason string
}

func (e *CloseError) Error() string {
	return fmt.Sprintf("close socket with code %d: %s", e.Code, e.Reason)
}

// Refuse returns a [CloseError] for a handler that has not modified any instance. Unless
// the turn has written or sent something, the room keeps its instances, so clients
// without permission cannot make it run [Type.New] again and again.
func Refuse(code int, reason string) error { return refusalError{&CloseError{code, reason}} }

type refusalError struct{ *CloseError }

func (e refusalError) Unwrap() error { return e.CloseError }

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
