package host

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// maxTurnDelay is the delay at full CPU pressure. See journal/throughput.md.
	maxTurnDelay = 20 * time.Millisecond
	// turnDelayTolerance lets the rooms that are almost due share a timer.
	turnDelayTolerance = 3 * time.Millisecond
	// maxDelayedIdleTime exempts a room that is unlikely to get another event during a delay.
	maxDelayedIdleTime = 200 * time.Millisecond
)

// turnDelayer makes the events of busy rooms wait for each other while CPUs are scarce.
//
// Most of an edit's cost is per batch of a room: the commit, its application on three
// replicas, and a write to each socket. Without CPU pressure, nothing is delayed.
type turnDelayer struct {
	loop  env.Loop
	rooms deque.Deque[delayedRoom]
	timer env.Timer // runs while rooms is not empty
}

type delayedRoom struct {
	room     *room
	deadline env.Instant
}

func newTurnDelayer(loop env.Loop) *turnDelayer {
	d := &turnDelayer{loop: loop}
	d.timer = loop.AfterFunc(0, d.runDueRooms)
	return d
}

// delayIfBusy must be called after r has queued events from a gateway.
func (d *turnDelayer) delayIfBusy(r *room) {
	delay := time.Duration(d.loop.GetCPUPressure() * float64(maxTurnDelay))
	if r.isDelayed || delay <= turnDelayTolerance || r.activity == nil || r.activity.instance == nil {
		return
	}
	if now := d.loop.Now(); now.Sub(r.activity.lastUsed) <= maxDelayedIdleTime {
		r.isDelayed = true
		if d.rooms.PushBack(delayedRoom{r, now.Add(delay)}); d.rooms.Len() == 1 {
			d.timer.Reset(delay)
		}
	}
}

func (d *turnDelayer) runDueRooms() {
	for now := d.loop.Now(); d.rooms.Len() > 0; {
		if remaining := d.rooms.Front().deadline.Sub(now); remaining > turnDelayTolerance {
			d.timer.Reset(remaining)
			return
		}
		r := d.rooms.PopFront().room
		r.isDelayed = false
		r.runTurns()
	}
}

// isWaitingForBatch reports whether the queued events of an awake room wait for more.
func (r *room) isWaitingForBatch() bool {
	return r.isDelayed && r.outgoing == nil && len(r.activity.queue) < maxBatchEvents
}
