package host

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/period"
)

// The maxima apply at full starvation. journal/batching.md has the alternatives.
const (
	maxBatchPeriod = 10 * time.Millisecond
	minBatchPeriod = maxBatchPeriod / 8
	maxTurnDelay   = 25 * time.Millisecond
	// maxBusyIdleTime is the longest time since its last turn at which a room is likely
	// to get another event during a delay.
	maxBusyIdleTime     = 500 * time.Millisecond
	minLockstepArrivals = 3
	// A starved loop with a period above maxLoopPeriod has few events. Its rooms would rarely get
	// a second one during a delay, and that period already forms the batches across rooms.
	maxLoopPeriod = period.Ordinary
)

// turnDelayer forms batches while the loop is starved of CPU time. Otherwise it delays nothing.
//
// Most of an edit's cost is shared, at two levels. A log sync and its Raft messages serve
// all commits that arrive together, so hosts run their turns at common instants of the
// wall clock. A commit and a write to each socket serve all events of one room, so a busy
// room waits for a later instant. An edit thus waits once, and its batch stays together on
// the remaining hops. An offset between clocks only makes the batches smaller.
// A longer loop period cannot do that, because an edit waits for it at every hop. See journal/loop-period.md.
type turnDelayer struct {
	loop env.Loop
	// Each queue is in order of arrival. quietRooms are due at the next instant.
	quietRooms, busyRooms deque.Deque[delayedRoom]
	timer                 env.Timer // runs while a queue is not empty
}

type delayedRoom struct {
	room *room
	// The room runs at the last instant before deadline.
	deadline env.Instant
}

func newTurnDelayer(loop env.Loop) *turnDelayer {
	d := &turnDelayer{loop: loop}
	d.timer = loop.AfterFunc(0, d.runDueRooms)
	return d
}

func (d *turnDelayer) scaleByStarvation(maximum time.Duration) time.Duration {
	return time.Duration(d.loop.GetStarvation() * float64(maximum))
}

// getPeriod returns the time between instants, or zero if rooms run at once. It is a power
// of two times minBatchPeriod, so that hosts with different starvation still share instants.
func (d *turnDelayer) getPeriod() time.Duration {
	if d.loop.GetPeriod() > maxLoopPeriod {
		return 0
	}
	limit := d.scaleByStarvation(2 * maxBatchPeriod)
	for candidate := maxBatchPeriod; candidate >= minBatchPeriod; candidate /= 2 {
		if candidate <= limit {
			return candidate
		}
	}
	return 0
}

func (d *turnDelayer) getTimeToNextInstant() time.Duration {
	return period.Phase(0).GetTimeToPoll(d.loop.WallTime(), max(d.getPeriod(), minBatchPeriod))
}

func (d *turnDelayer) isEmpty() bool { return d.quietRooms.Len() == 0 && d.busyRooms.Len() == 0 }

// delayRoom must be called before r queues events from a gateway.
func (d *turnDelayer) delayRoom(r *room) {
	a := r.activity
	// Turns that cannot fill a batch cost more than the commit and the writes that they would share.
	if a == nil || a.instance == nil || d.getPeriod() == 0 || !a.instance.HasBriefTurns() {
		return
	}
	now := d.loop.Now()
	if a.lockstep.recordArrival(now, a.queue.Len() > 0 || a.pipeline.GetInFlightCount() > 0); r.isDelayed || a.lockstep.isDetected() {
		return
	}
	if d.isEmpty() {
		d.timer.Reset(d.getTimeToNextInstant())
	}
	r.isDelayed = true
	if now.Sub(a.lastUsed) > maxBusyIdleTime {
		d.quietRooms.PushBack(delayedRoom{r, now})
	} else {
		d.busyRooms.PushBack(delayedRoom{r, now.Add(d.scaleByStarvation(maxTurnDelay))})
	}
}

func (d *turnDelayer) runDueRooms() {
	remaining := d.getTimeToNextInstant()
	nextInstant := d.loop.Now().Add(remaining)
	d.timer.Reset(remaining)
	for _, rooms := range [...]*deque.Deque[delayedRoom]{&d.busyRooms, &d.quietRooms} {
		for rooms.Len() > 0 && rooms.Front().deadline < nextInstant {
			r := rooms.PopFront().room
			r.isDelayed = false
			r.runTurns()
		}
	}
	if d.isEmpty() {
		d.timer.Stop()
	}
}

// lockstepDetector recognizes a client that sends its next event as soon as the previous one
// is acknowledged. A delay would not enlarge its batches, and would lower its rate.
type lockstepDetector struct {
	lastCommitTime env.Instant
	arrivalCount   int // consecutive ones that closely followed the room's only outstanding commit
}

func (l *lockstepDetector) recordArrival(now env.Instant, hasUncommittedEvents bool) {
	l.arrivalCount++
	if hasUncommittedEvents || now.Sub(l.lastCommitTime) > maxBatchPeriod {
		l.arrivalCount = 0
	}
}

func (l *lockstepDetector) isDetected() bool { return l.arrivalCount >= minLockstepArrivals }
