package sandbox_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHealthySuspectsMayExceedTheMemoryOfConfirmedRooms(t *testing.T) {
	f := newCustomFixture(t, func(config *sandbox.Config) {
		config.MaxProcesses = 2
		config.MaxConfirmedMemoryBytes = 2 * retainedBlockSize
		config.GetMemoryLimit = func() int { return 4 * memoryLimit }
	})
	f.SetIsolatedRooms(map[protocol.RoomID]bool{"test/faulty": true, "test/dedicated": false, "test/shared": false})
	faulty, suspects := f.openRoom("test/faulty"), []testRoom{f.openRoom("test/dedicated"), f.openRoom("test/shared")}
	var pids []int
	for _, room := range suspects {
		pids = append(pids, room.getPID())
		for range 3 {
			room.sendFrame("retain")
		}
	}
	for range 2 {
		faulty.sendFrame("retain")
	}
	hasFaultyRoom := func() bool { _, exists := f.causeByRoom.Load(protocol.RoomID("test/faulty")); return exists }
	require.Eventually(t, hasFaultyRoom, 10*time.Second, 10*time.Millisecond)
	require.Equal(t, pids, []int{suspects[0].getPID(), suspects[1].getPID()})
	for _, fault := range f.listFaults() {
		require.Contains(t, fault, "test/faulty: it exceeded the memory limit")
	}
}

func TestCacheLimitOfTheHostCountsIsolatedInstances(t *testing.T) {
	f := newFixture(t, 1, "test/isolated")
	local, isolated := f.openRoom("test/local"), f.openRoom("test/isolated")
	require.GreaterOrEqual(t, isolated.Room.MemorySize(), local.Room.MemorySize())
}

func TestGrowthOfTheHostConfirmsNoSuspectAndFailsNoEvent(t *testing.T) {
	var freeBytes atomic.Int64
	freeBytes.Store(memoryLimit)
	f := newCustomFixture(t, func(config *sandbox.Config) {
		config.GetMemoryLimit = func() int { return int(freeBytes.Load()) }
	}, "test/healthy")
	room := f.openRoom("test/healthy")
	pid := room.getPID()
	freeBytes.Store(0)
	require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, time.Millisecond)
	// The processes that start until then exceed the limit too.
	time.AfterFunc(time.Second, func() { freeBytes.Store(memoryLimit) })
	require.Equal(t, "x", room.requestText("append"))
	require.Empty(t, f.listFaults())
}

func TestSuspectsShareOneProcessIfTwoExceedTheMemoryLimit(t *testing.T) {
	var freeBytes atomic.Int64
	freeBytes.Store(memoryLimit)
	f := newCustomFixture(t, func(config *sandbox.Config) {
		config.HasSlowStart = true
		config.GetMemoryLimit = func() int { return int(freeBytes.Load()) }
	}, "test/running", "test/recent")
	f.SetRecentSuspects(map[protocol.RoomID]bool{"test/recent": true})
	running, recent := f.openRoom("test/running"), f.openRoom("test/recent")
	running.sendFrame("retain")
	recent.sendFrame("retain")
	pids := []int{running.getPID(), recent.getPID()}
	freeBytes.Store(int64(evidence.MeasureMemory(pids[0])+evidence.MeasureMemory(pids[1])) * 7 / 8)
	hasEndedProcess := func() bool { return syscall.Kill(pids[0], 0) != nil || syscall.Kill(pids[1], 0) != nil }
	require.Eventually(t, hasEndedProcess, time.Minute, time.Millisecond)
	freeBytes.Store(memoryLimit)
	require.Equal(t, running.getPID(), recent.getPID())
	require.Contains(t, pids, running.getPID())
	require.Empty(t, f.listFaults())
}
