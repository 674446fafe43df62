package sandbox_test

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// removeFreeMemory configures a host on which no child process fits.
func removeFreeMemory(config *sandbox.Config) {
	useLargeMain(config)
	config.MainMemoryBytes = largeMainSize
	config.GetMemoryLimit = func() int { return 0 }
}

// fitProcesses configures a host with a slow main function and memory for processCount child processes.
func fitProcesses(t *testing.T, processCount int) func(*sandbox.Config) {
	mainBytes := measureLargeMain(t)
	return func(config *sandbox.Config) {
		useLargeMain(config)
		config.HasSlowStart, config.MaxProcesses, config.MainMemoryBytes = true, 8, mainBytes
		config.GetMemoryLimit = func() int { return mainBytes*processCount + mainBytes*3/4 }
	}
}

// startBusyRooms runs turns without a pause in each room, until the test ends.
func (f *fixture) startBusyRooms(ids ...protocol.RoomID) (turnCounts []atomic.Int32) {
	turnCounts = make([]atomic.Int32, len(ids))
	var rooms []testRoom
	for _, id := range ids {
		rooms = append(rooms, f.openRoom(id))
	}
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	for index, room := range rooms {
		group.Go(func() {
			for f.t.Context().Err() == nil {
				assert.Empty(f.t, room.sendFrame("sleep").Failure)
				turnCounts[index].Add(1)
			}
		})
	}
	return turnCounts
}

func TestReleaseEndsTheWaitForMemory(t *testing.T) {
	f := newCustomFixture(t, removeFreeMemory)
	room := f.openRoom("test/room")
	f.setSuspects("test/room")
	time.AfterFunc(time.Second, func() { f.setSuspects() })
	defer time.AfterFunc(20*time.Second, room.Room.Close).Stop()
	require.Equal(t, os.Getpid(), room.getPID())
}

func TestWaitForMemoryIsBoundedAndStartsFewProcesses(t *testing.T) {
	t.Parallel()
	var startCount atomic.Int32
	f := newCustomFixture(t, func(config *sandbox.Config) {
		removeFreeMemory(config)
		newCommand := config.NewCommand
		config.MemoryWaitTimeout = 5 * time.Second
		config.NewCommand = func() *exec.Cmd {
			startCount.Add(1)
			return newCommand()
		}
	})
	room := f.openRoom("test/room")
	f.setSuspects("test/room")
	defer time.AfterFunc(20*time.Second, room.Room.Close).Stop()
	require.Contains(t, room.sendFrame("append").Failure, "lacks memory")
	require.LessOrEqual(t, startCount.Load(), int32(3))
	require.Empty(t, f.listFaults())
}

func TestHostFreesMemoryForAWaitingRoom(t *testing.T) {
	var reservedBytes atomic.Int64
	f := newCustomFixture(t, func(config *sandbox.Config) {
		removeFreeMemory(config)
		config.ReserveMemory = func(bytes int) { reservedBytes.Store(int64(bytes)) }
		config.GetMemoryLimit = func() int { return 16 * int(reservedBytes.Load()) }
	})
	room := f.openRoom("test/room")
	f.setSuspects("test/room")
	defer time.AfterFunc(20*time.Second, room.Room.Close).Stop()
	require.NotEqual(t, os.Getpid(), room.getPID())
	room.Room.Close()
	require.Eventually(t, func() bool { return reservedBytes.Load() == 0 }, 20*time.Second, 10*time.Millisecond)
}

func TestCrashingTaskIsConfirmedIfTwoProcessesFit(t *testing.T) {
	for _, busyIDs := range [][]protocol.RoomID{nil, {"test/a", "test/b"}} {
		t.Run(fmt.Sprint(len(busyIDs), " busy rooms"), func(t *testing.T) {
			f := newCustomFixture(t, fitProcesses(t, 2), append(busyIDs, "test/faulty")...)
			f.startBusyRooms(busyIDs...)
			faulty := f.openRoom("test/faulty")
			for attempt := 0; attempt < 8 && len(f.listFaults()) == 0; attempt++ {
				faulty.finishTask(faulty.sendFrame("task-exit").Tasks[0])
			}
			require.Equal(t, []string{"test/faulty: exit status 3"}, f.listFaults())
		})
	}
}

func TestBusyRoomDoesNotKeepTheOnlyProcess(t *testing.T) {
	busyIDs := []protocol.RoomID{"test/a", "test/b", "test/c"}
	f := newCustomFixture(t, fitProcesses(t, 1), append(busyIDs, "test/faulty")...)
	faulty := f.openRoom("test/faulty")
	turnCounts := f.startBusyRooms(busyIDs...)
	defer time.AfterFunc(time.Minute, faulty.Room.Close).Stop()
	require.Equal(t, protocol.CloseHandlerFailed, faulty.RunTurn(newFrameEvent(2, "exit")).Outputs[0].Code)
	for index := range turnCounts {
		initialCount := turnCounts[index].Load()
		require.Eventually(t, func() bool { return turnCounts[index].Load() > initialCount+1 }, time.Minute, time.Millisecond)
	}
	require.Equal(t, []string{"test/faulty: exit status 3"}, f.listFaults())
}
