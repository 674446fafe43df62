package host

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A room that a [reversion] has stopped can rewrite all of its data, and edits and transfers wait behind those writes in the
// stores. The number of such rooms therefore follows the latency of their commits. journal/schema-changes.md has the measurements.
const (
	maxRevertingRooms = 32
	// maxRevertDelay is how much longer than the fastest commit that of a revert may take without reducing that number.
	maxRevertDelay = 50 * time.Millisecond
)

// revertQueue holds the rooms that need a revert. They serve until they have a slot, and keep that until they have left.
//
// Invariant: while rooms wait, at least one has a slot, whose release admits the next.
//
// For example, an abort finds 1,500 rooms with sockets, and the stores
// then have the host activate 10,000 idle ones. The former go first, because their clients run the aborted build.
type revertQueue struct {
	admitted, waitingWithStreams, waitingIdle slicesx.OrderedSet[*room]
	// extraSlotCount is the number of slots beyond the first.
	extraSlotCount int
	// minLatency is that of the host's fastest commit, or zero before the first.
	minLatency time.Duration
}

func (q *revertQueue) hasFreeSlot() bool { return len(q.admitted.Items) <= q.extraSlotCount }

func (q *revertQueue) recordCommit(latency time.Duration) {
	q.minLatency = min(cmp.Or(q.minLatency, latency), latency)
}

// recordRevert takes the latency of a room's slowest commit. Its small ones would add slots although its large ones queue.
func (q *revertQueue) recordRevert(latency time.Duration) {
	switch {
	case latency > q.minLatency+maxRevertDelay:
		q.extraSlotCount = q.extraSlotCount * 3 / 4
	case !q.hasFreeSlot():
		q.extraSlotCount = min(q.extraSlotCount+1, maxRevertingRooms-1)
	}
}

// admitRoom reports whether r has a slot. Otherwise it repeats r.moveOrRelease once one is free.
func (q *revertQueue) admitRoom(r *room) bool {
	q.waitingWithStreams.Remove(r)
	q.waitingIdle.Remove(r)
	switch {
	case q.admitted.Contains(r) || q.hasFreeSlot():
		q.admitted.Add(r)
		return true
	case len(r.streams) > 0:
		q.waitingWithStreams.Add(r)
	default:
		q.waitingIdle.Add(r)
	}
	return false
}

func (q *revertQueue) removeRoom(r *room) {
	q.waitingWithStreams.Remove(r)
	q.waitingIdle.Remove(r)
	q.releaseSlot(r)
}

func (q *revertQueue) releaseSlot(r *room) {
	if q.admitted.Contains(r) {
		q.admitted.Remove(r)
		r.host.loop.Defer(q.fillSlots)
	}
}

func (q *revertQueue) fillSlots() {
	for _, waiting := range []*slicesx.OrderedSet[*room]{&q.waitingWithStreams, &q.waitingIdle} {
		for len(waiting.Items) > 0 && q.hasFreeSlot() {
			r := waiting.Items[len(waiting.Items)-1]
			if waiting.Remove(r); r.needsRevert() {
				r.moveOrRelease()
			} else {
				r.host.mover.drainRoom(r) // Its move waits for the drain's rate.
			}
		}
	}
}

// reclaimBlockedSlots keeps the reverts that wait for one shard from delaying those of the others.
func (q *revertQueue) reclaimBlockedSlots() {
	for _, r := range q.admitted.CopyItems() {
		if r.host.store.IsShardOverdue(r.id) {
			q.releaseSlot(r)
		}
	}
}
