package store_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// measureDirectory returns the total size of the files below path.
func measureDirectory(fileSystem vfs.FS, path string) (size uint64) {
	names, _ := fileSystem.List(path)
	for _, name := range names {
		child := fileSystem.PathJoin(path, name)
		if info, err := fileSystem.Stat(child); err == nil && info.IsDir() {
			size += measureDirectory(fileSystem, child)
		} else if err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

func TestRepairKeepsTheReserveAndNamesTheRenamedDatabase(t *testing.T) {
	checkRepairWithoutSpace(t, true)
}

// checkRepairWithoutSpace corrupts a store whose disk cannot hold two copies of its database.
func checkRepairWithoutSpace(t *testing.T, isCopyDeleted bool) {
	const (
		commitCount = 15_000 // about 3 MB
		spareBytes  = 1 << 20
		renamedPath = dataDir + "/room-state.corrupt-1"
	)
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	n := c.nodes[2]
	c.executeAll(newAcquire(room, hostA))
	c.executeAll(newCommits(1, commitCount)...)
	rooms := c.createRandomRooms()
	c.powerOff(n)
	c.corruptHeader(n, rooms[500])
	c.startNode(n)
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(n) })

	capacity := measureDirectory(n.disk, renamedPath) + store.DefaultDiskReserveBytes + spareBytes
	updateFreeBytes := func() uint64 {
		freeBytes := capacity - measureDirectory(n.disk, renamedPath) - measureDirectory(n.disk, dataDir+"/room-state")
		n.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 40})
		return freeBytes
	}
	// The store measures its disk before the leaders can send a snapshot.
	c.setIsolated(n, true)
	updateFreeBytes()
	c.world.RunFor(time.Second)
	c.setIsolated(n, false)
	require.False(t, c.world.RunUntil(10*time.Second, func() bool { return updateFreeBytes() < store.DefaultDiskReserveBytes }), "the repair has used the reserve")
	require.ErrorContains(t, n.CheckReady(), renamedPath)

	if isCopyDeleted {
		require.NoError(t, n.disk.RemoveAll(renamedPath))
	} else {
		for deadline := c.world.Now().Add(30 * time.Second); n.CheckReady() != nil; c.world.RunFor(20 * time.Millisecond) {
			require.Less(t, c.world.Now(), deadline, "the repair does not complete")
			updateFreeBytes()
		}
	}
	updateFreeBytes()
	c.waitUntilReady()
	c.moveLeaders(n)
	c.requireCommits(room, commitCount)
}

func TestSoleVoterServesNothingAfterRenamingADatabaseThatItCannotOpen(t *testing.T) {
	for name, losesLog := range map[string]bool{"with its log": false, "without its log": true} {
		t.Run(name, func(t *testing.T) {
			c, n := startSoleVoter(t)
			c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))
			c.world.RunFor(15 * time.Second)
			c.powerOff(n)
			paths, err := n.disk.List(dataDir + "/room-state")
			require.NoError(t, err)
			for _, name := range paths {
				if strings.HasPrefix(name, "MANIFEST") {
					require.NoError(t, n.disk.Remove(dataDir+"/room-state/"+name))
				}
			}
			if losesLog {
				require.NoError(t, n.disk.RemoveAll(dataDir+"/raft-log"))
			}
			c.client.Submit(newAcquire(room, hostB), func(result protocol.Result) { t.Errorf("the lost room has a result: %+v", result) })
			for range 2 {
				c.startNode(n)
				c.world.RunFor(15 * time.Second)
				require.True(t, c.hasQuarantinedDatabase(n))
				require.Error(t, n.CheckReady())
				shard := room.Shard(dataShardCount)
				require.Contains(t, c.forceRecovery(n.config.ID, shard), "may have the last copy")
				c.powerOff(n)
			}
		})
	}
}
