package pacing

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// rotationTick is the time between the batches of a [Rotation].
	rotationTick = 10 * time.Millisecond
	// maxRotationCost bounds a batch to about 5 ms, which input waits for.
	maxRotationCost = 16 * maxRoomCost
)

// Rotation visits sockets of any rooms in turn, spread evenly over an interval. Its invariant is that a socket is due
// at most one interval after it was added. The [Scheduler] does not pace it further, and would starve it on a loop with long iterations.
//
// Suppose that 1,000 sockets are added at once, with an interval of 1 s. Ten are visited every 10 ms. Those that are
// added again then keep their phase. A timer for each socket would instead repeat the burst every second.
type Rotation[Socket any] struct {
	loop        env.Loop
	timer       env.Timer
	getInterval func() time.Duration
	visitSocket func(Socket) Visit

	sockets deque.Deque[Socket]
	// dueCount is the number of visits that were left at lastTickTime.
	dueCount     float64
	lastTickTime env.Instant
	isTicking    bool
	// peakCounts has the most sockets since periodStart, and in the interval before. They set the rate of visits.
	peakCounts  [2]int
	periodStart env.Instant
}

// NewRotation must be called on loop. A visit removes its socket, and visitSocket may add it again.
func NewRotation[Socket any](loop env.Loop, getInterval func() time.Duration, visitSocket func(Socket) Visit) *Rotation[Socket] {
	r := &Rotation[Socket]{loop: loop, getInterval: getInterval, visitSocket: visitSocket}
	r.timer = loop.AfterFunc(0, r.handleTick)
	r.timer.Stop()
	return r
}

// AddSocket arranges one visit to socket.
func (r *Rotation[Socket]) AddSocket(socket Socket) {
	r.sockets.PushBack(socket)
	r.peakCounts[0] = max(r.peakCounts[0], r.sockets.Len())
	if !r.isTicking {
		r.isTicking, r.lastTickTime = true, r.loop.Now()
		r.timer.Reset(rotationTick)
	}
}

// CountSockets returns the number of visits per interval.
func (r *Rotation[Socket]) CountSockets() int { return max(r.peakCounts[0], r.peakCounts[1]) }

func (r *Rotation[Socket]) handleTick() {
	if r.sockets.Len() == 0 {
		r.isTicking, r.dueCount, r.peakCounts = false, 0, [2]int{}
		return
	}
	now, interval := r.loop.Now(), max(r.getInterval(), rotationTick)
	r.dueCount += float64(r.CountSockets()) * float64(now.Sub(r.lastTickTime)) / float64(interval)
	r.dueCount = min(r.dueCount, float64(r.sockets.Len()))
	r.lastTickTime = now
	if now.Sub(r.periodStart) >= interval {
		r.periodStart, r.peakCounts = now, [2]int{r.sockets.Len(), r.peakCounts[0]}
	}
	r.timer.Reset(rotationTick)
	for cost := 0; r.dueCount >= 1 && cost < maxRotationCost; r.dueCount-- {
		cost += r.visitSocket(r.sockets.PopFront()).getCost()
	}
}
