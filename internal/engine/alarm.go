package engine

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// firstAlarmRetryDelay doubles with each further retry.
const firstAlarmRetryDelay = 2 * time.Second

// maxSweptTimers bounds the timers that one call of deleteOrphanedAlarms reads.
const maxSweptTimers = 10_000

// Alarm is the counterpart of roomd.Alarm, which documents it.
type Alarm struct {
	RetryCount int
}

func (o Object) SetAlarm(dueTime time.Time) error { return o.setAlarm(dueTime, false) }

func (o Object) SetCleanupAlarm(dueTime time.Time) error { return o.setAlarm(dueTime, true) }

func (o Object) setAlarm(dueTime time.Time, isCleanup bool) error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	if dueTime.IsZero() {
		return errors.New("roomd: SetAlarm with a zero dueTime; use DeleteAlarm to cancel an alarm")
	}
	r, record := o.state.room, &o.state.record
	if wasCleanup := record.cleanupStartTime != 0; wasCleanup != isCleanup {
		r.replaceAlarm(o.state.prefix, record, 0, 0) // The record must be written even if dueTime is unchanged.
		record.cleanupStartTime = 0
		if isCleanup {
			record.cleanupStartTime = max(1, r.turn.getUnixMilli())
		}
	}
	r.replaceAlarm(o.state.prefix, record, toAlarmTime(dueTime), 0)
	return nil
}

// toAlarmTime rounds dueTime up to Unix milliseconds above zero. It clamps a time that would overflow them.
func toAlarmTime(dueTime time.Time) int64 {
	const maxSeconds = 1 << 52
	clamped := time.Unix(max(-1, min(dueTime.Unix(), maxSeconds)), int64(dueTime.Nanosecond()))
	return max(1, clamped.Add(time.Millisecond-1).UnixMilli())
}

func (o Object) GetAlarm() (time.Time, error) {
	if err := o.checkHandle(); err != nil || o.state.record.alarmTime == 0 {
		return time.Time{}, err
	}
	return time.UnixMilli(o.state.record.alarmTime), nil
}

func (o Object) DeleteAlarm() error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	o.state.room.replaceAlarm(o.state.prefix, &o.state.record, 0, 0)
	o.state.record.cleanupStartTime = 0
	return nil
}

// replaceAlarm updates an object's record and timer. A zero alarmTime clears the alarm.
func (r *room) replaceAlarm(prefix string, record *objectRecord, alarmTime int64, retryCount int) {
	if record.alarmTime == alarmTime && record.alarmRetryCount == retryCount {
		return
	}
	if record.alarmTime != 0 {
		r.deleteTimer(timer{record.alarmTime, timerAlarm, prefix})
	}
	if alarmTime != 0 {
		r.addTimer(timer{alarmTime, timerAlarm, prefix})
	}
	record.alarmTime, record.alarmRetryCount = alarmTime, retryCount
	r.writeRecord(prefix+objectRecordInfix, record)
}

// deleteOrphanedAlarms deletes the timers of all deleted objects once the room has no child, since they
// would keep an empty room from being reported as deleted, and from being pruned. Consecutive timers share one write.
// It starts at startKey, and leaves those beyond maxSweptTimers to a timerAlarmSweep.
func (r *room) deleteOrphanedAlarms(startKey string) {
	for range r.scanPrefix(rootPrefix + childNameInfix) {
		return
	}
	var root objectRecord
	r.readRecord(rootPrefix+objectRecordInfix, &root)
	type keyRange struct{ first, last string }
	var orphanedRanges []keyRange
	wasOrphaned := false
	timerCount := 0
	for key := range r.cache.Ascend(startKey, getPrefixEnd(timerPrefix)) {
		if timerCount++; timerCount > maxSweptTimers {
			r.addTimer(timer{r.turn.getUnixMilli(), timerAlarmSweep, key})
			break
		}
		stored := parseTimerKey(key)
		isOrphaned := stored.kind == timerAlarm && stored != timer{root.alarmTime, timerAlarm, rootPrefix}
		if isOrphaned && wasOrphaned {
			orphanedRanges[len(orphanedRanges)-1].last = key
		} else if isOrphaned {
			orphanedRanges = append(orphanedRanges, keyRange{first: key, last: key})
		}
		wasOrphaned = isOrphaned
	}
	for _, orphaned := range orphanedRanges {
		r.deleteKeyRange(orphaned.first, orphaned.last+"\x00")
		r.turn.timersChanged = true
	}
}

// runAlarm ignores a timer that disagrees with its object's record. Deleting a
// child can leave such timers, because finding them would need a scan of its subtree.
func (r *room) runAlarm(due timer) error {
	return r.callObject(due.subject, func(handler Handler, object Object) error {
		record := &object.state.record
		if record.alarmTime != due.time {
			return nil
		}
		alarm := Alarm{RetryCount: record.alarmRetryCount}
		r.replaceAlarm(due.subject, record, 0, 0)
		err := handler.OnAlarm(object, alarm)
		if record.alarmTime == 0 {
			record.cleanupStartTime = 0 // A stored record without an alarm already lacks this field.
		}
		return err
	})
}

// retryAlarm works on the stored record, because loading the object may be what failed.
func (r *room) retryAlarm(due timer, event *app.Event, cause error) {
	var record objectRecord
	if !r.readRecord(due.subject+objectRecordInfix, &record) || record.alarmTime != due.time {
		return
	}
	// A New that keeps failing leaves the last retry to the handler.
	if isBlockedByMigration(event, cause) || isConstructionError(cause) && record.alarmRetryCount >= MaxAlarmRetries-1 {
		r.replaceAlarm(due.subject, &record, r.turn.getMigrationRetryTime(), record.alarmRetryCount)
		return
	}
	if record.alarmRetryCount == MaxAlarmRetries {
		r.config.Logger.Error("alarm discarded after its last retry", "room", r.config.ID, "object", record.name)
		r.replaceAlarm(due.subject, &record, 0, 0)
		return
	}
	retryTime := r.turn.getUnixMilli() + r.getRetryDelay(record.alarmRetryCount).Milliseconds()
	r.replaceAlarm(due.subject, &record, retryTime, record.alarmRetryCount+1)
}

// getRetryDelay returns the delay after the failure of an alarm or a message that has had retryCount retries.
// Up to 25% of jitter spreads the retries of rooms that failed together.
func (r *room) getRetryDelay(retryCount int) time.Duration {
	delay := firstAlarmRetryDelay.Milliseconds() << retryCount
	return time.Duration(delay+int64(r.config.ID.Hash()%uint64(delay/4))) * time.Millisecond
}
