package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
)

func TestTurnIsChargedOnlyForComputingOrBlocking(t *testing.T) {
	const interval, intervalCount = 100 * time.Millisecond, 10
	for name, test := range map[string]struct {
		sample         app.CPUSample // CPUTime is per interval
		loopLoad       float64
		expectedCharge time.Duration
	}{
		"own core":              {sample: app.CPUSample{CPUTime: interval, RunnableCount: 1}, expectedCharge: interval},
		"blocked":               {expectedCharge: interval},
		"starved":               {sample: app.CPUSample{CPUTime: interval / 10, RunnableCount: 1}, expectedCharge: interval / 10},
		"stopped child process": {sample: app.CPUSample{RunnableCount: 4}},
		"shares two cores":      {sample: app.CPUSample{CPUTime: 2 * interval, RunnableCount: 8}, expectedCharge: interval / 4},
		"late check":            {sample: app.CPUSample{CPUTime: 5 * interval, RunnableCount: 1}, expectedCharge: interval},
		"shares a core with the loop": {
			sample: app.CPUSample{CPUTime: interval, RunnableCount: 1, IsOwnProcess: true}, loopLoad: 1, expectedCharge: interval / 2,
		},
		"child process beside a busy loop": {sample: app.CPUSample{CPUTime: interval, RunnableCount: 1}, loopLoad: 1, expectedCharge: interval},
	} {
		var clock turnClock
		sample := test.sample
		sample.CPUTime = time.Hour // before the turn
		clock.addInterval(interval, sample, test.loopLoad)
		require.LessOrEqual(t, clock.chargedTime, test.expectedCharge, name)
		clock.chargedTime = 0
		for range intervalCount {
			sample.CPUTime += test.sample.CPUTime
			clock.addInterval(interval, sample, test.loopLoad)
		}
		require.Equal(t, intervalCount*test.expectedCharge, clock.chargedTime, name)
	}
}
