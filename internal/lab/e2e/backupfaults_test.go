package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The backup has written a part of the first room when that room is pruned and the store that it reads fails.
func TestBackupRestoresAfterAPartlyWrittenRoomWasPruned(t *testing.T) {
	t.Parallel()
	source := startTreeCluster(t, func(config *devcluster.Config) { config.ShardCount = 1 }, withFlags(flagsByRole{
		protocol.RoleHost: "--idle-timeout 100ms", protocol.RoleStore: "--prune-interval 2s --checkpoint-interval 500ms",
	}))
	source.fillLargeTree("a-pruned", "a")
	source.sendTreeRequest(http.MethodPut, "b-retained?key=key", "value")

	backup, path := source.startPausedExport("backup")
	leader := source.findConnectedStore(backup)
	source.runAdmin("delete", "tree/a-pruned").requireSuccess()
	waitUntil(t, func() error { // "list" omits an empty room before it is pruned
		if result := source.runAdmin("inspect", "tree/a-pruned"); !strings.Contains(result.stderr, "does not exist") {
			time.Sleep(statusPollInterval)
			return fmt.Errorf("the room has not been pruned:\n%s%s", result.stdout, result.stderr)
		}
		return nil
	})
	require.NoError(t, source.KillNode(leader))
	require.Zero(t, backup.endWithSignal(syscall.SIGCONT))
	source.Stop()

	runCommand(t, "check-backup", path).requireSuccess()
	target := startTreeCluster(t)
	target.runAdmin("restore", path).requireSuccess()
	require.Empty(t, target.getTree("a-pruned").Values)
	require.Equal(t, map[string]string{"key": "value"}, target.getTree("b-retained").Values)
}

func TestKilledOverwriteLeavesEveryRoomWholeAfterAStoreCrash(t *testing.T) {
	t.Parallel()
	const smallRoomCount = 8
	cluster, path := startTreeCluster(t), newBackupPath(t)
	putSmallRooms := func(value string) {
		for index := range smallRoomCount {
			cluster.sendTreeRequest(http.MethodPut, fmt.Sprint("small", index, "?key=", value), value)
		}
	}
	putSmallRooms("saved")
	saved := cluster.fillLargeTree("large", "a")
	cluster.runAdmin("backup", path).requireSuccess()
	putSmallRooms("later")
	previous := cluster.fillLargeTree("large", "b")

	interrupted := cluster.startAdmin("restore", path, "--overwrite", "--max-rate=1KB")
	cluster.waitUntilRestoring("tree/large")
	interrupted.endWithSignal(syscall.SIGKILL)
	require.NoError(t, cluster.KillNode(cluster.waitForLeader(cluster.inspectRoom("tree/large").Shard)))

	cluster.runAdmin("restore", path, "--abort").requireSuccess()
	cluster.requireLargeTree("large", previous)
	wholeContents := []map[string]string{{"saved": "saved"}, {"saved": "saved", "later": "later"}}
	for index := range smallRoomCount {
		require.Contains(t, wholeContents, cluster.getTree(fmt.Sprint("small", index)).Values)
	}

	cluster.runAdmin("restore", path, "--overwrite").requireSuccess()
	cluster.requireLargeTree("large", saved)
	for index := range smallRoomCount {
		require.Equal(t, wholeContents[0], cluster.getTree(fmt.Sprint("small", index)).Values)
	}
}
