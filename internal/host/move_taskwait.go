package host

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

var errRunningTask = errors.New("the room has started a task")

// taskPolicy says what a move does with the room's running tasks.
type taskPolicy uint8

const (
	// awaitTasks aborts the move if shouldAwaitTasks is true when the room would stop.
	awaitTasks taskPolicy = iota
	// interruptTasks is for a move that an operator has ordered.
	interruptTasks
)

// taskWait holds the rooms that must leave, while their tasks or an incoming copy finish. They serve normally, and may start more tasks.
//
// Each is requested again when its last task ends, or when the wait does. One deadline covers all
// rooms of a drain or a rollout, so rooms that keep starting tasks cannot prolong it.
//
// For example, a drain finds a room with a model call that has 8 s left. All other rooms move. After 8 s,
// OnTaskResult starts the next call. The engine defers that start, the room moves, and the target runs the call.
type taskWait struct {
	deadline env.Instant
	rooms    slicesx.OrderedSet[*room]
}

func (h *Host) startTaskWait() {
	h.mover.taskWait.deadline = h.loop.Now().Add(h.config.TaskDrainTimeout)
	h.checkTaskWait()
}

// checkTaskWait runs on each tick. A host with a fault does not wait: its clients
// suffer until their rooms have left, and a hung task would never end.
func (h *Host) checkTaskWait() {
	wait, now := &h.mover.taskWait, h.loop.Now()
	if h.agent.IsDegraded() || h.hasAbortedBuild() || h.containment.hasRequestedExit {
		wait.deadline = now
	}
	switch roomCount := len(wait.rooms.Items); {
	case roomCount == 0:
	case now >= wait.deadline:
		h.logger.Warn("no longer waiting for tasks; moving their rooms interrupts them",
			"room_count", roomCount, "task_drain_timeout", h.config.TaskDrainTimeout)
		for _, r := range wait.rooms.CopyItems() {
			h.mover.endTaskWait(r)
		}
	case h.tickCount%shutdownLogTicks == 0:
		h.logger.Info("waiting for tasks before moving their rooms",
			"room_count", roomCount, "example_room", wait.rooms.Items[0].id, "remaining_time", wait.deadline.Sub(now))
	}
}

func (r *room) hasTasks() bool { return r.activity != nil && r.activity.taskCount > 0 }

// shouldAwaitTasks has no timeout for a room that need not leave, such as one that shedding has selected.
func (r *room) shouldAwaitTasks() bool {
	return (r.hasTasks() || r.hasIncomingCopy()) && !r.isStoppedByReversion() && (!r.mustLeave() || r.host.loop.Now() < r.host.mover.taskWait.deadline)
}

// isLeavingSoon reports whether a copy that started now would delay a move. After the deadline, the room may have no target.
func (r *room) isLeavingSoon() bool {
	return r.outgoing != nil || r.mustLeave() && r.host.loop.Now() < r.host.mover.taskWait.deadline
}

// isAboutToMove is the [app.Event.IsAboutToMove] of the room's next turns.
func (r *room) isAboutToMove() bool { return r.outgoing != nil || r.hasTasks() && r.mustLeave() }

// endTaskWait requests the move of r, if that has waited for tasks.
func (m *mover) endTaskWait(r *room) {
	if m.taskWait.rooms.Contains(r) {
		m.taskWait.rooms.Remove(r)
		m.drainRoom(r)
	}
}
