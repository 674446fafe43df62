package script

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// A room's timers run as turns, through the alarm of a child that exists only while the room has timers.
// They belong to the root's instance, and end with it. The alarm then finds no timer, and deletes that child.
const (
	timerChildName = "\x00timers"
	// maxAlarmDelay is below the host's default --idle-timeout, so a room with a timer does not hibernate.
	maxAlarmDelay = 4 * time.Second
)

var timerType = &roomd.Type{
	Name: "roomd-script-timers",
	New:  func(roomd.Object) (roomd.Handler, error) { return timerHandler{}, nil },
}

// timerSet has the due times of a room or a task. The callbacks are in prelude/globals/timers.ts.
type timerSet struct {
	dueTimes map[int]time.Time
	// ownerID groups the callbacks in the room's runtime, like the ID of an instance. It is zero before the first timer.
	ownerID int
	// alarmTime is that of the stored alarm, or zero.
	alarmTime   time.Time
	needsUpdate bool
}

func (t *timerSet) setTimer(id int, dueTime time.Time) {
	if t.dueTimes == nil {
		t.dueTimes = map[int]time.Time{}
	}
	t.dueTimes[id] = dueTime
	t.needsUpdate = t.needsUpdate || t.alarmTime.IsZero() || dueTime.Before(t.alarmTime)
}

func (t *timerSet) clearTimer(id int) (wasPending bool) {
	_, wasPending = t.dueTimes[id]
	delete(t.dueTimes, id)
	return wasPending
}

// findNextTime returns the earliest due time, but at most now plus maxAlarmDelay.
func (t *timerSet) findNextTime(now time.Time) time.Time {
	return slices.MinFunc(append(slices.Collect(maps.Values(t.dueTimes)), now.Add(maxAlarmDelay)), time.Time.Compare)
}

// updateAlarm only ever advances the alarm, so a timer that each turn postpones causes no write.
func (t *timerSet) updateAlarm(root roomd.Object) error {
	if !t.needsUpdate {
		return nil
	}
	if t.needsUpdate = false; len(t.dueTimes) == 0 {
		return nil
	}
	t.alarmTime = t.findNextTime(root.Now())
	child, err := root.EnsureChild(timerType.Name, timerChildName)
	if err != nil {
		return err
	}
	return child.SetAlarm(t.alarmTime)
}

// listDueTimers is in the order of the due times, and then of creation.
func (t *timerSet) listDueTimers(now time.Time) []int {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(t.dueTimes)), func(id int) bool { return t.dueTimes[id].After(now) })
	slices.SortFunc(ids, func(a, b int) int { return cmp.Or(t.dueTimes[a].Compare(t.dueTimes[b]), cmp.Compare(a, b)) })
	return ids
}

type timerHandler struct{ roomd.BaseHandler }

func (timerHandler) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	root, err := object.GetParent()
	if err != nil {
		return err
	}
	instance, err := roomd.GetInstance[scriptHandler](root)
	if err != nil {
		return err
	}
	h := instance.getHandler()
	timers := &h.room.timers
	timers.alarmTime, timers.needsUpdate = time.Time{}, true
	err = h.room.runTurn(&root, func(r *runtime) error {
		err := h.ensureInstance(r, root)
		for _, id := range timers.listDueTimers(root.Now()) {
			if err == nil && timers.clearTimer(id) {
				err = r.call(nil, "runTimer", id, r.addHandle(root))
			}
		}
		return err
	})
	if err == nil && len(timers.dueTimes) == 0 {
		if err = object.Delete(); errors.Is(err, roomd.ErrStaleHandle) { // A callback has deleted the room.
			return nil
		}
	}
	return err
}

func (r *runtime) listTimerFunctions() map[string]quickjs.Function {
	return map[string]quickjs.Function{
		// setTimer returns the ID under which FreeInstances frees the timer's callback.
		"setTimer": func(a args) (any, error) {
			id, delay := a.GetInt(0), time.Duration(a.GetInt(1))*time.Millisecond
			switch {
			case r.task != nil:
				r.task.timers.setTimer(id, time.Now().Add(delay))
				return taskOwnerID, nil
			case r.room == nil || r.room.isStatic:
				return nil, errors.New("only a constructor, a handler, a timer or a task can set a timer")
			}
			r.room.timers.setTimer(id, r.object.Now().Add(delay))
			if r.room.timers.ownerID == 0 {
				r.lastInstanceID++
				r.room.timers.ownerID = r.lastInstanceID
			}
			return r.room.timers.ownerID, nil
		},
		// clearTimer reports whether the timer was the caller's. Rooms share module variables, but cannot clear each other's timers.
		"clearTimer": func(a args) (any, error) {
			switch id := a.GetInt(0); {
			case r.task != nil:
				return r.task.timers.clearTimer(id), nil
			case r.room != nil:
				return r.room.timers.clearTimer(id), nil
			default:
				return false, nil
			}
		},
	}
}
