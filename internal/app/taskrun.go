package app

import (
	"context"
	"errors"
)

var errNoTaskRun = errors.New("roomd: the task's context has no receiver of outputs")

// TaskRun runs a [Task] as a sequence of steps. Each step ends with an event: an EventTaskOutput for a call of
// [EmitTaskOutput], or the EventTaskResult. The owner takes the next step once a turn has consumed that event.
//
// A task therefore has at most one event in memory, and its events are in order. No step waits for the owner,
// so the simulator can run each as one unit of work.
//
// For example, a task emits "a" and returns. The first step ends with "a", while EmitTaskOutput blocks.
// The room handles "a". The second step makes EmitTaskOutput return, and ends with the result.
type TaskRun struct {
	ctx     context.Context
	task    Task // nil once it has started
	outputs chan pendingOutput
	result  chan any
	// consumed belongs to the output of the latest step.
	consumed chan struct{}
}

type pendingOutput struct {
	value    any
	consumed chan struct{}
}

type taskRunKey struct{}

// NewTaskRun does not start task. An owner that stops taking steps must cancel ctx.
func NewTaskRun(ctx context.Context, task Task) *TaskRun {
	run := &TaskRun{task: task, outputs: make(chan pendingOutput), result: make(chan any, 1)}
	run.ctx = context.WithValue(ctx, taskRunKey{}, run)
	return run
}

// RunStep blocks until the task has its next event. Calls must not overlap, or follow the EventTaskResult.
func (r *TaskRun) RunStep() Event {
	if task := r.task; task != nil {
		r.task = nil
		go func() { r.result <- task(r.ctx) }()
	} else {
		close(r.consumed)
	}
	select {
	case output := <-r.outputs:
		r.consumed = output.consumed
		return Event{Kind: EventTaskOutput, TaskResult: output.value}
	case result := <-r.result:
		return Event{Kind: EventTaskResult, TaskResult: result}
	}
}

// EmitTaskOutput makes value the Event.TaskResult of an EventTaskOutput, and waits until a turn has consumed
// that, or ctx has ended. ctx must derive from the context of a [Task]. It is safe for concurrent use.
func EmitTaskOutput(ctx context.Context, value any) error {
	run, hasRun := ctx.Value(taskRunKey{}).(*TaskRun)
	if !hasRun {
		return errNoTaskRun
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	consumed := make(chan struct{})
	select {
	case run.outputs <- pendingOutput{value, consumed}:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-consumed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
