package app

// RefusalWithFrameError is a result of OnOpen that acts like Cause, except that the client gets
// the binary Frame before the Close frame. A built-in room type uses it for clients that ignore close codes.
type RefusalWithFrameError struct {
	Frame []byte
	Cause error
}

func (e *RefusalWithFrameError) Error() string { return e.Cause.Error() }

func (e *RefusalWithFrameError) Unwrap() error { return e.Cause }
