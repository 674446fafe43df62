package engine

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// unreadableRoomRetryDelay postpones the timers of a room whose stored state this build cannot read.
const unreadableRoomRetryDelay = time.Minute

// maxRetrySkew is the difference between two hosts' clocks that leaves the time of a retry unchanged.
const maxRetrySkew = time.Second

// alwaysDue is the time of a timer that no clock can delay.
const alwaysDue = 1

// timerKind is part of the key layout. [app.TimerSessionExpiry] and the constants after it repeat some values.
type timerKind byte

const (
	timerNone            timerKind = iota
	timerAlarm                     // the subject is an object's prefix
	timerSessionExpiry             // the subject is a session's key
	timerTaskCheck                 // no subject
	timerClose                     // the subject is a socket's key, and the value a closeRecord
	timerAlarmSweep                // the subject is the key at which deleteOrphanedAlarms continues
	timerMessageCheck              // no subject
	timerReceiptSweep              // the subject is the key at which sweepReceipts continues
	timerSuspension                // the subject is a suspended socket's key; it needs stored format 6
	timerCopy                      // no subject; it needs stored format 6
	timerSuspensionSweep           // the subject is the key at which limitSuspensions continues; it needs stored format 6
)

// timer is stored work that needs a turn without any input. Timers sort by time,
// and the host and the store know only the earliest.
type timer struct {
	time    int64 // Unix milliseconds, above zero
	kind    timerKind
	subject string
}

func (t timer) toKey() string {
	return timerPrefix + encodeUint64(uint64(t.time)) + string([]byte{byte(t.kind)}) + t.subject
}

func parseTimerKey(key string) timer {
	fields := key[len(timerPrefix):]
	return timer{int64(decodeUint64(fields)), timerKind(fields[8]), fields[9:]}
}

func (r *room) addTimer(t timer) {
	r.putKey(t.toKey(), "")
	r.turn.timersChanged = true
}

func (r *room) deleteTimer(t timer) {
	r.deleteKey(t.toKey())
	r.turn.timersChanged = true
}

// findEarliestTimer returns the zero timer if none exists.
func (r *room) findEarliestTimer() timer {
	for key := range r.scanPrefix(timerPrefix) {
		return parseTimerKey(key)
	}
	return timer{}
}

// getDueTime returns the time of stored, unless a clock that was ahead has postponed it for longer than any retry.
func (t *turn) getDueTime(stored timer) int64 {
	if (stored.kind == timerClose || stored.kind == timerTaskCheck) && t.isRetryDue(stored.time) {
		return min(stored.time, t.getUnixMilli())
	}
	return stored.time
}

// isRetryDue takes a result of getMigrationRetryTime. One beyond the current result is from a clock that was ahead.
func (t *turn) isRetryDue(retryTime int64) bool {
	return retryTime <= t.getUnixMilli() || retryTime > t.getMigrationRetryTime()+maxRetrySkew.Milliseconds()
}

// takeDueTimer expires sessions, and then deletes and returns the earliest timer if it is due, with its value.
func (r *room) takeDueTimer() (due timer, value string) {
	r.expireDueSessions()
	due = r.findEarliestTimer()
	if due.kind == timerNone || due.kind == timerSessionExpiry || r.turn.getDueTime(due) > r.turn.getUnixMilli() {
		return timer{}, ""
	}
	value, _ = r.cache.Get(due.toKey())
	r.deleteTimer(due)
	return due, value
}

func (r *room) runDueTimer() error {
	if r.turn.getDueTime(r.findEarliestTimer()) > r.turn.getUnixMilli() {
		r.limitSuspensions("")
		return nil
	}
	due, value := r.takeDueTimer()
	r.reportNeed(app.MigrationNeed{Kind: app.NeedTimer, Object: due.toKey()})
	switch due.kind {
	case timerSuspensionSweep:
		r.limitSuspensions(due.subject)
	case timerAlarm:
		return r.runAlarm(due)
	case timerTaskCheck:
		if id, found := r.checkTasks(); found {
			return r.startOrReportTask(id)
		}
	case timerClose:
		r.turn.pendingCloses = append(r.turn.pendingCloses, r.decodeClose(value))
		return r.handleOwnClose()
	case timerSuspension:
		r.closeSuspendedSocket(due.subject)
		return r.handleOwnClose()
	case timerAlarmSweep:
		r.deleteOrphanedAlarms(due.subject)
	case timerMessageCheck:
		r.checkMessages(due)
	case timerReceiptSweep:
		r.sweepReceipts(due)
	case timerCopy:
		r.checkCopyProgress()
	}
	return nil
}

// takeFailedTimer is takeDueTimer for the timer whose turn has failed. Other events can run between an
// interruption and the turn that consumes it, so that timer may be gone, or no longer the earliest.
func (r *room) takeFailedTimer(event *app.Event) (due timer, value string) {
	needs := app.ListMigrationNeeds(event.Failure)
	index := slices.IndexFunc(needs, func(need app.MigrationNeed) bool { return need.Kind == app.NeedTimer })
	if index < 0 {
		return r.takeDueTimer()
	}
	value, isStored := r.cache.Get(needs[index].Object)
	if isStored {
		due = parseTimerKey(needs[index].Object)
		r.deleteTimer(due)
	}
	return due, value
}

// consumeDueTimer handles the timer for which runDueTimer failed with cause.
func (r *room) consumeDueTimer(event *app.Event, cause error) {
	switch due, value := r.takeFailedTimer(event); due.kind {
	case timerAlarm:
		r.retryAlarm(due, event, cause)
	case timerTaskCheck:
		if id, found := r.checkTasks(); found {
			r.consumeTaskResult(event, cause, id)
		}
	case timerClose:
		r.turn.pendingCloses = append(r.turn.pendingCloses, r.decodeClose(value))
	case timerMessageCheck:
		r.checkMessages(due)
	case timerReceiptSweep:
		r.sweepReceipts(due)
	case timerSuspension:
		r.closeSuspendedSocket(due.subject)
	case timerCopy:
		r.checkCopyProgress()
	}
}

// postponeTimers delays all timers of a room without a write.
func postponeTimers(event *app.Event, effects *app.Effects, delay time.Duration) {
	effects.AlarmTime = event.Time.Add(delay).UnixMilli()
	effects.AlarmChanged = true
}
