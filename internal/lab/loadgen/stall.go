package loadgen

import (
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	stallProbeInterval = 100 * time.Millisecond
	minStall           = 20 * time.Millisecond
)

// stallMeter measures how long a loop was overloaded or suspended, by the lateness
// of a timer. The loop read no socket promptly in that time, so the checker must
// not attribute it to the cluster. Latencies are not corrected.
type stallMeter struct {
	timer env.Timer
	// mutex guards writes to the fields below, and reads from other loops.
	mutex                sync.Mutex
	total, nextProbeTime time.Duration
}

func (m *stallMeter) startProbing(loop env.Loop, getTime func() time.Duration) {
	m.nextProbeTime = getTime() + stallProbeInterval
	m.timer = env.Repeat(loop, stallProbeInterval, func() {
		now := getTime()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.total, m.nextProbeTime = m.getTotal(now), now+stallProbeInterval
	})
}

// getTotalFromAnyLoop is getTotal for a caller on another loop.
func (m *stallMeter) getTotalFromAnyLoop(now time.Duration) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getTotal(now)
}

// getTotal returns the sum of the stalls up to now, the current one included.
func (m *stallMeter) getTotal(now time.Duration) time.Duration {
	if lateness := now - m.nextProbeTime; lateness > minStall {
		return m.total + lateness
	}
	return m.total
}
