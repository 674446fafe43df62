package sandbox_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// These hosts have memory for one child process. See journal/bugs/busy-room-keeps-the-only-isolated-process.md.

func TestFaultyEventOfASuspectRunsAtMostTwiceIfOneProcessFits(t *testing.T) {
	const failure = "runs of the faulty event"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	f := newCustomFixture(t, fitProcesses(t, 1), "test/healthy", "test/faulty")
	f.openRoom("test/healthy")
	runDirectory := t.TempDir()
	require.Equal(t, protocol.CloseHandlerFailed, f.openRoom("test/faulty").RunTurn(newFrameEvent(2, "record-exit "+runDirectory)).Outputs[0].Code)
	require.LessOrEqual(t, len(must(os.ReadDir(runDirectory))), 2, failure)
}

func TestCrashingTaskIsConfirmedIfOneProcessFits(t *testing.T) {
	const failure = "the task's room is not confirmed"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	f := newCustomFixture(t, fitProcesses(t, 1), "test/faulty")
	faulty := f.openRoom("test/faulty")
	for attempt := 0; attempt < 4 && len(f.listFaults()) == 0; attempt++ {
		faulty.finishTask(faulty.sendFrame("task-exit").Tasks[0])
	}
	require.NotEmpty(t, f.listFaults(), failure)
}

func TestPanickingTimerIsConfirmedIfOneProcessFits(t *testing.T) {
	const failure = "the timer's room is not confirmed"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	f := newCustomFixture(t, fitProcesses(t, 1), "test/faulty")
	faulty := f.openRoom("test/faulty")
	for attempt := 0; attempt < 4 && len(f.listFaults()) == 0; attempt++ {
		pid := faulty.getPID()
		faulty.sendFrame("timer")
		require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, time.Millisecond)
	}
	require.NotEmpty(t, f.listFaults(), failure)
}
