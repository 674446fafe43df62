package engine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/mabrook-studio/roomd/internal/app"
)

var errTaskOwnerDeleted = fmt.Errorf("%w: the object that started the task was deleted", ErrNotFound)

// TaskOutput is the counterpart of roomd.TaskOutput, which documents it.
type TaskOutput struct {
	ID   uint64
	Name string
	Data []byte
}

// taskSource identifies a running task and the object that gets its outputs.
type taskSource struct {
	// room is the value that started the task.
	room         *room
	objectPrefix string
	objectID     uint64
	id           uint64
	name         string
}

// emittedOutput is the value of an [app.EventTaskOutput].
type emittedOutput struct {
	source *taskSource
	data   []byte
	// isOrphaned says that the object no longer exists. Only turns use it.
	isOrphaned bool
	// outcome is the error of the event's latest turn. It is nil if no handler could run. A turn that
	// has timed out can still store it.
	outcome atomic.Pointer[error]
}

// emitOutput implements Task.Emit. It runs on a goroutine of the task.
func (s *taskSource) emitOutput(ctx context.Context, data []byte) error {
	if err := checkLimit("size of the emitted data", len(data), MaxEmitSize); err != nil {
		return err
	}
	output := &emittedOutput{source: s, data: bytes.Clone(data)}
	if err := app.EmitTaskOutput(ctx, output); err != nil {
		return fmt.Errorf("%w: %w", ErrTaskInterrupted, err)
	}
	if outcome := output.outcome.Load(); outcome != nil {
		return *outcome
	}
	return ErrTaskInterrupted
}

// acceptTaskOutput reports whether the turn of event must run. The task of a discarded value is reported as
// interrupted, and may already have a retry, whose outputs must not mix with its own.
func (r *room) acceptTaskOutput(event *app.Event) bool {
	output := event.TaskResult.(*emittedOutput)
	output.outcome.Store(nil) // An earlier turn of the event was discarded.
	return output.source.room == r || event.Failure != nil
}

func (r *room) deliverTaskOutput(output *emittedOutput) error {
	source := output.source
	output.isOrphaned = true
	return r.callObject(source.objectPrefix, func(handler Handler, object Object) error {
		if object.state.record.id != source.objectID {
			return nil
		}
		output.isOrphaned = false
		// The handler may modify the data, and the event may run again.
		return handler.OnTaskOutput(object, TaskOutput{ID: source.id, Name: source.name, Data: bytes.Clone(output.data)})
	})
}

// recordOutcome takes the error of the transaction that ran deliverTaskOutput.
func (o *emittedOutput) recordOutcome(err error) {
	switch {
	case findBlockedError(err) != nil || errors.Is(err, errStorageFull) || errors.Is(err, errEventOverdue):
		// If OnTaskResult returned these errors, they would count as conditions of its own turn.
		err = errors.New("roomd: the turn of OnTaskOutput could not run: " + err.Error())
	case err != nil:
		err = fmt.Errorf("roomd: the turn of OnTaskOutput failed: %w", err)
	case o.isOrphaned:
		err = errTaskOwnerDeleted
	}
	o.outcome.Store(&err)
}
