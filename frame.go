package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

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

// Part is an immutable segment of a frame, for [Socket.SendParts]. An instance may
// keep parts across turns. The zero value is empty.
type Part engine.Part

// TextPart returns a part of a text frame. text must be valid UTF-8 by itself.
func TextPart(text string) (Part, error) {
	part, err := engine.TextPart(text)
	return Part(part), err
}

// BinaryPart returns a part of a binary frame, with a copy of data.
func BinaryPart(data []byte) Part {
	return Part(engine.BinaryPart(data))
}

// Len returns the size of the part in bytes.
func (p Part) Len() int { return engine.Part(p).Len() }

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

func (e *CloseError) Error() string { return (*engine.CloseError)(e).Error() }

// As lets the runtime find the error with [errors.As].
func (e *CloseError) As(target any) bool {
	converted, isMatch := target.(**engine.CloseError)
	if isMatch {
		*converted = (*engine.CloseError)(e)
	}
	return isMatch
}

// Refuse returns a [CloseError] for a handler that has not modified any instance. Unless
// the turn has written or sent something, the room keeps its instances, so clients
// without permission cannot make it run [Type.New] again and again.
func Refuse(code int, reason string) error { return engine.NewRefusal(&CloseError{code, reason}) }
