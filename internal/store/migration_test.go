package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestLowDisksAcceptMigrationsWithinABudget(t *testing.T) {
	const reserveBytes, budgetedCommitCount, valueSize = 32 << 20, 4, 300 << 10
	for _, lowCount := range []int{2, 3} { // With two, the leader's own disk has space.
		c := startCluster(t, 1, store.Config{DiskReserveBytes: reserveBytes})
		c.client.ReportFullStorage()
		c.executeAll(newAcquire(room, hostA))
		c.nodes[2].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 39, TotalBytes: 1 << 40})
		setFreeBytes := func(count uint64) {
			for _, n := range c.nodes[:lowCount] {
				n.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: count, TotalBytes: 1 << 40})
			}
			c.world.RunFor(5 * time.Second)
		}
		seq := uint64(1)
		newMigration := func() protocol.Command {
			commit := newCommit(room, 1, seq)
			commit.Batch.Writes[0].Value = make([]byte, valueSize)
			commit.Batch.Writes = append(commit.Batch.Writes, protocol.Write{Kind: protocol.WriteDelete, Key: []byte(app.MigrationMarkerKey)})
			return commit
		}
		for range 2 {
			setFreeBytes(reserveBytes - 1)
			c.requireStatus(protocol.StatusDiskFull, newCommit(room, 1, seq))
			for range budgetedCommitCount {
				require.True(t, c.client.AcceptsMigrations(room), "%d low disks, commit %d", lowCount, seq)
				c.requireStatus(protocol.StatusOK, newMigration())
				seq++
			}
			c.world.RunFor(5 * time.Second)
			c.requireStatus(protocol.StatusDiskFull, newMigration())
			require.False(t, c.client.AcceptsMigrations(room))
			setFreeBytes(1 << 39)
		}
		setFreeBytes(reserveBytes/2 - 1)
		c.requireStatus(protocol.StatusDiskFull, newMigration())
	}
}
