package reactor

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/cpusupply"
)

// shortageReadingCount readings span about a second, so a single pause of the machine is not a full shortage.
const shortageReadingCount = 6

// shortageMeter has the latest readings of the CPU supply, newest first.
type shortageMeter struct {
	readings        [shortageReadingCount]cpusupply.Counters
	nextReadingTime env.Instant
	isReading       bool
}

// GetCPUShortage implements [env.Loop]. It starts the readings itself, so a loop that never asks makes none.
func (l *Loop) GetCPUShortage() float64 {
	m := &l.shortage
	if now := l.Now(); now >= m.nextReadingTime && !m.isReading {
		m.isReading, m.nextReadingTime = true, now.Add(supplyInterval)
		var reading cpusupply.Counters
		l.Go(func() { reading = cpusupply.ReadCounters() }, func() {
			copy(m.readings[1:], m.readings[:])
			m.readings[0], m.isReading = reading, false
		})
	}
	return cpusupply.ComputeShortage(m.readings[shortageReadingCount-1], m.readings[0])
}
