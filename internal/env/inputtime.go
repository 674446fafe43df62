package env

// InputTimer is a [Conn] that knows how long its input has waited for the loop.
// Both methods apply only within its handler's GetReadLimit and OnData.
type InputTimer interface {
	// GetInputTime returns the time since which the first byte of the current read has waited, or zero if that is unknown.
	GetInputTime() Instant
	// SetInputHorizon lets the connection remember the arrival of the next size bytes for later reads, and
	// forgets that of later ones. Those count as arriving when the poller reports them. Each read begins with a size of zero.
	SetInputHorizon(size int)
}

// GetInputTime returns zero if conn is no [InputTimer].
func GetInputTime(conn Conn) Instant {
	if timer, ok := conn.(InputTimer); ok {
		return timer.GetInputTime()
	}
	return 0
}

// SetInputHorizon does nothing if conn is no [InputTimer].
func SetInputHorizon(conn Conn, size int) {
	if timer, ok := conn.(InputTimer); ok {
		timer.SetInputHorizon(size)
	}
}
