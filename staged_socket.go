package roomd

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A migration that commits ahead of its event stores the closes that it causes, each with its socket's tags and
// attachment. If those do not fit in its turn, earlier turns store a copy of each socket's record, as Migrate leaves it.
// The migration's commit then only refers to those staged copies.
//
// A copy is the value of a timerStagedSocket, which no application code sees and whose only effect is its own deletion.
// Staging thus changes nothing if the migration never commits. Only a close event that is due at alwaysDue refers
// to a copy, so that event leaves the timers before the copy does.

// maxStagedSize bounds the copies that one turn stores.
const maxStagedSize = MaxTurnSize / 2

var (
	errDryRun         = errors.New("the transaction only determines the sockets that its migration closes")
	errNothingToStage = errors.New("the migration closes no socket that can be staged")
)

// stageClosedSockets runs migrations without committing them, and then commits copies of some of the sockets that they close.
// It stages each socket once, so a caller that repeats it until it fails makes a bounded number of calls.
func (r *room) stageClosedSockets(migrations []*migration, runTransaction transactionRunner) error {
	var closes []*closeRecord
	_ = runTransaction(func() error {
		if r.turn.format < protocol.FormatEpochPrefixes {
			return errDryRun // An earlier release cannot read a close event that refers to a copy.
		}
		if r.migrateObjects(migrations); r.turn.failure == nil {
			closes = r.turn.pendingCloses
		}
		return errDryRun
	})
	return runTransaction(func() error {
		stagedTimes := r.findStagedTimes()
		err := errNothingToStage
		for _, closed := range closes {
			if stagedTimes[closed.socketKey] == 0 && r.turn.size < maxStagedSize {
				r.writeRecord(getStagedTimer(r.turn.getMigrationRetryTime(), closed).toKey(), &closed.socket)
				r.turn.timersChanged = true
				err = nil
			}
		}
		return err
	})
}

func getStagedTimer(stagedTime int64, closed *closeRecord) timer {
	return timer{stagedTime, timerStagedSocket, closed.socketKey}
}

// findStagedTimes returns the time of each timerStagedSocket, by socket key.
func (r *room) findStagedTimes() map[string]int64 {
	stagedTimes := map[string]int64{}
	for key := range r.cache.Ascend(timerPrefix, timer{time: r.turn.getMigrationRetryTime() + 1}.toKey()) {
		if stored := parseTimerKey(key); stored.kind == timerStagedSocket {
			stagedTimes[stored.subject] = stored.time
		}
	}
	return stagedTimes
}

// referToStagedSockets removes the socket from each queued close event that has an equal staged copy. The caller must store them at alwaysDue.
func (r *room) referToStagedSockets() {
	if len(r.turn.pendingCloses) == 0 {
		return
	}
	stagedTimes := r.findStagedTimes()
	for _, closed := range r.turn.pendingCloses {
		stagedTime := stagedTimes[closed.socketKey]
		if stagedTime == 0 {
			continue
		}
		if value, _ := r.cache.Get(getStagedTimer(stagedTime, closed).toKey()); value == string(r.codec.Append(nil, &closed.socket)) {
			closed.socket, closed.stagedTime = socketRecord{}, stagedTime
		}
	}
}

// deleteStagedSocket follows the deletion of the timer of closed.
func (r *room) deleteStagedSocket(closed *closeRecord) {
	if closed.stagedTime != 0 {
		r.deleteTimer(getStagedTimer(closed.stagedTime, closed))
	}
}
