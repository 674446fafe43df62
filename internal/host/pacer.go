package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// The bounds of the number of concurrent moves under PacingAdaptive.
	minMoveWindow = 4
	maxMoveWindow = 512
	// Under PacingAdaptive, a drain is spread over plannedDrainDuration, down to 1/maxSlowdown
	// of the rate limit. Finishing sooner would only take capacity from edits.
	plannedDrainDuration = 2500 * time.Millisecond
	maxSlowdown          = 4
	// maxDrainDuration bounds how far elevated latency slows a drain, which may not be its cause.
	maxDrainDuration = 8 * time.Second
	// maxBurstDuration is how much unused rate the pacer accumulates.
	maxBurstDuration = 2 * batchInterval
	// batchInterval is how long the pacer waits once it has reached its rate. Moves that
	// start together share their writes to links, and one sync.
	batchInterval = 4 * time.Millisecond
)

// pacer decides when the next move may start. Under PacingAdaptive it limits the
// concurrent moves to a window, like TCP: a slower store or target lowers the rate
// by itself, and latency above the baseline also shrinks the window.
type pacer struct {
	policy     Pacing
	interval   time.Duration // the least between starts
	window     float64
	nextTime   env.Instant
	plannedEnd env.Instant // of the drain, or zero
	// A drain ends by drainDeadline if it starts a move every slowestInterval.
	drainDeadline   env.Instant
	slowestInterval time.Duration
}

func newPacer(config *Config) pacer {
	return pacer{policy: config.MovePacing, interval: time.Second / time.Duration(config.MoveRate), window: minMoveWindow}
}

func (p *pacer) startDrain(now env.Instant, roomCount int) {
	p.plannedEnd = now.Add(plannedDrainDuration)
	p.drainDeadline, p.slowestInterval = now.Add(maxDrainDuration), maxDrainDuration/time.Duration(max(roomCount, 1))
}

func (p *pacer) stopDrain() { p.plannedEnd, p.drainDeadline = 0, 0 }

// isWindowFull uses the largest window while a drain with queuedCount rooms left is behind its deadline.
func (p *pacer) isWindowFull(now env.Instant, moveCount, queuedCount int) bool {
	window := int(p.window)
	if p.drainDeadline != 0 && now.Add(time.Duration(queuedCount)*p.slowestInterval) > p.drainDeadline {
		window = maxMoveWindow
	}
	return p.policy == PacingAdaptive && moveCount >= window
}

// getDelay returns how long the rate limit delays the next start.
func (p *pacer) getDelay(now env.Instant) time.Duration {
	if p.policy == PacingUnthrottled || p.nextTime <= now {
		return 0
	}
	return max(batchInterval, p.nextTime.Sub(now))
}

func (p *pacer) recordStart(now env.Instant, queuedCount int) {
	interval := p.interval
	if p.policy == PacingAdaptive {
		interval = min(max(p.plannedEnd.Sub(now)/time.Duration(queuedCount+1), interval), maxSlowdown*interval)
	}
	p.nextTime = max(p.nextTime, now.Add(-maxBurstDuration)).Add(interval)
}

// recordCompletion adjusts the window. Over one window of moves, it shrinks by about
// a quarter under congestion, and otherwise grows by half if it was in use.
func (p *pacer) recordCompletion(moveCount int, isCongested bool) {
	if isCongested {
		p.window = max(minMoveWindow, p.window-0.25)
	} else if float64(2*moveCount) >= p.window {
		p.window = min(maxMoveWindow, p.window+0.5)
	}
}
