package host

import (
	"errors"
	"time"
)

// A room cannot resume once it has submitted its transfer. Even a refusal for space leaves open whether an
// earlier copy of that command has applied, and the target may then be serving. A move therefore checks
// that the room's shard accepts writes while the room still serves: before its offer, and again before
// it stops if that evidence has become older than maxWriteEvidenceAge.
const maxWriteEvidenceAge = 100 * time.Millisecond

var errStorageExhausted = errors.New("storage full: the stores of the room's shard accept no writes")

// hasCommitInFlight makes a check useless: exhausted disks refuse that commit, which ends the ownership without any move.
func (r *room) hasCommitInFlight() bool {
	return r.activity != nil && r.activity.pipeline.GetInFlightCount() > 0
}

func (m *outgoingMove) offerIfWritable() {
	if m.room.hasCommitInFlight() {
		m.sendOffer()
	} else {
		m.checkStorage(m.sendOffer)
	}
}

// checkStorage calls next if the room's shard accepts writes, and otherwise aborts the move.
func (m *outgoingMove) checkStorage(next func()) {
	r := m.room
	m.step = stepCheck
	r.host.store.CheckWritable(r.id, func(isWritable bool) {
		switch {
		case r.outgoing != m:
		case isWritable:
			next()
		default:
			m.abortMove(errStorageExhausted)
		}
	})
}

// stopIfWritable must be called between batches.
func (m *outgoingMove) stopIfWritable() {
	r := m.room
	if m.taskPolicy == awaitTasks && r.shouldAwaitTasks() {
		m.abortMove(errRunningTask)
		return
	}
	if m.shouldDelayStop() {
		return
	}
	if m.stopDelay.awaitsOutboxTransfer = !m.canSendOutbox(); m.stopDelay.awaitsOutboxTransfer {
		m.hasCheckedForStop = false // The evidence can become old during this wait.
		return
	}
	if m.hasCheckedForStop || r.hasCommitInFlight() || r.host.store.WasRecentlyWritable(r.id, maxWriteEvidenceAge) {
		m.objects = r.listInstances()
		m.transferOwnership()
		return
	}
	m.hasCheckedForStop = true // a long turn may follow, which must not make the move check forever
	m.checkStorage(func() { m.awaitTurnBoundary(stepStop) })
}
