package devcluster

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A data directory has every store of its cluster, so those are the only data that it can serve. The controllers' records
// disagree with them if they were copied later from a running cluster, or if the stores were replaced. They are then discarded.

var (
	errRecordsAhead   = errors.New("the controllers' records have commits that the stores' directories lack")
	errRecordsForeign = errors.New("the controllers' records name another cluster than the stores' directories")
)

// checkRecordedClusters must follow [Cluster.lockClusterIDs]. If the stores are empty, init replaces the recorded cluster.
func (c *Cluster) checkRecordedClusters() error {
	for _, m := range c.members {
		if m.Role != protocol.RoleController || len(c.idLocks) == 0 {
			continue
		}
		if id := record.ReadRecord(vfs.Default, m.DataDirectory).Cluster; id != 0 && c.idLocks[id] == nil {
			return errRecordsForeign
		}
	}
	return nil
}

func lacksRecordedCommit(shard admin.ShardStatus) bool {
	return slices.ContainsFunc(shard.WaitReasons, func(reason string) bool { return strings.Contains(reason, "the shard had committed index") })
}

// restartWithoutRecords repeats a failed start. It keeps the locks, so no other launcher can start meanwhile.
func (c *Cluster) restartWithoutRecords(ctx context.Context) error {
	c.mutex.Lock()
	members := c.members
	c.members = nil
	var processes []*process
	for _, m := range members {
		if m.isExitExpected = true; m.process != nil {
			processes = append(processes, m.process)
		}
	}
	c.mutex.Unlock()
	endProcesses(context.Background(), processes, syscall.SIGKILL)
	for _, m := range members {
		if m.Role != protocol.RoleController {
			continue
		}
		if err := os.RemoveAll(m.DataDirectory); err != nil {
			return err
		}
	}
	return c.startNodes(ctx)
}
