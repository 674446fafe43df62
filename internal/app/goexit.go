package app

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrGoexit is the failure of a turn or a task that ended its goroutine.
var ErrGoexit = errors.New("the room's code called runtime.Goexit")

// NewGoexitError returns [ErrGoexit] with the stack of the caller, which must be a function that the Goexit runs as deferred.
func NewGoexitError() error { return fmt.Errorf("%w\n%s", ErrGoexit, debug.Stack()) }

// RunOnNewGoroutine waits until function has returned or called [runtime.Goexit].
func RunOnNewGoroutine(function func()) {
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		function()
	}()
	<-ended
}
