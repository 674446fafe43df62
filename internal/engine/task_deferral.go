package engine

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A room that is about to move stores a new task without starting it. The next check of the tasks starts it, on
// whichever host then owns the room. A chain of tasks, in which each result starts the next, thus lets the room move.
//
// The function still runs at most once: the turn that starts it also clears the record's deferralEpoch,
// and a task runs only after its turn has committed.

// taskDeferralDelay is the time in which a move normally completes.
const taskDeferralDelay = 250 * time.Millisecond

// shouldDeferTask is false while another task runs, because the room waits for that anyway.
func (r *room) shouldDeferTask() bool {
	return r.turn.format >= protocol.Format6 && r.turn.event.IsAboutToMove && len(r.runningTasks)+len(r.turn.tasks) == 0
}

// IsTaskDeferred reports whether the task with id is stored and has not started. Only checkers need to know.
func (o Object) IsTaskDeferred(id uint64) bool {
	var task taskRecord
	return o.state.room.readRecord(getTaskKey(id), &task) && task.deferralEpoch != 0
}

// rescheduleTaskCheck also replaces an earlier check, which would start a deferred task before its room has moved.
func (r *room) rescheduleTaskCheck(delay time.Duration) {
	if checkTime := int64(r.record.taskCheckTime); checkTime != 0 {
		r.deleteTimer(timer{time: checkTime, kind: timerTaskCheck})
	}
	r.scheduleTaskCheck(delay)
}

// startOrReportTask handles a stored task that is not running. It starts one that was deferred,
// if its object and function still exist and no lost history can have run it, and reports the outcome of any other.
func (r *room) startOrReportTask(id uint64) error {
	var task taskRecord
	r.readRecord(getTaskKey(id), &task)
	isStarted := false
	if task.deferralEpoch != 0 && !r.turn.history.WasRewoundSince(protocol.Epoch(task.deferralEpoch), r.config.Epoch) {
		err := r.callObject(task.objectPrefix, func(_ Handler, object Object) error {
			isStarted = object.state.record.id == task.objectID && object.state.definition.Tasks[task.name] != nil
			if isStarted {
				task.deferralEpoch, task.retryTime = 0, 0
				r.writeRecord(getTaskKey(id), &task)
				object.runTaskAfterCommit(id, task.name, []byte(task.input))
			}
			return nil
		})
		if err != nil || isStarted {
			return err
		}
	}
	return r.deliverTaskResult(r.getUndeliveredResult(id))
}
