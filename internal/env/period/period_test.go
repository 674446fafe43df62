package period

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

type load struct {
	eventRate, sourceCount int
	starvation             float64
}

type testLoop struct {
	Selector
	now env.Instant
}

// runLoad returns the period after four windows of the given load.
func (l *testLoop) runLoad(input load) (period time.Duration) {
	for index := range int(float64(input.eventRate)*4*window.Seconds()) + 2 {
		l.now = l.now.Add(time.Second / time.Duration(input.eventRate))
		l.CountSource(uint64(index % input.sourceCount))
		period = l.SelectPeriod(l.now, input.starvation)
	}
	return period
}

func TestPeriodNeedsBothEventsAndSources(t *testing.T) {
	for name, test := range map[string]struct {
		load
		expected time.Duration
	}{
		"light load":                       {load{300, 200, 0}, 0},
		"light load without CPU time":      {load{300, 200, 1}, 0},
		"clients that wait for each reply": {load{20_000, 8, 1}, 0},
		"64 such clients":                  {load{8000, 64, 0}, 0},
		"64 such clients without CPU time": {load{20_000, 64, 1}, 0},
		"serial joins":                     {load{1000, 1 << 30, 0}, 0},
		"joins without CPU time":           {load{1000, 1 << 30, 1}, Max},
		"cursors at 60 Hz":                 {load{3000, 50, 0}, Ordinary},
		"many rooms that are rarely used":  {load{1000, 1500, 0}, Ordinary},
		"ordinary load":                    {load{1500, 50, 0}, Ordinary},
		"high load with CPU time to spare": {load{100_000, 2000, 0}, Ordinary},
		"partly starved":                   {load{1500, 50, 0.4}, Ordinary + step},
		"starved":                          {load{1500, 50, 1}, Max},
		"starved with large batches":       {load{50_000, 2000, 1}, Ordinary},
	} {
		assert.Equal(t, test.expected, new(testLoop).runLoad(test.load), name)
	}
}

func TestPeriodOutlastsTheFallInEventsThatItCauses(t *testing.T) {
	loop := new(testLoop)
	assert.Zero(t, loop.runLoad(load{600, 100, 0}))
	assert.Equal(t, Ordinary, loop.runLoad(load{1000, 100, 0}))
	assert.Equal(t, Ordinary, loop.runLoad(load{600, 100, 0}))
	assert.Zero(t, loop.runLoad(load{300, 100, 0}))
}

func TestPeriodIgnoresNoiseAndShrinksAfterStarvation(t *testing.T) {
	loop := new(testLoop)
	assert.Equal(t, Ordinary, loop.runLoad(load{2000, 100, 0.15}))
	assert.Equal(t, Max, loop.runLoad(load{2000, 100, 1}))
	assert.Equal(t, Max, loop.runLoad(load{2000, 100, 0.85}))
	assert.Equal(t, Ordinary, loop.runLoad(load{2000, 100, 0}))
}

func TestClientsThatWaitForRepliesEndThePeriodButAreConcurrentInput(t *testing.T) {
	loop := new(testLoop)
	assert.Equal(t, Ordinary, loop.runLoad(load{2000, 100, 0}))
	assert.Zero(t, loop.runLoad(load{8000, 64, 0}))
	assert.True(t, loop.HasConcurrentInput())
	loop.runLoad(load{8000, 8, 0})
	assert.False(t, loop.HasConcurrentInput())
}

func TestNewSourcesReplaceIdleOnesInTheSample(t *testing.T) {
	var counter sourceCounter
	counter.countEvent(1)
	assert.Equal(t, sourceCounts{active: 1}, counter.endWindow(1))
	counter.countEvent(1 + sampleSize)
	assert.Equal(t, sourceCounts{active: 1}, counter.endWindow(maxIdleCount), "a source that collides")
	for range minSteadyAge {
		counter.countEvent(1 + sampleSize)
		assert.Equal(t, sourceCounts{active: 1}, counter.endWindow(1))
	}
	counter.countEvent(1 + sampleSize)
	assert.Equal(t, sourceCounts{active: 1, steady: 1}, counter.endWindow(1))
}

func TestFirstPollAfterAnIdleTimeHasNoPeriod(t *testing.T) {
	loop := new(testLoop)
	loop.runLoad(load{2000, 100, 0})
	assert.Zero(t, loop.SelectPeriod(loop.now.Add(time.Minute), 0))
}

func TestPollsFollowTheWallClock(t *testing.T) {
	const period, phase = 4 * time.Millisecond, Phase(0.25)
	start := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	assert.Equal(t, time.Millisecond, phase.GetTimeToPoll(start, period))
	assert.Equal(t, period, phase.GetTimeToPoll(start.Add(time.Millisecond), period))
	assert.Equal(t, 2*time.Millisecond, phase.GetTimeToPoll(start.Add(-time.Hour-time.Millisecond), period))
}
