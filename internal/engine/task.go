package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// taskCheckInterval is the period of the timer that exists while tasks are stored.
// It gives a later owner a turn in which to report them, even if no client acts.
const taskCheckInterval = 2 * time.Second

// nextReportTime is the retry time of the interrupted task that is reported next. It is below that of any other task.
const nextReportTime = -1

// TaskFunc is the counterpart of roomd.TaskFunc, which documents it.
type TaskFunc func(ctx context.Context, task Task) (output []byte, err error)

// Task is the counterpart of roomd.Task, which documents it.
type Task struct {
	ID               uint64
	RoomType, RoomID string
	Epoch            uint64
	Input            []byte
	Logger           *slog.Logger
	Emit             func(data []byte) error
}

// TaskResult is the counterpart of roomd.TaskResult, which documents it.
type TaskResult struct {
	ID     uint64
	Name   string
	Input  []byte
	Output []byte
	Err    error
}

// taskOutcome is the result of an [app.Task].
type taskOutcome struct {
	TaskResult
	// room is the value that started the task.
	room *room
}

type startedTask struct {
	id  uint64
	run app.Task
}

// taskOwner identifies the object that started the task whose record is at taskKey.
type taskOwner struct {
	taskKey      string
	objectPrefix string
}

func (o Object) StartTask(name string, input []byte) (id uint64, err error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	r := o.state.room
	if o.state.definition.Tasks[name] == nil {
		return 0, fmt.Errorf("roomd: task %q is not in the Tasks of type %q", name, o.TypeName())
	}
	if err := cmp.Or(
		checkLimit("task input size", len(input), MaxTaskInputSize),
		checkLimit("task count", len(r.listStoredTasks())+1, MaxTaskCount),
	); err != nil {
		return 0, err
	}
	id = o.state.chooseTaskID(name, input)
	record := taskRecord{objectPrefix: o.state.prefix, objectID: o.state.record.id, name: name, input: string(input)}
	if r.shouldDeferTask() {
		record.deferralEpoch = uint64(r.config.Epoch)
		r.rescheduleTaskCheck(taskDeferralDelay)
	} else {
		if r.record.taskCheckTime == 0 {
			r.scheduleTaskCheck(taskCheckInterval)
		}
		o.runTaskAfterCommit(id, name, copyBytes(input))
	}
	r.writeRecord(getTaskKey(id), &record)
	r.taskOwners = nil
	return id, r.turn.checkSize()
}

// runTaskAfterCommit adds a stored task to the turn's effects.
func (o Object) runTaskAfterCommit(id uint64, name string, input []byte) {
	r, function := o.state.room, o.state.definition.Tasks[name]
	source := &taskSource{room: r, objectPrefix: o.state.prefix, objectID: o.state.record.id, id: id, name: name}
	task := Task{ID: id, RoomType: r.config.ID.Type(), RoomID: o.RoomID(), Epoch: o.Epoch(), Input: input, Logger: o.Logger()}
	r.turn.tasks = append(r.turn.tasks, startedTask{id, func(ctx context.Context) any {
		// Goroutines that outlive the function must not wait in Emit.
		emitContext, endEmits := context.WithCancel(ctx)
		defer endEmits()
		task.Emit = func(data []byte) error { return source.emitOutput(emitContext, data) }
		output, err := runTask(ctx, function, task)
		return taskOutcome{TaskResult{ID: id, Output: output, Err: err}, r}
	}})
}

// chooseTaskID returns the ID of the failed task that name and input repeat, or else a new ID.
func (s *objectState) chooseTaskID(name string, input []byte) uint64 {
	failed := s.failedTask
	if failed == nil || failed.Name != name || !bytes.Equal(failed.Input, input) {
		return s.room.allocateTaskID()
	}
	s.failedTask = nil
	return failed.ID
}

func runTask(ctx context.Context, function TaskFunc, task Task) (output []byte, err error) {
	err = app.ErrGoexit // unless function returns or panics
	app.RunOnNewGoroutine(func() {
		defer recoverPanic(&err)
		output, err = function(ctx, task)
	})
	return output, err
}

func getTaskKey(id uint64) string { return taskPrefix + encodeUint64(id) }

func (r *room) listStoredTasks() (ids []uint64) {
	for key := range r.scanPrefix(taskPrefix) {
		ids = append(ids, decodeUint64(key[len(taskPrefix):]))
	}
	return ids
}

// listTaskOwners caches its result, because the records can have 8 MiB and one turn can delete thousands of objects.
func (r *room) listTaskOwners() []taskOwner {
	if r.taskOwners == nil {
		owners := []taskOwner{}
		for key, value := range r.scanPrefix(taskPrefix) {
			var task taskRecord
			r.decodeRecord(value, &task)
			owners = append(owners, taskOwner{taskKey: strings.Clone(key), objectPrefix: task.objectPrefix})
		}
		r.taskOwners = owners
	}
	return r.taskOwners
}

