package host

import (
	"context"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/app"
)

// taskRuns has the tasks that one activity of a room has started.
type taskRuns struct {
	ctx    context.Context
	cancel context.CancelFunc
	// emitting has one task for each queued [app.EventTaskOutput]. Those events share a sender, so they run in this order.
	emitting deque.Deque[*app.TaskRun]
}

func (r *room) startTask(task app.Task) {
	a := r.activity
	if a.taskRuns == nil {
		a.taskRuns = new(taskRuns)
		a.taskRuns.ctx, a.taskRuns.cancel = context.WithCancel(context.Background())
	}
	r.runTaskStep(app.NewTaskRun(a.taskRuns.ctx, task))
}

func (r *room) runTaskStep(run *app.TaskRun) {
	var event app.Event
	r.host.loop.Go(func() { event = run.RunStep() }, func() {
		if r.phase != phaseServing {
			return
		}
		if event.Kind == app.EventTaskOutput {
			r.activity.taskRuns.emitting.PushBack(run)
		}
		r.queueEvent(nil, event)
		r.runTurns()
	})
}

// finishTaskEvent follows the turn that has consumed an output or a result.
func (r *room) finishTaskEvent(kind app.EventKind) {
	a := r.activity
	if kind == app.EventTaskOutput {
		r.runTaskStep(a.taskRuns.emitting.PopFront())
		return
	}
	if a.taskCount--; a.taskCount == 0 && r.host.mover.taskWait.rooms.Contains(r) {
		r.host.loop.Defer(func() { r.host.mover.endTaskWait(r) }) // The batch's effects are not complete yet.
	}
}
