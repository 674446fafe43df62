package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startStaleSource leaves only store-2 running, which lacks the key "missed" of whiteboard/a.
func startStaleSource(t *testing.T) (cluster *testCluster, gatewayURL string) {
	t.Parallel()
	cluster = startCluster(t)
	gatewayURL = cluster.GetManifest().ListGatewayURLs()[0]
	cluster.waitUntilHealthy()
	require.NoError(t, cluster.KillNode("store-2"))
	cluster.waitForNodeState("store-2", "down")
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("missed", "value")
	require.NoError(t, cluster.KillNode("store-0"))
	require.NoError(t, cluster.KillNode("store-1"))
	launchNodes(cluster, "store-2")
	cluster.waitForStatus(func(status clusterStatus) bool {
		hasLeader := slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader != "" })
		return !hasLeader && status.hasProblem("store-2: ")
	})
	return cluster, gatewayURL
}

// launchNodes does not wait until the nodes are ready, because a node without a quorum never is.
func launchNodes(cluster *testCluster, ids ...string) {
	for _, id := range ids {
		ctx, cancel := context.WithTimeout(cluster.t.Context(), time.Millisecond)
		_ = cluster.StartNode(ctx, id, "")
		cancel()
	}
}

func requireMissedKey(cluster *testCluster, gatewayURL string) {
	cluster.waitUntilHealthy()
	require.Contains(cluster.t, cluster.runAdmin("keys", "whiteboard/a").requireSuccess(), "missed")
	require.Contains(cluster.t, joinRoom(cluster.t, gatewayURL, "whiteboard/a").snapshot.Entries, "missed")
}

func TestForcedRecoveryThatTimedOutNeverCompletes(t *testing.T) {
	cluster, gatewayURL := startStaleSource(t)
	// The controller watches the shard for 3 s, and suspects a store only after it has sent the order.
	defer time.AfterFunc(2950*time.Millisecond, func() { _ = cluster.PauseNode("store-2") }).Stop()
	shard := protocol.RoomID("whiteboard/a").Shard(testShardCount)
	result := cluster.runAdmin("force-recover", fmt.Sprint(shard), "--accept-data-loss", "--timeout=5s")
	if result.exitCode == 0 || strings.Contains(result.stderr, "no running store") {
		t.Skip("the pause did not fall between the controller's choice of the store and the commit")
	}
	result.requireFailure("has no reply")
	launchNodes(cluster, "store-0", "store-1")
	require.NoError(t, cluster.ResumeNode("store-2"))
	requireMissedKey(cluster, gatewayURL)
}

func TestForcedRecoveryIsRefusedWhileAGatewayIsSilent(t *testing.T) {
	cluster, gatewayURL := startStaleSource(t)
	require.NoError(t, cluster.PauseNode("gateway-1"))
	cluster.runAdmin("force-recover", "all", "--accept-data-loss").requireFailure("the gateways [gateway-1] have not confirmed")
	require.NoError(t, cluster.ResumeNode("gateway-1"))
	launchNodes(cluster, "store-0", "store-1")
	requireMissedKey(cluster, gatewayURL)
}

// Only the gateways know of the recovery when the excluded replicas and the hosts resume.
func TestExcludedReplicasAcknowledgeNothingThroughAGateway(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	cluster.waitUntilHealthy()
	applyToNodes := func(action func(string) error, ids ...string) {
		for _, id := range ids {
			require.NoError(t, action(id))
		}
	}
	cutOff := []string{"store-1", "store-2", "host-0", "host-1", "host-2"}
	var controllers []string
	for _, node := range cluster.GetManifest().ListNodes(protocol.RoleController) {
		controllers = append(controllers, node.ID)
	}
	applyToNodes(cluster.PauseNode, cutOff...)
	applyToNodes(cluster.KillNode, controllers...) // Their links to the paused nodes would deliver the recovery later.
	launchNodes(cluster, controllers...)
	cluster.waitForStatus(func(status clusterStatus) bool { return status.hasProblem("store-0: ") })
	cluster.runAdmin("force-recover", "all", "--accept-data-loss").requireSuccess()
	applyToNodes(cluster.KillNode, append(controllers, "store-0")...)
	applyToNodes(cluster.ResumeNode, cutOff...)

	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		if conn, _, err := websocket.Dial(ctx, gatewayURL+"/rooms/whiteboard/a", nil); err == nil { //nolint:bodyclose // Dial closes it.
			_, snapshot, err := conn.Read(ctx)
			require.Error(t, err, "an excluded replica committed a join, which got %s", snapshot)
			_ = conn.CloseNow()
		}
		time.Sleep(100 * time.Millisecond)
	}
}
