package script

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// The engine schedules the timers of a room, and taskTimers those of a task. The callbacks are in prelude/globals/timers.ts.

var errNoTimerOwner = errors.New("only a constructor, a handler, a timer or a task can set a timer")

func (r *runtime) listTimerFunctions() map[string]quickjs.Function {
	return map[string]quickjs.Function{"setTimer": r.setTimer, "clearTimer": r.clearTimer}
}

// setTimer takes a timer's ID, its delay, and the ID of its instance unless that is the one that Go has called.
// It returns the ID under which FreeInstances frees the callback, or nil if the instance has ended.
func (r *runtime) setTimer(a args) (any, error) {
	id, delay := a.GetInt(0), time.Duration(a.GetInt(1))*time.Millisecond
	if r.task != nil {
		r.task.timers[id] = time.Now().Add(delay)
		return taskOwnerID, nil
	}
	owner := r.scope.handler
	if owner == nil {
		return nil, errNoTimerOwner
	}
	if a.Get(2) != nil {
		owner = r.room.handlers[a.GetInt(2)]
	}
	if owner == nil || !engine.Object(owner.origin).SetInstanceTimer(id, delay) {
		return nil, nil //nolint:nilnil // nil is undefined.
	}
	return r.room.id, nil
}

// clearTimer reports whether the callback can be freed at once. That of a room stays until its turn has committed.
// Rooms share module variables, but cannot clear each other's timers.
func (r *runtime) clearTimer(a args) (any, error) {
	id := a.GetInt(0)
	if r.task != nil {
		return r.task.timers.clearTimer(id), nil
	}
	if r.scope.object != nil {
		engine.Object(*r.scope.object).ClearInstanceTimer(id)
	}
	return false, nil
}

// taskTimers has the due times of a task's timers, by ID.
type taskTimers map[int]time.Time

func (t taskTimers) clearTimer(id int) (wasPending bool) {
	_, wasPending = t[id]
	delete(t, id)
	return wasPending
}

// awaitNext returns nil if no timer is pending.
func (t taskTimers) awaitNext() <-chan time.Time {
	if len(t) == 0 {
		return nil
	}
	return time.After(time.Until(slices.MinFunc(slices.Collect(maps.Values(t)), time.Time.Compare)))
}

// listDueTimers is in the order of the due times, and then of creation.
func (t taskTimers) listDueTimers(now time.Time) []int {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(t)), func(id int) bool { return t[id].After(now) })
	slices.SortFunc(ids, func(a, b int) int { return cmp.Or(t[a].Compare(t[b]), cmp.Compare(a, b)) })
	return ids
}
