package store_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store"
)

func TestFullDisksRefuseWritesAndServeReads(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	setFreeBytes := func(count uint64, nodes ...*storeNode) {
		for _, n := range nodes {
			n.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: count, TotalBytes: 1 << 40})
		}
		c.world.RunFor(time.Second)
	}
	setFreeBytes(1<<20, c.nodes[0])
	require.ErrorContains(t, c.nodes[0].CheckReady(), "1048576 free bytes")
	require.True(t, c.controller.Reports["store-0"].Store.IsDiskFull)
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))

	setFreeBytes(1<<20, c.nodes...)
	isComplete := c.submitAll(newCommits(2, 3)...)
	c.world.RunFor(3 * time.Second)
	c.requireCommits(room, 1)

	setFreeBytes(1<<39, c.nodes...)
	c.waitUntil(isComplete)
	c.requireCommits(room, 3)
}

func TestFailingCheckpointsBoundTheMemoryOfAFollower(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	n := c.nodes[2]
	n.fault.Injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "staging") {
			return syscall.ENOSPC
		}
		return nil
	})
	n.fault.On()
	c.executeAll(newAcquire(room, hostA))
	for _, commit := range newCommits(1, 2000) {
		c.executeAll(commit)
	}
	require.Less(t, n.readMetric("roomd_store_dirty_bytes"), 5*frequentCheckpoints.CheckpointBytes)
	n.fault.Off()
	c.moveLeaders(n)
	c.requireCommits(room, 2000)
}
