package evidence

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newTestWatch returns a watch with the default timeout, and a sample of four busy cores that has only the sampling goroutine.
func newTestWatch(faults *[]app.Fault) (*computeWatch, computeSample) {
	watch := &computeWatch{
		tasks: &taskRegistry{byLabel: map[string]*runningTask{}}, timeout: 30 * time.Second,
		report: func(fault app.Fault) { *faults = append(*faults, fault) },
	}
	return watch, computeSample{interval: time.Second, cpuTime: 4 * time.Second, groups: []goroutineGroup{{count: 1}}}
}

func (w *computeWatch) addSamples(sample computeSample, sampleCount int) {
	for range sampleCount {
		w.addSample(sample)
	}
}

func TestParallelTasksAreChargedOnlyTheCPUTimeThatTheyShare(t *testing.T) {
	var faults []app.Fault
	watch, sample := newTestWatch(&faults)
	room, canceledCount := &recordedRoom{id: "a/room"}, 0
	for index := range 64 {
		watch.tasks.byLabel[strconv.Itoa(index)] = &runningTask{room: room, cancel: func() { canceledCount++ }}
		sample.groups = append(sample.groups, goroutineGroup{count: 1, room: room.id, task: strconv.Itoa(index)})
	}
	watch.addSamples(sample, 8)
	require.Empty(t, faults)
	require.Zero(t, canceledCount)
	watch.addSamples(sample, 8)
	require.Equal(t, 64, canceledCount)
	require.Len(t, faults, 1)
	require.False(t, faults[0].NeedsRestart)
	watch.addSample(sample)
	require.True(t, faults[1].NeedsRestart)
}

func TestGoroutineThatLoopsBetweenTurnsIsolatesItsRoomOnce(t *testing.T) {
	var faults []app.Fault
	watch, sample := newTestWatch(&faults)
	sample.groups = append(sample.groups,
		goroutineGroup{count: 1, room: "a/loop"}, goroutineGroup{count: 1, room: "a/busy"}, goroutineGroup{count: 1, room: "a/idle", state: stateParked})
	sample.isInTurn = map[protocol.RoomID]bool{"a/busy": true}
	watch.addSamples(sample, 30)
	require.Empty(t, faults)
	watch.addSamples(sample, 100)
	require.Equal(t, []app.Fault{{Room: "a/loop", Cause: "goroutines that it started exceeded the compute timeout of 30s"}}, faults)
}
