package cpusupply

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestShortageNeedsStealTimeOnCPUsThatAreInDemand(t *testing.T) {
	const ms = time.Millisecond
	previous := Counters{Time: time.Unix(100, 0), CPUCount: 4}
	for name, test := range map[string]struct {
		current  Counters
		expected float64
	}{
		"saturated without steal":    {Counters{}, 0},
		"ordinary steal":             {Counters{IdleTime: 1650 * ms, StealTime: 270 * ms}, 0},
		"42% of the demand stolen":   {Counters{IdleTime: 1000 * ms, StealTime: 1260 * ms}, 0.5},
		"starved":                    {Counters{StealTime: 2800 * ms}, 1},
		"starved after saving work":  {Counters{IdleTime: 1500 * ms, StealTime: 1500 * ms}, 1},
		"mostly stolen, mostly idle": {Counters{IdleTime: 3000 * ms, StealTime: 700 * ms}, 0},
	} {
		test.current.Time, test.current.CPUCount = previous.Time.Add(time.Second), previous.CPUCount
		assert.InDelta(t, test.expected, ComputeShortage(previous, test.current), 0.001, name)
	}
	assert.Zero(t, ComputeShortage(Counters{}, previous), "at the first reading")
	assert.Zero(t, ComputeShortage(Counters{}, Counters{}), "without counters")
}
