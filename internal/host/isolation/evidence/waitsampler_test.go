package evidence

import (
	"iter"
	"slices"
	"sync"
	"testing"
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
func measureSleepingRoom(t *testing.T, resumeTime time.Time, timeout time.Duration) float64 {
	recorder := newTestRecorder(t, func(app.RoomConfig, *app.Effects) { time.Sleep(100 * time.Millisecond) })
	recorder.waitSampler.resumeTime = resumeTime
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
	require.Positive(t, measureSleepingRoom(t, time.Time{}, 5*time.Second))
}
