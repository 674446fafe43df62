package cpusupply

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestScarcityNeedsBusyCPUsOrAnExhaustedQuota(t *testing.T) {
	const ms = time.Millisecond
	previous := Counters{Time: time.Unix(100, 0), CPUCount: 4}
	for name, test := range map[string]struct {
		current  Counters
		expected float64
	}{
		"half busy":                     {Counters{IdleTime: 2000 * ms}, 0},
		"three quarters busy":           {Counters{IdleTime: 1000 * ms}, 0.5},
		"busy":                          {Counters{IdleTime: 200 * ms}, 1},
		"half busy beside 40% of steal": {Counters{IdleTime: 1200 * ms, StealTime: 1600 * ms}, 0},
		"busy beside 40% of steal":      {Counters{IdleTime: 100 * ms, StealTime: 1600 * ms}, 1},
		"within the quota":              {Counters{IdleTime: 3000 * ms, QuotaPeriodCount: 10}, 0},
		"throttled on idle CPUs":        {Counters{IdleTime: 3000 * ms, QuotaPeriodCount: 10, ThrottledCount: 9}, 0.9},
	} {
		test.current.Time, test.current.CPUCount = previous.Time.Add(time.Second), previous.CPUCount
		assert.InDelta(t, test.expected, ComputeScarcity(previous, test.current), 0.001, name)
	}
	assert.Zero(t, ComputeScarcity(Counters{}, previous), "at the first reading")
	assert.Zero(t, ComputeScarcity(Counters{}, Counters{}), "without counters")
}
