package script

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app/apptest"
)

// loadSharingProgram returns a function that creates rooms in one runtime, whose script has 4 MiB of data.
func loadSharingProgram(t *testing.T) (addRoom func() *apptest.Host, measureHeap func() int) {
	p, types := loadProgram(t, `globalThis.data = new Uint8Array(4e6); export default { room: class { `+requestEvaluator+` } };`, Options{})
	holdRuntimes(t, p, 31)
	addRoom = func() *apptest.Host { return newTestHost(t, types[0]) }
	return addRoom, func() int {
		lease, err := p.rooms.Acquire()
		require.NoError(t, err)
		defer lease.End()
		defer lease.Release()
		if p.rooms.CountRuntimes() > 32 {
			return 1 << 40 // A cleanup holds the shared runtime.
		}
		return lease.GetRuntime().vm.GetHeapSize()
	}
}

func TestDiscardedInstanceWithACycleIsFreed(t *testing.T) {
	addRoom, measureHeap := loadSharingProgram(t)
	host := addRoom()
	sendRequest(host, `this.self = this; this.cache = Array.from({ length: 40 }, () => new Uint8Array(1e6)); 0`)
	require.Greater(t, host.Room.MemorySize(), 24<<20)
	host.Room.Close()
	require.Eventually(t, func() bool { return measureHeap() < 6<<20 }, time.Minute, time.Millisecond)
}

func TestGarbageDoesNotCountAsCache(t *testing.T) {
	addRoom, _ := loadSharingProgram(t)
	large := addRoom()
	sendRequest(large, `this.cache = Array.from({ length: 16 }, () => new Uint8Array(1e6)); 0`)
	var hosts []*apptest.Host
	for range 50 {
		hosts = append(hosts, addRoom())
	}
	reportedSize := 0 // A host reads the size of a room only after that room's turns.
	for range 10 {
		reportedSize = 0
		for _, host := range hosts {
			sendRequest(host, `const tree = { data: new Uint8Array(1e6) }; tree.parent = tree; 0`)
			reportedSize += host.Room.MemorySize()
		}
	}
	require.Less(t, reportedSize, 10<<20)
	require.InDelta(t, 17<<20, reportedSize+large.Room.MemorySize(), 4<<20)
}
