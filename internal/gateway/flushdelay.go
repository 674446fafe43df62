package gateway

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

// The flush delay rises linearly from zero at minDelayedCommitRate to maxFlushDelay at
// fullyDelayedCommitRate, in commits per second. See journal/throughput.md.
const (
	minDelayedCommitRate   = 8_000
	fullyDelayedCommitRate = 28_000
	maxFlushDelay          = 15 * time.Millisecond
	// flushDelayTolerance lets the rooms that are almost due share a timer.
	flushDelayTolerance = 2 * time.Millisecond
)

// flushDelayer makes a room's output wait for more that can share its writes.
//
// A write costs the same for one frame as for several, and writes are most of a busy
// gateway's work. The load is counted in commits and not in writes, so that one large
// room, whose rounds already batch, does not delay the others.
type flushDelayer struct {
	worker      *worker
	rooms       deque.Deque[delayedRoom]
	timer       env.Timer // runs while rooms is not empty
	delay       time.Duration
	commitCount int // received since updateDelay
}

type delayedRoom struct {
	fanout   *fanout
	deadline env.Instant
}

// updateDelay must be called every sweepInterval.
func (d *flushDelayer) updateDelay() {
	rate := min(max(d.commitCount*int(time.Second/sweepInterval), minDelayedCommitRate), fullyDelayedCommitRate)
	d.delay = maxFlushDelay * time.Duration(rate-minDelayedCommitRate) / (fullyDelayedCommitRate - minDelayedCommitRate)
	d.commitCount = 0
}

// addRoom puts f in the worker's flush queue after the delay.
func (d *flushDelayer) addRoom(f *fanout) {
	if d.delay <= flushDelayTolerance {
		d.worker.scheduleFlush(f)
		return
	}
	if d.rooms.PushBack(delayedRoom{f, d.worker.loop.Now().Add(d.delay)}); d.rooms.Len() == 1 {
		d.timer.Reset(d.delay)
	}
}

func (d *flushDelayer) releaseDueRooms() {
	for now := d.worker.loop.Now(); d.rooms.Len() > 0; {
		if remaining := d.rooms.Front().deadline.Sub(now); remaining > flushDelayTolerance {
			d.timer.Reset(remaining)
			return
		}
		d.worker.scheduleFlush(d.rooms.PopFront().fanout)
	}
}
