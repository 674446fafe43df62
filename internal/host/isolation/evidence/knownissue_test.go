package evidence

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

func TestTaskLoopThatOftenBlocksIsCanceled(t *testing.T) {
	if knownissue.ExpectFailure(t, "the task is still running") {
		return
	}
	var faults []app.Fault
	watch, computing := newTestWatch(&faults)
	room, isCanceled := &recordedRoom{id: "a/room"}, false
	watch.tasks.byLabel["1"] = &runningTask{room: room, cancel: func() { isCanceled = true }}
	blocked := computing
	blocked.groups = append(slices.Clone(computing.groups), goroutineGroup{count: 1, room: room.id, task: "1", state: stateParked})
	computing.groups = append(computing.groups, goroutineGroup{count: 1, room: room.id, task: "1"})
	for range 360 { // The task computes for nine tenths of an hour.
		watch.addSamples(computing, 9)
		watch.addSample(blocked)
	}
	require.True(t, isCanceled, "the task is still running")
}

// Only a restart of the host ends such a goroutine. See journal/bugs/loop-on-a-handlers-goroutine.md.
func TestGoroutineThatLoopsForAnHourRestartsItsHost(t *testing.T) {
	if knownissue.ExpectFailure(t, "the goroutine is still running") {
		return
	}
	var faults []app.Fault
	watch, sample := newTestWatch(&faults)
	sample.groups = append(sample.groups, goroutineGroup{count: 1, room: "a/loop"})
	watch.addSamples(sample, 3600)
	require.NotEmpty(t, faults)
	require.True(t, faults[len(faults)-1].NeedsRestart, "the goroutine is still running")
}
