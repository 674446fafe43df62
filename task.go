package roomd

import (
	"context"
	"errors"
	"log/slog"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// StartTask runs the function with the given name in the object's [Type.Tasks], once
// the turn has committed, and returns the task's ID.
//
// The function runs at most once. Unless the object is deleted, it gets exactly one
// [Handler.OnTaskResult]: with the function's result, or with [ErrTaskInterrupted]
// if the room changed hosts first. A drain waits for it, up to the host's --task-drain-timeout.
// If the room is about to move, the function starts 250 ms later, on the next host.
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
	// Epoch is the [Object.Epoch] in which the function runs. It is higher than that of
	// [Object.StartTask] if the room has moved in between.
	Epoch uint64
	Input []byte
	// Logger is the [Object.Logger] of the object that started the task.
	Logger *slog.Logger

	emit func(data []byte) error
}

// Emit passes a partial result, such as a token of a model's answer, to [TaskOutputHandler.OnTaskOutput] of the
// object that started the task. It copies data, and blocks until that turn has run, so a task cannot outpace its
// room. Outputs arrive in order, at most once, and before the task's result. It is safe for concurrent use.
//
// Emit does not wait for the turn's commit. If the host loses the room, the last outputs can be lost
// together with their effects, and the task is reported with [ErrTaskInterrupted].
//
// The error wraps:
//   - [ErrLimitExceeded] if data exceeds [MaxEmitSize];
//   - [ErrTaskInterrupted] if the task was interrupted, or its function has returned;
//   - [ErrNotFound] if the object was deleted;
//   - otherwise the error of the turn, which was rolled back. The task may continue.
func (t Task) Emit(data []byte) error {
	if t.emit == nil {
		return errors.New("roomd: Emit needs a Task that a room has started; in a test, use roomtest.Room.RunTasks")
	}
	return t.emit(data)
}

// TaskOutputHandler is a [Handler] that receives the partial results of its tasks. Other handlers discard them.
type TaskOutputHandler interface {
	// OnTaskOutput handles one call of [Task.Emit], in a turn of its own. After an error
	// the output is discarded, and Emit returns that error.
	OnTaskOutput(object Object, output TaskOutput) error
}

// TaskOutput is a partial result of a task.
type TaskOutput struct {
	// ID and Name are those of the call to [Object.StartTask].
	ID   uint64
	Name string
	// Data is the argument of [Task.Emit].
	Data []byte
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
