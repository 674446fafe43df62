package app

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// This file lets a built-in room type spread the work of a frame over several turns, and keep a frame's two
// rules: it is confirmed only once that work has committed, and a failure rolls the turn back and closes the sender.

// ErrContinueFrame is a result of OnFrame that commits the turn, and leaves the frame unhandled. OnFrame gets it
// again before the socket's later events. Its gateway still retains it, so another owner can continue the work.
var ErrContinueFrame = errors.New("roomd: the frame needs another turn")

// DeferredFrameError is the failure of work that an earlier frame has left in storage.
//
// The runtime rolls the turn back, deletes Key, and closes the socket as if OnFrame had returned Cause. The event
// of the failed turn is not at fault, and so it runs again. If the socket was closed in an earlier turn, this is an ordinary error.
type DeferredFrameError struct {
	SocketID string
	// Key holds the work, in the storage of the socket's object.
	Key   string
	Cause error
}

func (e *DeferredFrameError) Error() string { return e.Cause.Error() }

func (e *DeferredFrameError) Unwrap() error { return e.Cause }

// RunDeferredFrame converts an error or a panic of work to a [DeferredFrameError].
func RunDeferredFrame(socketID, key string, work func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
		}
		if err != nil {
			err = &DeferredFrameError{SocketID: socketID, Key: key, Cause: err}
		}
	}()
	return work()
}
