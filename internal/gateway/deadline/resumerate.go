package deadline

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// resumeSampleInterval is half of the longest time over which a [resumeMeter] averages.
const resumeSampleInterval = 250 * time.Millisecond

// resumeMeter measures how fast the number of a loop's waiting sockets falls because their rooms get an owner.
// Its invariant is that the rate is zero once that number has not fallen for two sample intervals.
//
// It measures the net decrease. Suppose that 5,000 sockets wait for a shard without a quorum, while a deploy
// starts and ends 2,000 other handoffs per second. The rate is then zero, because the deploy helps none of the 5,000.
type resumeMeter struct {
	// The rate is measured from older.
	older, newer waitingSample
}

type waitingSample struct {
	socketCount int
	time        env.Instant
}

// measureRate takes the number of waiting sockets, and returns its recent decrease per second.
func (m *resumeMeter) measureRate(socketCount int, now env.Instant) float64 {
	sample := waitingSample{socketCount, now}
	if now.Sub(m.newer.time) >= resumeSampleInterval {
		m.older, m.newer = m.newer, sample
	}
	if socketCount >= m.older.socketCount {
		m.older, m.newer = sample, sample
	}
	if duration := now.Sub(m.older.time); duration >= resumeSampleInterval/2 {
		return float64(m.older.socketCount-socketCount) / duration.Seconds()
	}
	return 0
}

// excludeClosedSockets keeps the close of socketCount waiting sockets out of the rate.
func (m *resumeMeter) excludeClosedSockets(socketCount int) {
	m.older.socketCount -= socketCount
	m.newer.socketCount -= socketCount
}
