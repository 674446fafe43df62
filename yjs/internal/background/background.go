// Package background runs a computation that can take longer than a turn may.
//
// Parsing costs up to 150 ns per byte, so a message or a document within the limits can need many times the turn
// timeout. Such work gets a goroutine, for which each turn waits only briefly. It must read only immutable data, and use no handle.
package background

import (
	"fmt"
	"runtime/debug"
	"time"
)

// MaxInlineSize is the largest input, in bytes, that a turn processes itself.
const MaxInlineSize = 4 << 20

// Job is a computation with a result of type T. One that is abandoned runs to its end.
type Job[T any] struct {
	// done is nil if Start has computed the result.
	done       chan struct{}
	result     T
	panicValue any
}

// Start calls compute, on another goroutine if inputSize exceeds MaxInlineSize.
func Start[T any](inputSize int, compute func() T) *Job[T] {
	if inputSize <= MaxInlineSize {
		return &Job[T]{result: compute()}
	}
	j := &Job[T]{done: make(chan struct{})}
	go func() {
		defer func() {
			if value := recover(); value != nil {
				j.panicValue = fmt.Sprintf("%v\n%s", value, debug.Stack())
			}
			close(j.done)
		}()
		j.result = compute()
	}()
	return j
}

// Wait returns the result, unless timeout passes first. It repeats a panic of the computation, which thus fails a turn.
func (j *Job[T]) Wait(timeout time.Duration) (result T, isDone bool) {
	if j.done != nil {
		select {
		case <-j.done:
		case <-time.After(timeout):
			return result, false
		}
	}
	if j.panicValue != nil {
		panic(j.panicValue)
	}
	return j.result, true
}
