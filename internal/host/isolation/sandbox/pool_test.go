package sandbox_test

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestConfirmedRoomsBeyondTheProcessLimitShareOneProcess(t *testing.T) {
	const maxProcesses = 2
	f := newFixture(t, maxProcesses)
	isConfirmed := map[protocol.RoomID]bool{"test/a": true, "test/b": true, "test/c": true, "test/d": true}
	f.SetIsolatedRooms(isConfirmed)
	var rooms []testRoom
	for id := range isConfirmed {
		rooms = append(rooms, f.openRoom(id))
	}
	pids := map[int]bool{}
	for range 5 {
		for _, room := range rooms {
			pids[room.getPID()] = true
		}
	}
	require.Len(t, pids, maxProcesses+1)
}

func TestConfirmedRoomTakesTheProcessOfASuspect(t *testing.T) {
	f := newFixture(t, 1)
	f.SetIsolatedRooms(map[protocol.RoomID]bool{"test/first": false, "test/second": false, "test/faulty": true})
	first, second, faulty := f.openRoom("test/first"), f.openRoom("test/second"), f.openRoom("test/faulty")
	require.Equal(t, second.getPID(), first.getPID())
	require.NotEqual(t, second.getPID(), faulty.getPID())
}

func TestRoomLeavesTheSharedProcessAfterATimeout(t *testing.T) {
	f := newFixture(t, 1)
	f.SetIsolatedRooms(map[protocol.RoomID]bool{"test/first": true, "test/second": true, "test/hung": true})
	f.openRoom("test/first")
	second, hung := f.openRoom("test/second"), f.openRoom("test/hung")
	require.Equal(t, second.getPID(), hung.getPID())
	timedOut := newFrameEvent(2, "hang")
	timedOut.Failure = errSentinel
	hung.ReloadRoom()
	hung.RunTurn(timedOut)
	require.NotEqual(t, second.getPID(), hung.getPID())
}

func TestOneKillOfANewProcessFailsNoEvent(t *testing.T) {
	room := newFixture(t, 1, "test/room").openRoom("test/room")
	room.ReloadRoom()
	require.Equal(t, "survived", room.requestText("kill-once "+filepath.Join(t.TempDir(), "killed")))
}

func TestRunningSuspectDoesNotEndTheProcessOfRecentSuspects(t *testing.T) {
	f := newCustomFixture(t, func(config *sandbox.Config) { config.HasSlowStart = true }, "test/healthy", "test/faulty")
	f.SetRecentSuspects(map[protocol.RoomID]bool{"test/healthy": true})
	healthy, faulty := f.openRoom("test/healthy"), f.openRoom("test/faulty")
	pid := healthy.getPID()
	require.Equal(t, protocol.CloseHandlerFailed, faulty.RunTurn(newFrameEvent(2, "exit")).Outputs[0].Code)
	require.Equal(t, pid, healthy.getPID())
}

func TestRecentSuspectsUseTheIdleSharedProcessAfterTheirsEnds(t *testing.T) {
	rooms := []protocol.RoomID{"test/healthy", "test/a", "test/b", "test/c", "test/d", "test/faulty"}
	f := newCustomFixture(t, func(config *sandbox.Config) { config.HasSlowStart = true }, append(rooms, "test/running")...)
	isRecentSuspect := map[protocol.RoomID]bool{}
	for _, id := range rooms {
		isRecentSuspect[id] = true
	}
	f.SetRecentSuspects(isRecentSuspect)
	running, healthy := f.openRoom("test/running"), f.openRoom(rooms[0])
	startedPIDs := []int{running.getPID(), healthy.getPID()}
	running.Room.Close()
	var faulty testRoom
	for _, id := range rooms[1:] { // The healthy room is then not among the last to run in its process.
		faulty = f.openRoom(id)
	}
	faulty.sendFrame("timer")
	require.Eventually(t, func() bool { return syscall.Kill(startedPIDs[1], 0) != nil }, time.Minute, time.Millisecond)
	require.Contains(t, startedPIDs, healthy.getPID(), "the healthy room waited for a new process")
}

func TestHealthyRoomThatRanLastWaitsForNoProcessAfterATimersPanic(t *testing.T) {
	if knownissue.ExpectFailure(t, "the healthy room waited for a new process") {
		return
	}
	f := newCustomFixture(t, func(config *sandbox.Config) { config.HasSlowStart = true }, "test/healthy", "test/faulty", "test/running")
	f.SetRecentSuspects(map[protocol.RoomID]bool{"test/healthy": true, "test/faulty": true})
	running, healthy := f.openRoom("test/running"), f.openRoom("test/healthy")
	startedPIDs := []int{running.getPID(), healthy.getPID()}
	running.Room.Close()
	f.openRoom("test/faulty").sendFrame("timer")
	require.Eventually(t, func() bool { return syscall.Kill(startedPIDs[1], 0) != nil }, time.Minute, time.Millisecond)
	require.Contains(t, startedPIDs, healthy.getPID(), "the healthy room waited for a new process")
}

func TestSharedProcessesHaveFinishedMainWhenTheHostCanJoin(t *testing.T) {
	if knownissue.ExpectFailure(t, "a suspect would wait for main") {
		return
	}
	markerPath := filepath.Join(t.TempDir(), "main-finished")
	newCustomFixture(t, func(config *sandbox.Config) {
		arguments := config.NewCommand().Args
		config.HasSlowStart = true
		config.NewCommand = func() *exec.Cmd {
			return exec.Command("sh", append([]string{"-c", `sleep 3; touch "$0"; exec "$@"`, markerPath}, arguments...)...)
		}
	})
	require.FileExists(t, markerPath, "a suspect would wait for main")
}
