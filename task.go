package roomd

import (
	"context"
	"log/slog"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// StartTask runs the function with the given name in the object's [Type.Tasks], once
// the turn has committed, and returns the task's ID.
//
// The function runs at most once. Unless the object is deleted, it gets exactly one
// [Handler.OnTaskResult]: with the function's result, or with [ErrTaskInterrupted]
// if the room changed hosts first.
//
// To retry a task whose result has an error, start it with the same name and input from
// that call of OnTaskResult. The retry keeps the task's ID. Any other start takes a new one.
func (o Object) StartTask(name string, input []byte) (id uint64, err error) {
	return engine.Object(o).StartTask(name, input)
}

// TaskFunc does blocking work, such as an HTTP call, on its own goroutine while the
// room handles other events. ctx is canceled when the host loses the room. A panic
// or a [runtime.Goexit] is reported as the task's error.
type TaskFunc func(ctx context.Context, task Task) (output []byte, err error)

// Task describes one run of a [TaskFunc].
type Task struct {
	// ID is unique within the room, and a retry keeps it (see [Object.StartTask]).
	// It is not reused after a restore or a forced recovery, and is below 2^53.
	// With RoomType and RoomID it can serve as an idempotency key.
	ID uint64
	// RoomType and RoomID are the parts of the room's URL, /rooms/TYPE/ID. Rooms of two root types can have the same ID.
	RoomType, RoomID string
	// Epoch is the [Object.Epoch] that started the task.
	Epoch uint64
	Input []byte
	// Logger is the [Object.Logger] of the object that started the task.
	Logger *slog.Logger
}

// TaskResult is the outcome of a task.
type TaskResult struct {
	// ID, Name and Input are those of the call to [Object.StartTask].
	ID    uint64
	Name  string
	Input []byte
	// Output and Err are what the function returned, or Err is [ErrTaskInterrupted].
	Output []byte
	Err    error
}
