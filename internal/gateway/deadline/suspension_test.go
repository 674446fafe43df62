package deadline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

func TestRunTimeOmitsOnlyRecentSuspensions(t *testing.T) {
	const gap = 3 * time.Second
	start := env.Instant(time.Hour)
	detector := SuspensionDetector{LastTimerTime: start}
	now := start.Add(minSuspension - 1)
	detector.RecordTimer(now)
	assert.Equal(t, minSuspension-1, detector.MeasureRunTime(start, now), "a shorter gap is no suspension")

	start = now
	for count := range time.Duration(maxSuspensionCount) {
		now = now.Add(gap)
		assert.Equal(t, (count+1)*MaxTimerInterval, detector.MeasureRunTime(start, now), "before the timer")
		detector.RecordTimer(now)
		assert.Equal(t, (count+1)*MaxTimerInterval, detector.MeasureRunTime(start, now))
	}
	assert.Zero(t, detector.MeasureRunTime(now.Add(-time.Second), now), "a wait that began within a suspension")

	now = now.Add(gap)
	detector.RecordTimer(now)
	assert.Equal(t, gap+maxSuspensionCount*MaxTimerInterval, detector.MeasureRunTime(start, now))
}
