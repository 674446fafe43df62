package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

func TestPacerPausesOnlyABusyLoopOnBusyCPUs(t *testing.T) {
	const interval = time.Millisecond
	var now env.Instant
	var times cpuTimes
	p := pacer{readCPUTimes: func() cpuTimes { return times }}
	measurePause := func(iterationTime time.Duration, cpuUtilization float64) (pause time.Duration) {
		for range 10 * utilizationWindow / interval {
			now = now.Add(interval)
			times.busySeconds += cpuUtilization * interval.Seconds()
			times.idleSeconds += (1 - cpuUtilization) * interval.Seconds()
			p.startIteration(now)
			pause = p.finishIteration(now.Add(iterationTime))
		}
		return pause
	}
	assert.Zero(t, measurePause(interval/2, 0.5))
	assert.InEpsilon(t, maxPeriod-interval/2, measurePause(interval/2, 1), 0.01)
	assert.Zero(t, measurePause(interval/2, 0.5), "after the load has ended")
	assert.Zero(t, measurePause(interval/100, 1))
}
