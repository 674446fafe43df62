package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
)

// An instance timer runs a callback of the room's [Environment] as a turn. Unlike the timers of timer.go, it is not stored.
//
// Invariant: a timer exists only while the instance that owns it does, and only if the turn that set it has committed.
// The exception is a refused turn that keeps an instance which it has constructed: that constructor's timers stay with it.
// A child with a timer is not evicted. If the room discards all instances, it constructs those that had timers again.
//
// For example, a child's constructor starts an interval. A restore of the child ends it, so no callback can write the
// old instance's state. A failed turn ends it too, and the room then runs the constructor, which starts another.

const (
	// timerRestartDelay follows a failed timer, whose instance would otherwise set it and fail again without a pause.
	timerRestartDelay = time.Second
	// instanceTimerOverhead is the approximate memory of a timer.
	instanceTimerOverhead = 128
)

type instanceTimer struct {
	id      int
	dueTime env.Instant
	owner   *objectState
}

// timerChange is an entry of a turn's undo log.
type timerChange struct {
	timer                      instanceTimer
	isRemoval, isByConstructor bool
}

// timerQueue has the pending timers of a room's instances. Its zero value is empty.
type timerQueue struct {
	byID   map[int]instanceTimer
	byTime *btree.BTreeG[instanceTimer]
}

func (q *timerQueue) countTimers() int { return len(q.byID) }

func (q *timerQueue) addTimer(timer instanceTimer) {
	if q.byID == nil {
		q.byID = map[int]instanceTimer{}
		q.byTime = btree.NewBTreeGOptions(func(a, b instanceTimer) bool {
			return cmp.Or(cmp.Compare(a.dueTime, b.dueTime), cmp.Compare(a.id, b.id)) < 0
		}, btree.Options{NoLocks: true})
	}
	q.byID[timer.id] = timer
	q.byTime.Set(timer)
	timer.owner.timerCount++
}

func (q *timerQueue) removeTimer(id int) (timer instanceTimer, wasPending bool) {
	if timer, wasPending = q.byID[id]; wasPending {
		delete(q.byID, id)
		q.byTime.Delete(timer)
		timer.owner.timerCount--
	}
	return timer, wasPending
}

func (q *timerQueue) findEarliest() (timer instanceTimer, found bool) {
	if q.countTimers() == 0 {
		return timer, false
	}
	return q.byTime.Min()
}

// undoChanges rolls a turn back. If the room keeps its instances, that excludes what their constructors did.
func (q *timerQueue) undoChanges(changes []timerChange, keepsInstances bool) {
	for _, change := range slices.Backward(changes) {
		if keepsInstances && (change.isByConstructor || change.timer.owner.isUnloaded) {
			continue
		}
		if q.removeTimer(change.timer.id); change.isRemoval {
			q.addTimer(change.timer)
		}
	}
}

func (q *timerQueue) listEndedIDs(changes []timerChange) (ids []int) {
	for _, change := range changes {
		if _, isPending := q.byID[change.timer.id]; !isPending {
			ids = append(ids, change.timer.id)
		}
	}
	return ids
}

// SetInstanceTimer starts a timer of the instance that o was given to, whose ID is not pending. o may be from an earlier
// turn, but a turn of its room must be running. The result is false if that instance has ended.
func (o Object) SetInstanceTimer(id int, delay time.Duration) (isSet bool) {
	r := o.state.room
	if r.objects[o.state.prefix] != o.state {
		return false
	}
	timer := instanceTimer{id: id, dueTime: r.turn.instant.Add(delay), owner: o.state}
	r.timers.addTimer(timer)
	r.turn.recordTimerChange(timer, false)
	return true
}

// ClearInstanceTimer ends the timer with that ID, if any instance of o's room has it. A turn of that room must be running.
func (o Object) ClearInstanceTimer(id int) { o.state.room.clearInstanceTimer(id) }

func (r *room) clearInstanceTimer(id int) {
	if timer, wasPending := r.timers.removeTimer(id); wasPending {
		r.turn.recordTimerChange(timer, true)
	}
}

func (t *turn) recordTimerChange(timer instanceTimer, isRemoval bool) {
	t.timerChanges = append(t.timerChanges, timerChange{timer, isRemoval, t.constructionDepth > 0})
}

// clearInstanceTimers ends the timers of an object that a turn unloads.
func (o *objectState) clearInstanceTimers() {
	for id, timer := range o.room.timers.byID {
		if o.timerCount == 0 {
			return
		}
		if timer.owner == o {
			o.room.clearInstanceTimer(id)
		}
	}
}

// runInstanceTimer handles an [app.EventTimer].
func (r *room) runInstanceTimer(event *app.Event) error {
	if prefix, isDue := r.restarts.findDuePrefix(event); isDue {
		return r.constructInstance(prefix)
	}
	timer, found := r.timers.findEarliest()
	if !found || timer.dueTime > event.Instant {
		return nil
	}
	r.clearInstanceTimer(timer.id)
	return r.callObject(timer.owner.prefix, func(_ Handler, owner Object) error {
		return r.environment.RunTimer(owner, r.objects[rootPrefix].newHandle(), timer.id)
	})
}

// restartQueue has the objects whose instances were discarded with timers. Each is constructed in a turn of its own.
type restartQueue struct {
	// prefixes is sorted, which puts parents first.
	prefixes []string
	dueTime  env.Instant
	// hasInherited says that hadTimers has been read from [app.Event.HadTimers].
	hasInherited, hadTimers bool
}

func (q *restartQueue) addPrefix(prefix string) {
	if index, found := slices.BinarySearch(q.prefixes, prefix); !found {
		q.prefixes = slices.Insert(q.prefixes, index, prefix)
	}
}

func (q *restartQueue) removePrefix(prefix string) {
	if index, found := slices.BinarySearch(q.prefixes, prefix); found {
		q.prefixes = slices.Delete(q.prefixes, index, index+1)
	}
}

// inheritTimers restarts the root if a predecessor of this room value had timers. Their owners are not known.
func (q *restartQueue) inheritTimers(event *app.Event) {
	if !q.hasInherited && event.Kind != app.EventConstructSpeculatively {
		if q.hasInherited, q.hadTimers = true, event.HadTimers; q.hadTimers {
			q.addPrefix(rootPrefix)
		}
	}
}

func (q *restartQueue) findDuePrefix(event *app.Event) (prefix string, isDue bool) {
	if event.Kind != app.EventTimer || len(q.prefixes) == 0 || q.dueTime > event.Instant {
		return "", false
	}
	return q.prefixes[0], true
}

// describeTimers returns when the room needs its next [app.EventTimer].
// It is the zero value for a type without timers, unless another build of that type has had some.
func (r *room) describeTimers() app.TimerState {
	if r.definition.NewEnvironment == nil && !r.restarts.hadTimers {
		return app.TimerState{}
	}
	timer, hasTimer := r.timers.findEarliest()
	if len(r.restarts.prefixes) > 0 && (!hasTimer || r.restarts.dueTime < timer.dueTime) {
		return app.TimerState{IsKnown: true, IsPending: true, DueTime: r.restarts.dueTime}
	}
	return app.TimerState{IsKnown: true, IsPending: hasTimer, DueTime: timer.dueTime}
}
