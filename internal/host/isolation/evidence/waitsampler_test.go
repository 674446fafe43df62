package evidence

import (
	"iter"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Go ends the process if the thread locks differ between two switches of an iterator.
func TestMeasuredTurnsCanUsePullIterators(t *testing.T) {
	next, stop := iter.Pull(slices.Values([]int{1}))
	defer stop()
	recorder := newTestRecorder(t, func(config app.RoomConfig, _ *app.Effects) {
		value, _ := next()
		require.Equal(t, 1, value)
		nextPage, stopPages := iter.Pull2(func(yield func(protocol.Page, error) bool) { yield(config.Load(protocol.KeyRange{})) })
		defer stopPages()
		_, _, found := nextPage()
		require.True(t, found)
	})
	load := func(protocol.KeyRange) (protocol.Page, error) { return protocol.Page{}, nil }
	room := recorder.NewRoom(app.RoomConfig{ID: "a/1", Load: load})
	require.NoError(t, room.RunTurn(&app.Event{MeasuresWait: true}, new(app.Effects)))
}

func TestWaitShareDistinguishesSleepingFromComputing(t *testing.T) {
	isSleeping := true
	recorder := newTestRecorder(t, func(app.RoomConfig, *app.Effects) {
		for end := time.Now().Add(20 * time.Millisecond); time.Now().Before(end); {
			if isSleeping {
				time.Sleep(time.Until(end))
			}
		}
	})
	room := recorder.NewRoom(app.RoomConfig{ID: "a/1"})
	runUntil := func(isExpected func(share float64) bool) {
		deadline := time.Now().Add(time.Minute)
		for effects := new(app.Effects); ; {
			require.NoError(t, room.RunTurn(&app.Event{MeasuresWait: true}, effects))
			if isExpected(effects.WaitShare) {
				return
			}
			require.True(t, time.Now().Before(deadline), "WaitShare is %v", effects.WaitShare)
		}
	}
	runUntil(func(share float64) bool { return share > 0.8 })
	isSleeping = false
	runUntil(func(share float64) bool { return share < 0.3 })
}

func TestProfilesStayWithinTheirBudget(t *testing.T) {
	for _, duration := range []time.Duration{10 * time.Millisecond, 2 * time.Second} {
		var sampler waitSampler
		var totalDuration time.Duration
		startTime := time.Now()
		for now := startTime; now.Sub(startTime) < time.Hour; totalDuration += duration {
			sampler.chargeProfile(now, duration)
			if now = now.Add(duration); sampler.resumeTime.After(now) {
				now = sampler.resumeTime
			}
		}
		require.InDelta(t, 0.04, totalDuration.Hours(), 0.001, "profiles of %v", duration)
	}
}

// measureSleepingRoom returns the first WaitShare above zero of a room whose turns sleep, or zero after timeout.
func measureSleepingRoom(t *testing.T, timeout time.Duration) float64 {
	recorder := newTestRecorder(t, func(app.RoomConfig, *app.Effects) { time.Sleep(100 * time.Millisecond) })
	room, effects := recorder.NewRoom(app.RoomConfig{ID: "a/1"}), new(app.Effects)
	for deadline := time.Now().Add(timeout); effects.WaitShare == 0 && time.Now().Before(deadline); {
		require.NoError(t, room.RunTurn(&app.Event{MeasuresWait: true}, effects))
	}
	return effects.WaitShare
}

func TestFirstSampleIsNotDelayedByManyGoroutines(t *testing.T) {
	var goroutines sync.WaitGroup
	done := make(chan struct{})
	defer goroutines.Wait()
	defer close(done)
	for range 50_000 {
		goroutines.Go(func() { <-done })
	}
	require.Positive(t, measureSleepingRoom(t, 5*time.Second))
}

// A room that began to sleep after a costly profile counted as computing until the next one.
func TestEstimateExpiresWhileTheBudgetPermitsNoProfile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sampler := waitSampler{turns: map[*waitEstimate]time.Time{}, isSampling: true} // No goroutine takes samples.
		var estimate waitEstimate
		runTurn := func(duration time.Duration) (isSampled bool) {
			sampler.enterTurn(&estimate)
			time.Sleep(duration)
			_, isSampled = sampler.leaveTurn(&estimate)
			return isSampled
		}
		require.False(t, runTurn(time.Millisecond))
		for range waitSampleWindow {
			estimate.addSample(false)
		}
		time.Sleep(time.Hour)
		require.True(t, runTurn(maxUnsampledTurnTime), "the time between turns must not count")
		require.False(t, runTurn(time.Millisecond))

		sampler.enterTurn(&estimate)
		time.Sleep(time.Minute)
		estimate.addSample(true)
		share, isSampled := sampler.leaveTurn(&estimate)
		require.True(t, isSampled, "the part of a turn before its sample must not count")
		require.Equal(t, 1.0, share, "the expired samples must not count")
	})
}

func TestSamplerTakesNoProfileBeforeItsResumeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newTestRecorder(t, func(app.RoomConfig, *app.Effects) { time.Sleep(100 * time.Millisecond) })
		resumeTime := time.Now().Add(time.Minute)
		recorder.waitSampler.resumeTime = resumeTime
		defer time.Sleep(time.Hour) // The sampling goroutine must end before the test does.

		room, effects := recorder.NewRoom(app.RoomConfig{ID: "a/1"}), new(app.Effects)
		for !effects.IsWaitSampled {
			require.Less(t, time.Since(resumeTime), 5*time.Second, "the sampler has not resumed")
			require.Zero(t, effects.WaitShare)
			require.NoError(t, room.RunTurn(&app.Event{MeasuresWait: true}, effects))
		}
		require.False(t, time.Now().Before(resumeTime), "the sampler has exceeded its budget")
	})
}
