package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

func startPruningCluster(t *testing.T) *testCluster {
	return startTreeCluster(t, withFlags(flagsByRole{
		protocol.RoleHost: "--idle-timeout 100ms", protocol.RoleStore: "--prune-interval 2s --checkpoint-interval 500ms",
	}))
}

func (c *testCluster) waitForRooms(prefix string, expected ...string) {
	waitUntil(c.t, func() error {
		if rooms := c.listRooms("--prefix", prefix); !slices.Equal(rooms, expected) {
			return fmt.Errorf("the rooms are %q; expected %q", rooms, expected)
		}
		return nil
	})
}

func TestStoresPruneEmptyRoomsAndReuseNoEpoch(t *testing.T) {
	t.Parallel()
	const directoryFormatVersion = roomstate.PrunedFormatVersion + 1 // The cluster's format raises it, and pruning must not lower it.
	cluster := startPruningCluster(t)
	for index := range 20 { // some in each shard
		cluster.getTree(fmt.Sprint("empty", index))
	}
	cluster.sendTreeRequest(http.MethodPut, "data?key=k", "")
	cluster.sendTreeRequest(http.MethodGet, "parent/child", "")
	cluster.sendTreeRequest(http.MethodPost, "alarm?alarm=9000000000000", "")
	cluster.sendTreeRequest(http.MethodPut, "deleted?key=k", "value")
	cluster.runAdmin("delete", "tree/deleted").requireSuccess()
	lastEpoch := cluster.inspectRoom("tree/deleted").Epoch
	cluster.waitForRooms("", "tree/alarm", "tree/data", "tree/parent")
	cluster.getTree("deleted")
	cluster.waitForRooms("tree/deleted")

	cluster.runAdmin("erase", "tree/deleted").requireSuccess() // writes a checkpoint
	for _, store := range cluster.GetManifest().ListNodes(protocol.RoleStore) {
		require.NoError(t, cluster.KillNode(store.ID))
		identity, err := os.ReadFile(filepath.Join(cluster.dataDirectory, store.ID, "IDENTITY"))
		require.NoError(t, err)
		require.EqualValues(t, directoryFormatVersion, identity[8], "the byte after the checksum")
		require.NoError(t, cluster.StartNode(newContext(t), store.ID, ""))
	}
	cluster.waitUntilHealthy()
	require.Equal(t, []string{"tree/alarm", "tree/data", "tree/parent"}, cluster.listRooms())
	cluster.runAdmin("inspect", "tree/deleted").requireFailure("does not exist")
	require.Empty(t, cluster.getTree("deleted").Values)
	require.Greater(t, cluster.inspectRoom("tree/deleted").Epoch, lastEpoch)

	path := newBackupPath(t)
	cluster.runAdmin("export", "tree/data", path).requireSuccess()
	cluster.runAdmin("import", "tree/empty0", path).requireSuccess()
	require.Equal(t, map[string]string{"k": ""}, cluster.getTree("empty0").Values)
}

func TestPruneDeleteAndEraseLoseNoWriteUnderLoad(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const roomCount, writerCount = 200, 4
	cluster := startPruningCluster(t)
	load := startLoad(t, cluster.GetManifest())
	for index := range roomCount {
		cluster.getTree(fmt.Sprint("empty", index))
		cluster.getTree(fmt.Sprint(index))
	}

	// Each write has its own key. The first writes of the rooms span the time of their pruning.
	writing, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	var writers errgroup.Group
	var writeCount atomic.Int64
	for range writerCount {
		writers.Go(func() (err error) {
			for ; err == nil && writing.Err() == nil; time.Sleep(100 * time.Millisecond) {
				index := writeCount.Add(1) - 1
				_, err = cluster.tryTreeRequest(http.MethodPut, fmt.Sprint(index%roomCount, "?key=", index), "value")
			}
			return err
		})
	}
	for range 3 {
		secret := cluster.putSecret("deleted", "key")
		cluster.runAdmin("delete", "tree/deleted").requireSuccess()
		cluster.runAdmin("erase", "tree/deleted").requireSuccess()
		require.Empty(t, cluster.findFilesWith(secret))
		cluster.runAdmin("erase", getLoadRoom(0)).requireSuccess()
	}
	cluster.waitForRooms("tree/empty")
	stopWriters()
	require.NoError(t, writers.Wait())
	load.stopAndVerify()

	for _, store := range cluster.GetManifest().ListNodes(protocol.RoleStore) {
		require.NoError(t, cluster.KillNode(store.ID))
	}
	var starts errgroup.Group
	for _, store := range cluster.GetManifest().ListNodes(protocol.RoleStore) {
		starts.Go(func() error { return cluster.StartNode(newContext(t), store.ID, "") })
	}
	require.NoError(t, starts.Wait())
	cluster.waitUntilHealthy()
	load.verifyRoomStates()
	storedCount := 0
	for index := range roomCount {
		storedCount += len(cluster.getTree(fmt.Sprint(index)).Values)
	}
	require.EqualValues(t, writeCount.Load(), storedCount)
}
