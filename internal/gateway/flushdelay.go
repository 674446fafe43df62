package gateway

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

// The flush delay rises linearly from zero at minDelayedFlushRate to maxFlushDelay at
// fullyDelayedFlushRate, in rooms per second. See journal/throughput.md.
const (
	minDelayedFlushRate   = 5_000
	fullyDelayedFlushRate = 20_000
	maxFlushDelay         = 10 * time.Millisecond
	// flushDelayTolerance lets the rooms that are almost due share a timer.
	flushDelayTolerance = time.Millisecond
)

// flushDelayer makes a room's output wait for more that can share its writes.
//
// A write costs the same for one frame as for several, and writes are most of a busy
// gateway's work. The load is counted in rooms and not in sockets, so that one large
// room, whose rounds already batch, does not delay the others.
type flushDelayer struct {
	worker    *worker
	rooms     deque.Deque[delayedRoom]
	timer     env.Timer // runs while rooms is not empty
	delay     time.Duration
	roomCount int // added since updateDelay
}

type delayedRoom struct {
	fanout   *fanout
	deadline env.Instant
}

// updateDelay must be called every sweepInterval.
func (d *flushDelayer) updateDelay() {
	rate := min(max(d.roomCount*int(time.Second/sweepInterval), minDelayedFlushRate), fullyDelayedFlushRate)
	d.delay = maxFlushDelay * time.Duration(rate-minDelayedFlushRate) / (fullyDelayedFlushRate - minDelayedFlushRate)
	d.roomCount = 0
}

// addRoom puts f in the worker's flush queue after the delay.
func (d *flushDelayer) addRoom(f *fanout) {
	if d.roomCount++; d.delay <= flushDelayTolerance {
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
