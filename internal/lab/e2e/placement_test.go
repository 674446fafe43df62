package e2e

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestLostStoreIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.StoreCount = 4
		config.ExtraArgs = func(node devcluster.Node) []string {
			return map[protocol.Role][]string{protocol.RoleController: {"--store-replace-delay", "2s"}}[node.Role]
		}
	})
	load := startLoad(t, cluster.GetManifest())
	cluster.waitUntilHealthy()
	require.NoError(t, cluster.KillNode("store-0"))
	cluster.waitForStatus(func(status clusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool {
			return shard.State != "healthy" || len(shard.Voters) != 3 || slices.Contains(shard.Voters, "store-0")
		})
	})
	// Without the replacement, a second loss would leave some shards no quorum.
	require.NoError(t, cluster.KillNode("store-1"))
	load.stopAndVerify()
}

func TestReplicasSpanZonesAndLeadersBalanceAsStoresChange(t *testing.T) {
	t.Parallel()
	zones := map[string]string{"store-0": "a", "store-1": "a", "store-2": "b", "store-3": "c", "store-4": "b"}
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.ShardCount = 20
		config.ExtraArgs = func(node devcluster.Node) []string { return []string{"--zone", zones[node.ID], "--machine", node.ID} }
	})
	waitForBalance := func(stores ...string) {
		t.Helper()
		cluster.waitForStatus(func(status clusterStatus) bool {
			leaderCounts, setSizes := make([]int, len(stores)), map[string]int{}
			for _, shard := range status.Shards[1:] {
				voterZones := map[string]bool{}
				for _, voter := range shard.Voters {
					voterZones[zones[voter]] = true
				}
				if shard.State != "healthy" || len(voterZones) != 3 || !slices.Contains(stores, shard.Leader) {
					return false
				}
				leaderCounts[slices.Index(stores, shard.Leader)]++
				setSizes[strings.Join(shard.Voters, " ")]++
			}
			// The leaders are spread, or no store leads more than one replica set's worth of shards.
			return slices.Max(leaderCounts)-slices.Min(leaderCounts) <= 2 ||
				slices.Max(leaderCounts) <= slices.Max(slices.Collect(maps.Values(setSizes)))+1
		})
	}
	load := startLoad(t, cluster.GetManifest())
	for range 2 {
		_, err := cluster.AddNode(newContext(t), protocol.RoleStore, "")
		require.NoError(t, err)
	}
	waitForBalance("store-0", "store-1", "store-2", "store-3", "store-4")
	cluster.runAdmin("decommission", "store-0").requireSuccess()
	require.NoError(t, cluster.RemoveNode(newContext(t), "store-0"))
	waitForBalance("store-1", "store-2", "store-3", "store-4")
	load.stopAndVerify()
}
