package e2e

import (
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomContinuesAboveTheEpochThatAForcedRecoveryHasLost(t *testing.T) {
	t.Parallel()
	const room = "whiteboard/demo"
	cluster := startCluster(t)
	gatewayURLs, path := cluster.GetManifest().ListGatewayURLs(), newBackupPath(t)
	waitForEveryShard := func(leader string) {
		cluster.waitForStatus(func(status clusterStatus) bool {
			return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader != leader })
		})
	}

	// With store-0 down, the acknowledgment shows that store-2 has the write. It then misses the restore.
	require.NoError(t, cluster.StopNode(newContext(t), "store-0"))
	joinRoom(t, gatewayURLs[0], room).putEntry("key", "saved")
	require.NoError(t, cluster.StartNode(newContext(t), "store-0", ""))
	cluster.waitUntilHealthy()
	cluster.runAdmin("backup", path).requireSuccess()
	require.NoError(t, cluster.StopNode(newContext(t), "store-2"))
	cluster.runAdmin("restore", path, "--overwrite").requireSuccess()
	editor := joinRoom(t, gatewayURLs[1], room)
	editor.putEntry("key", "lost")
	require.Greater(t, editor.snapshot.Epoch, protocol.RestoreEpochGap)

	require.NoError(t, cluster.KillNode("store-0"))
	require.NoError(t, cluster.KillNode("store-1"))
	var start errgroup.Group // The store is not ready before the recovery.
	start.Go(func() error { return cluster.StartNode(newContext(t), "store-2", "") })
	cluster.waitForStatus(func(status clusterStatus) bool { return status.hasProblem("cannot verify that its disk is current") })
	waitForEveryShard("")
	cluster.runAdmin("force-recover", "all", "--accept-data-loss").requireSuccess()
	require.NoError(t, start.Wait())
	waitForEveryShard("store-2")
	cluster.waitForActiveController()
	waitUntilReady(t, cluster.GetManifest().ListNodes(protocol.RoleHost)...)

	_ = wsjson.Write(newContext(t), editor.Conn, whiteboardFrame{Op: "put", ID: 2, Key: "key", Value: "late"}) // The outage may have closed it.
	editor.requireClose(websocket.StatusTryAgainLater, "")
	for _, gatewayURL := range slices.Backward(gatewayURLs) {
		snapshot := joinRoom(t, gatewayURL, room).snapshot
		require.Equal(t, map[string]string{"key": "saved"}, snapshot.Entries)
		require.Greater(t, snapshot.Epoch, editor.snapshot.Epoch)
	}
}
