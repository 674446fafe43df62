package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store"
)

// requestStops repeats the requests of nodes for 10 s, and ends each node whose request is granted.
func (c *cluster) requestStops(nodes ...*storeNode) (stoppedCount int) {
	isStopped := map[*storeNode]bool{}
	for range 100 {
		for _, n := range nodes {
			if !isStopped[n] && n.RequestStop() == nil {
				isStopped[n] = true
				n.Shutdown(func(error) {})
			}
		}
		c.world.RunFor(100 * time.Millisecond)
	}
	return len(isStopped)
}

func TestStopWaitsUntilTheOtherVotersAreReady(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	c.executeAll(newAcquire(room, hostA))
	failed, stopping := c.nodes[0], c.nodes[2]
	c.powerOff(failed)
	require.Zero(t, c.requestStops(stopping))
	require.ErrorContains(t, stopping.RequestStop(), "would lose its quorum: stores [store-0] have not confirmed")
	c.executeAll(newCommits(1, 300)...)

	failed.disk = vfs.NewCrashableMem()
	c.startNode(failed)
	c.waitUntil(func() bool { return stopping.RequestStop() == nil })
	c.powerOff(stopping)
	c.executeAll(newCommits(301, 310)...)
	c.requireCommits(room, 310)
}

func TestOneOfTwoConcurrentStopsIsGranted(t *testing.T) {
	for seed := range uint64(6) {
		c := startCluster(t, seed, frequentCheckpoints)
		require.Equal(t, 1, c.requestStops(c.nodes[seed%3], c.nodes[(seed+1)%3]), "seed %d", seed)
	}
}

func TestAllStoresCanStopTogether(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	require.Equal(t, 3, c.requestStops(c.nodes...))
}

func (c *cluster) setFreeBytes(count uint64, nodes ...*storeNode) {
	for _, n := range nodes {
		n.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: count, TotalBytes: 1 << 40})
	}
	c.world.RunFor(time.Second)
}

const (
	lowFreeBytes       = store.DefaultDiskReserveBytes * 3 / 4
	exhaustedFreeBytes = store.DefaultDiskReserveBytes / 4
)

func TestStopDoesNotCountOnAStoreWithoutSpace(t *testing.T) {
	for _, freeBytes := range []uint64{lowFreeBytes, exhaustedFreeBytes} {
		c := startCluster(t, 1, frequentCheckpoints)
		c.setFreeBytes(freeBytes, c.nodes[1])
		require.Zero(t, c.requestStops(c.nodes[0]), "%d free bytes", freeBytes)
		require.True(t, c.controller.Reports["store-0"].IsUnready, "the stopping store")
		require.True(t, c.controller.Reports["store-1"].IsUnready, "the full store")
		require.False(t, c.controller.Reports["store-2"].IsUnready)
		c.setFreeBytes(1<<39, c.nodes[1])
		require.Equal(t, 1, c.requestStops(c.nodes[0]))
	}
}

func TestFullStoreCanStopUnlessThatLeavesAFullerQuorum(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	c.setFreeBytes(lowFreeBytes, c.nodes...)
	c.setFreeBytes(exhaustedFreeBytes, c.nodes[1])
	require.Zero(t, c.requestStops(c.nodes[0]), "deletes need the store")
	c.executeAll(newAcquire(room, hostA)) // The exhausted store falls behind.
	c.setFreeBytes(exhaustedFreeBytes, c.nodes...)
	require.Equal(t, 1, c.requestStops(c.nodes[0]))
}

func TestSilentStoresDoNotAllowAStop(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	require.Equal(t, 1, c.requestStops(c.nodes[0]))
	require.Zero(t, c.requestStops(c.nodes[1]))
	c.powerOff(c.nodes[2])
	require.Zero(t, c.requestStops(c.nodes[1]))
}

func TestAllStoresCanStopInSuccession(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	c.nodes[0].Shutdown(func(error) {}) // This store has no guard.
	require.Zero(t, c.requestStops(c.nodes[1]))
	require.Equal(t, 1, c.requestStops(c.nodes[2]))
	require.Equal(t, 1, c.requestStops(c.nodes[1]))
}
