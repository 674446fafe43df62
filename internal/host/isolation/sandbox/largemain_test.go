package sandbox_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func useLargeMain(config *sandbox.Config) {
	newCommand := config.NewCommand
	config.NewCommand = func() *exec.Cmd {
		command := newCommand()
		command.Env = append(command.Environ(), largeMainVariable+"=1")
		return command
	}
}

// measureLargeMain returns the memory of a child process, which the race detector can multiply.
func measureLargeMain(t *testing.T) int {
	room := newCustomFixture(t, func(config *sandbox.Config) {
		useLargeMain(config)
		config.GetMemoryLimit = func() int { return 4 * memoryLimit }
	}, "test/room").openRoom("test/room")
	defer room.Room.Close()
	return evidence.MeasureMemory(room.getPID())
}

func TestExitConfirmsNoHealthySuspectIfOnlyOneProcessFits(t *testing.T) {
	mainBytes := measureLargeMain(t)
	for _, hasSlowStart := range []bool{false, true} {
		t.Run(fmt.Sprint("HasSlowStart=", hasSlowStart), func(t *testing.T) {
			healthyIDs := []protocol.RoomID{"test/a", "test/b", "test/c"}
			f := newCustomFixture(t, func(config *sandbox.Config) {
				useLargeMain(config)
				config.HasSlowStart, config.MaxProcesses = hasSlowStart, 8
				config.GetMemoryLimit = func() int { return mainBytes * 7 / 4 }
				config.MaxConfirmedMemoryBytes = mainBytes * 3 / 4
			}, append(healthyIDs, "test/faulty")...)
			var healthy []testRoom
			for _, id := range healthyIDs {
				healthy = append(healthy, f.openRoom(id))
			}
			faulty := f.openRoom("test/faulty")
			for round := range 3 {
				var group sync.WaitGroup
				for _, room := range healthy {
					group.Go(func() { assert.Equal(t, strings.Repeat("x", round+1), room.requestText("append")) })
				}
				if round == 0 {
					assert.Equal(t, protocol.CloseHandlerFailed, faulty.RunTurn(newFrameEvent(2, "exit")).Outputs[0].Code)
				}
				group.Wait()
			}
			require.Equal(t, []string{"test/faulty: exit status 3"}, f.listFaults())
			require.Equal(t, "x", faulty.requestText("append"))
		})
	}
}

func TestMemoryOfMainDoesNotCountAgainstAConfirmedRoom(t *testing.T) {
	f := newCustomFixture(t, func(config *sandbox.Config) {
		useLargeMain(config)
		config.GetMemoryLimit = func() int { return 4 * memoryLimit }
		config.MaxConfirmedMemoryBytes = largeMainSize / 2
	})
	f.SetIsolatedRooms(map[protocol.RoomID]bool{"test/room": true})
	room := f.openRoom("test/room")
	require.Empty(t, room.sendFrame("append").Failure)
	pid := room.getPID()
	time.Sleep(200 * time.Millisecond) // The pool measures its processes several times.
	require.Equal(t, pid, room.getPID())
	require.Empty(t, f.listFaults())
}

func TestGrowthOfTheHostConfirmsNoSuspectWithALargeMain(t *testing.T) {
	mainBytes := measureLargeMain(t)
	var freeBytes atomic.Int64
	freeBytes.Store(int64(mainBytes * 7 / 4))
	f := newCustomFixture(t, func(config *sandbox.Config) {
		useLargeMain(config)
		config.GetMemoryLimit = func() int { return int(freeBytes.Load()) }
		config.MaxConfirmedMemoryBytes = mainBytes
	}, "test/healthy")
	pid := f.openRoom("test/healthy").getPID()
	freeBytes.Store(int64(mainBytes / 2))
	require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, time.Millisecond)
	require.Empty(t, f.listFaults())
}

func TestKilledIdleSharedProcessIsRestarted(t *testing.T) {
	t.Parallel()
	commands := make(chan *exec.Cmd, 16)
	newCustomFixture(t, func(config *sandbox.Config) {
		newCommand := config.NewCommand
		config.HasSlowStart = true
		config.NewCommand = func() *exec.Cmd {
			command := newCommand()
			commands <- command
			return command
		}
	})
	require.Len(t, commands, 2)
	require.NoError(t, (<-commands).Process.Kill())
	require.Eventually(t, func() bool { return len(commands) == 2 }, 20*time.Second, 10*time.Millisecond)
}
