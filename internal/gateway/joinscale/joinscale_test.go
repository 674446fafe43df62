package joinscale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
)

type fixture struct {
	Estimator
	now env.Instant
}

// runFor ends 200 permits per second. changeSample alters the sample of an idle cluster with a backlog.
func (f *fixture) runFor(duration time.Duration, changeSample func(index int, sample *Sample)) (scale float64) {
	const interval = 5 * time.Millisecond
	for index := range int(duration / interval) {
		f.now = f.now.Add(interval)
		sample := Sample{Duration: time.Duration(20+index*37%120) * time.Millisecond, LinkDelay: 10 * time.Millisecond, HasBacklog: true}
		changeSample(index, &sample)
		f.AddSample(sample, f.now)
	}
	return f.GetScale(f.now)
}

func keepSample(int, *Sample) {}

func TestEachSignOfAQueueReturnsTheScaleToOne(t *testing.T) {
	for name, changeSample := range map[string]func(int, *Sample){
		"links queue":       func(_ int, s *Sample) { s.LinkDelay = 40 * time.Millisecond },
		"some links queue":  func(index int, s *Sample) { s.LinkDelay += time.Duration(index%5/4) * time.Second },
		"joins take longer": func(_ int, s *Sample) { s.Duration += 100 * time.Millisecond },
		"gateway is busy":   func(_ int, s *Sample) { s.IsGatewayBusy = true },
		"no join waits":     func(_ int, s *Sample) { s.HasBacklog = false },
	} {
		f := new(fixture)
		require.EqualValues(t, MaxScale, f.runFor(3*time.Second, keepSample), name)
		assert.EqualValues(t, 1, f.runFor(1500*time.Millisecond, changeSample), name)
	}
}

func TestOneSlowHostDoesNotLimitTheScale(t *testing.T) {
	scale := new(fixture).runFor(3*time.Second, func(index int, s *Sample) {
		if index%30 == 0 {
			s.Duration, s.LinkDelay = time.Second, time.Second
		}
	})
	assert.EqualValues(t, MaxScale, scale)
}

func TestJoinsThatAreSlowFromTheStartGetNoFurtherPermits(t *testing.T) {
	assert.EqualValues(t, 1, new(fixture).runFor(3*time.Second, func(_ int, s *Sample) { s.Duration += maxDuration }))
}

func TestNextBacklogStartsAtTheMinimumWithItsOwnBase(t *testing.T) {
	f := new(fixture)
	f.runFor(3*time.Second, func(_ int, s *Sample) { s.Duration /= 10 })
	f.now = f.now.Add(time.Minute)
	assert.EqualValues(t, 1, f.GetScale(f.now))
	assert.Less(t, f.runFor(300*time.Millisecond, keepSample), 2.0)
	assert.EqualValues(t, MaxScale, f.runFor(3*time.Second, keepSample))
}