// clearTaskInputs removes the stored inputs of the tasks of the deleted subtree at objectPrefix. A running function has
// its own copy, and deliverTaskResult discards the result. The records stay, so those tasks count against MaxTaskCount.
func (r *room) clearTaskInputs(objectPrefix string) {
	for _, owner := range r.listTaskOwners() {
		if !strings.HasPrefix(owner.objectPrefix, objectPrefix) {
			continue
		}
		var task taskRecord
		if r.readRecord(owner.taskKey, &task) && task.input != "" {
			task.input = ""
			r.writeRecord(owner.taskKey, &task)
		}
	}
}

func (r *room) markTaskFinished(id uint64) {
	r.runningTasks = slices.DeleteFunc(r.runningTasks, func(running uint64) bool { return running == id })
}

// acceptTaskOutcome reports whether the turn of event, a task's result, must run. That turn may restart the task.
//
// The task of a discarded value was canceled, and checkTasks reports it as interrupted. Its ID may
// already be that of a retry. The result that timed out, and so discarded that value, is still consumed.
func (r *room) acceptTaskOutcome(event *app.Event) bool {
	outcome := event.TaskResult.(taskOutcome)
	if outcome.room != r && event.Failure == nil {
		return false
	}
	r.markTaskFinished(outcome.ID)
	return true
}

// deliverTaskResult deletes the task's record, which limits a task to one result.
func (r *room) deliverTaskResult(result TaskResult) error {
	var task taskRecord
	if !r.readRecord(getTaskKey(result.ID), &task) {
		return nil
	}
	r.deleteTask(result.ID)
	result.Name, result.Input = task.name, []byte(task.input)
	result.Output = bytes.Clone(result.Output) // The handler may modify it, and the event may run again.
	return r.callObject(task.objectPrefix, func(handler Handler, object Object) error {
		if object.state.record.id != task.objectID {
			return nil
		}
		if result.Err != nil {
			// The handler may modify result.Input.
			object.state.failedTask = &TaskResult{ID: result.ID, Name: task.name, Input: []byte(task.input)}
			defer func() { object.state.failedTask = nil }()
		}
		return handler.OnTaskResult(object, result)
	})
}

// consumeTaskResult follows a deliverTaskResult that failed with cause. If the
// task stays stored, a later check reports it as interrupted.
func (r *room) consumeTaskResult(event *app.Event, cause error, id uint64) {
	var task taskRecord
	switch isStored := r.readRecord(getTaskKey(id), &task); {
	case isStored && mustKeepEvent(event, cause):
		task.retryTime = r.turn.getMigrationRetryTime()
	case isStored && task.deferralEpoch != 0: // Its start has failed, so it is still owed a result.
		task.deferralEpoch = 0
	default:
		r.deleteTask(id)
		return
	}
	r.writeRecord(getTaskKey(id), &task)
}

func (r *room) getTaskRetryTime(id uint64) int64 {
	var task taskRecord
	r.readRecord(getTaskKey(id), &task)
	return task.retryTime
}

func (r *room) scheduleTaskCheck(delay time.Duration) {
	check := timer{time: r.turn.getUnixMilli() + delay.Milliseconds(), kind: timerTaskCheck}
	r.addTimer(check)
	r.record.taskCheckTime = uint64(check.time)
}

// correctTaskCheck reschedules a check that was scheduled by a clock that was ahead.
func (r *room) correctTaskCheck() {
	if checkTime := int64(r.record.taskCheckTime); checkTime > r.turn.getUnixMilli()+taskCheckInterval.Milliseconds() {
		r.deleteTimer(timer{time: checkTime, kind: timerTaskCheck})
		r.scheduleTaskCheck(0)
	}
}

// checkTasks handles the task timer. It finds a stored task that is not running
// here, and schedules the next check if there is any stored task.
//
// If the report times out or ends the process, its event runs again on a new room value, on which no
// task is running, and must find the same task. So only the first task in a stored order is ever
// reported. Any other is first moved to the front of that order, by a turn that runs no application code.
func (r *room) checkTasks() (interruptedID uint64, found bool) {
	ids := r.listStoredTasks()
	retryTimes := make(map[uint64]int64, len(ids))
	for _, id := range ids {
		retryTimes[id] = r.getTaskRetryTime(id)
	}
	slices.SortStableFunc(ids, func(a, b uint64) int { return cmp.Compare(retryTimes[a], retryTimes[b]) })
	for index, id := range ids {
		if !slices.Contains(r.runningTasks, id) && r.turn.isRetryDue(retryTimes[id]) {
			r.scheduleTaskCheck(0)
			if index > 0 {
				r.prioritizeTaskReport(id)
			}
			return id, index == 0
		}
	}
	r.record.taskCheckTime = 0
	if slices.ContainsFunc(ids, func(id uint64) bool { return slices.Contains(r.runningTasks, id) }) {
		r.scheduleTaskCheck(taskCheckInterval)
	} else if len(ids) > 0 {
		// All reports are postponed. This timer is not that of taskCheckTime, so StartTask schedules an earlier one.
		r.addTimer(timer{time: retryTimes[ids[0]], kind: timerTaskCheck})
	}
	return 0, false
}

func (r *room) prioritizeTaskReport(id uint64) {
	var task taskRecord
	r.readRecord(getTaskKey(id), &task)
	task.retryTime = nextReportTime
	r.writeRecord(getTaskKey(id), &task)
}
