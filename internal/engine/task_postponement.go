package engine

import "github.com/mabrook-studio/roomd/internal/app"

// A task's result that cannot be handled for now, on full storage or after long migrations, stays in memory,
// and the next check of the tasks delivers it. Reporting the task as interrupted would have the application repeat it.
//
// Invariant: room.postponedResults has only the latest result of a task, until a turn that deletes its record commits.
//
// For example, a task sends an email, and its handler stores that, but the disks are low. The handler runs again every 5 s, and no second email is sent.

func (r *room) postponeTaskResult(event *app.Event) {
	outcome := event.TaskResult.(taskOutcome)
	if outcome.room != r {
		return
	}
	if r.postponedResults == nil {
		r.postponedResults = map[uint64]TaskResult{}
	}
	r.postponedResults[outcome.ID] = outcome.TaskResult
	r.markTaskFinished(outcome.ID) // The turn of a migration has not done that.
}

// getUndeliveredResult returns the result of a stored task that is not running.
func (r *room) getUndeliveredResult(id uint64) TaskResult {
	if result, found := r.postponedResults[id]; found {
		return result
	}
	return TaskResult{ID: id, Err: ErrTaskInterrupted}
}

// deleteTask is called at most once per turn.
func (r *room) deleteTask(id uint64) {
	r.deleteKey(getTaskKey(id))
	r.turn.deletedTaskID = id
}
