package reactor

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// The period of a loop rises linearly from zero at minPacedUtilization to maxPeriod
// at fullyPacedUtilization. See journal/throughput.md.
const (
	minPacedUtilization   = 0.25
	fullyPacedUtilization = 0.60
	maxPeriod             = 2000 * time.Microsecond
	utilizationWindow     = 50 * time.Millisecond
	// minPause is the kernel's default timer slack, below which a sleep is imprecise.
	minPause = 50 * time.Microsecond
)

// pacer sets the period of a loop: the least time between the starts of two iterations.
//
// A loop that wakes for every message pays for a context switch, cold caches and a
// write per link each time, and makes its peers do the same. Under load it therefore
// lets events accumulate. A lightly loaded loop never pauses.
type pacer struct {
	windowStart, iterationStart env.Instant
	busyTime, period            time.Duration
}

func (p *pacer) startIteration(now env.Instant) { p.iterationStart = now }

// finishIteration returns the remainder of the period, or zero if the loop should not pause.
func (p *pacer) finishIteration(now env.Instant) time.Duration {
	duration := now.Sub(p.iterationStart)
	p.busyTime += duration
	if elapsed := now.Sub(p.windowStart); elapsed >= utilizationWindow {
		utilization := float64(p.busyTime) / float64(elapsed)
		share := (utilization - minPacedUtilization) / (fullyPacedUtilization - minPacedUtilization)
		target := time.Duration(min(max(share, 0), 1) * float64(maxPeriod))
		// A longer period lowers the utilization, so a full step would oscillate.
		p.period += (target - p.period) / 4
		p.windowStart, p.busyTime = now, 0
	}
	if pause := p.period - duration; pause >= minPause {
		return pause
	}
	return 0
}
