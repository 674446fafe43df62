package host

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A room gets an instance only while fewer than maxBusyExecutors run or wait for a load.
	maxBusyExecutors = 1024
	// minWakesPerTick rooms get one regardless, because the loads of an unavailable
	// shard can hold every executor, and the rooms of other shards must still wake.
	minWakesPerTick = 200
)

// wakeQueue holds the rooms that have events and wait for an instance. When many
// clients disconnect together, every hibernated room has an event, and starting
// them all would stall the loop for longer than the failure detectors allow.
type wakeQueue struct {
	host *Host
	// A room is urgent unless all its events are closes, for which no sender waits.
	// One that became urgent later is in both queues.
	urgentRooms, otherRooms deque.Deque[*room]
	urgencyByRoom           map[*room]bool
	admittedRoom            *room
	isScheduled             bool
}

// admitRoom reports whether r may create its instance now. If not, the queue calls r.runTurns later.
func (q *wakeQueue) admitRoom(r *room) bool {
	if r == q.admittedRoom || q.isEmpty() && q.hasCapacity() {
		return true
	}
	isUrgent := slices.ContainsFunc(r.activity.queue, func(event queuedEvent) bool { return event.Input.Kind != protocol.EventClose })
	switch wasUrgent, isQueued := q.urgencyByRoom[r]; {
	case isUrgent && !wasUrgent:
		q.urgentRooms.PushBack(r)
	case !isQueued:
		q.otherRooms.PushBack(r)
	default:
		return false
	}
	q.urgencyByRoom[r] = isUrgent
	return false
}

func (q *wakeQueue) isEmpty() bool { return q.urgentRooms.Len()+q.otherRooms.Len() == 0 }

func (q *wakeQueue) hasCapacity() bool { return q.host.executors.countBusy() < maxBusyExecutors }

// handleFreeExecutor admits rooms at the end of the loop's iteration.
func (q *wakeQueue) handleFreeExecutor() {
	if q.isScheduled || q.isEmpty() {
		return
	}
	q.isScheduled = true
	q.host.loop.Defer(func() {
		for range maxBusyExecutors - q.host.executors.countBusy() {
			q.admitNextRoom()
		}
		q.isScheduled = false
	})
}

func (q *wakeQueue) handleTick() {
	for range minWakesPerTick {
		q.admitNextRoom()
	}
}

func (q *wakeQueue) admitNextRoom() {
	switch {
	case q.urgentRooms.Len() > 0:
		q.admittedRoom = q.urgentRooms.PopFront()
	case q.otherRooms.Len() > 0:
		q.admittedRoom = q.otherRooms.PopFront()
	default:
		return
	}
	delete(q.urgencyByRoom, q.admittedRoom)
	q.admittedRoom.runTurns()
	q.admittedRoom = nil
}
