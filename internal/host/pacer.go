package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// The bounds of the number of concurrent moves under PacingAdaptive. The minimum
	// lets a drain finish even if it is not the cause of the elevated latency.
	minMoveWindow = 4
	maxMoveWindow = 512
	// maxBurstDuration is how much unused rate the pacer accumulates.
	maxBurstDuration = 4 * time.Millisecond
)

// pacer decides when the next move may start. Under PacingAdaptive it limits the
// concurrent moves to a window, like TCP: a slower store or target lowers the rate
// by itself, and latency above the baseline also shrinks the window.
type pacer struct {
	policy   Pacing
	interval time.Duration // between starts
	window   float64
	nextTime env.Instant
}

func newPacer(config *Config) pacer {
	return pacer{policy: config.MovePacing, interval: time.Second / time.Duration(config.MoveRate), window: minMoveWindow}
}

func (p *pacer) isWindowFull(moveCount int) bool {
	return p.policy == PacingAdaptive && moveCount >= int(p.window)
}

// getDelay returns how long the rate limit delays the next start.
func (p *pacer) getDelay(now env.Instant) time.Duration {
	if p.policy == PacingUnthrottled {
		return 0
	}
	return max(0, p.nextTime.Sub(now))
}

func (p *pacer) recordStart(now env.Instant) {
	p.nextTime = max(p.nextTime, now.Add(-maxBurstDuration)).Add(p.interval)
}

// recordCompletion adjusts the window. Over one window of moves, it shrinks by about
// a quarter under congestion, and otherwise grows by an eighth if it was in use.
func (p *pacer) recordCompletion(moveCount int, isCongested bool) {
	if isCongested {
		p.window = max(minMoveWindow, p.window-0.25)
	} else if float64(2*moveCount) >= p.window {
		p.window = min(maxMoveWindow, p.window+0.125)
	}
}
