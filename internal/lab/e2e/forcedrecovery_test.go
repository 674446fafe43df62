package e2e

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

// startStaleSource leaves only store-2 running, which lacks the key "missed" of whiteboard/a.
func startStaleSource(t *testing.T, options ...func(*devcluster.Config)) (cluster *testCluster, gatewayURL string) {
	t.Parallel()
	cluster = startCluster(t, options...)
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
	// The proxies of the controllers delay the reply with which the store reports that it has prepared the recovery.
	isPrepared, markPrepared := context.WithCancel(t.Context())
	isCommandEnded, markCommandEnded := context.WithCancel(t.Context())
	defer markCommandEnded()
	cluster, gatewayURL := startStaleSource(t, func(config *devcluster.Config) {
		config.AdvertiseAddress = func(node devcluster.Node) string {
			if node.Role != protocol.RoleController {
				return node.Address
			}
			return startProxy(t, node.Address, func(data []byte) {
				if bytes.Contains(data, []byte(`"last_entry"`)) {
					markPrepared()
					<-isCommandEnded.Done()
				}
			})
		}
	})
	pauseResult := make(chan error, 1)
	context.AfterFunc(isPrepared, func() { pauseResult <- cluster.PauseNode("store-2") })
	shard := protocol.RoomID("whiteboard/a").Shard(testShardCount)
	cluster.runAdmin("force-recover", fmt.Sprint(shard), "--accept-data-loss", "--timeout=8s").requireFailure("has no reply")
	require.Error(t, isPrepared.Err(), "store-2 has not prepared the recovery")
	require.NoError(t, <-pauseResult)
	markCommandEnded()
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
		if conn, _, err := wsdial.Dial(ctx, gatewayURL+"/rooms/whiteboard/a", nil); err == nil { //nolint:bodyclose // Dial closes it.
			_, snapshot, err := conn.Read(ctx)
			require.Error(t, err, "an excluded replica committed a join, which got %s", snapshot)
			_ = conn.CloseNow()
		}
		time.Sleep(100 * time.Millisecond)
	}
}
