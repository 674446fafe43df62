package evidence

import (
	"iter"
	"slices"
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
