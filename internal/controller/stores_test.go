package controller

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/shardlayout"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func startStoreCluster(t *testing.T, storeCount int) *testCluster {
	c := newTestCluster(t, 1, 2, Config{StoreReplaceDelay: 10 * time.Second})
	c.startNodes(protocol.RoleStore, storeCount)
	c.initializeStores(storeCount)
	return c
}

func countPlacements(shards []protocol.ShardPlacement) (replicaCounts, leaderCounts map[protocol.NodeID]int) {
	replicaCounts, leaderCounts = make(map[protocol.NodeID]int), make(map[protocol.NodeID]int)
	for _, shard := range shards {
		leaderCounts[shard.PreferredLeader]++
		for _, id := range shard.Stores {
			replicaCounts[id]++
		}
	}
	return replicaCounts, leaderCounts
}

func assertBalanced(t *testing.T, shards []protocol.ShardPlacement, storeCount int) {
	t.Helper()
	replicaCounts, leaderCounts := countPlacements(shards)
	for maxSpread, counts := range map[int]map[protocol.NodeID]int{1: replicaCounts, 2: leaderCounts} {
		sorted := slices.Sorted(maps.Values(counts))
		require.Len(t, sorted, storeCount)
		assert.LessOrEqual(t, sorted[storeCount-1]-sorted[0], maxSpread, "%v", counts)
	}
}

func TestInitialPlacementIsBalancedAndSpread(t *testing.T) {
	cases := []struct{ storeCount, zoneCount, machineCount int }{{1, 1, 1}, {2, 1, 2}, {3, 1, 1}, {5, 1, 5}, {6, 1, 3}, {9, 3, 9}, {60, 3, 30}}
	for _, test := range cases {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			plan := new(protocol.View)
			for index, id := range listIDs(protocol.RoleStore, test.storeCount) {
				plan.Members = append(plan.Members, protocol.Member{ID: id, Zone: fmt.Sprint(index % test.zoneCount), Machine: fmt.Sprint(index % test.machineCount)})
			}
			view, shards := membership.NewView(plan), shardlayout.PlanInitialPlacement(plan.Members, 256)
			assertBalanced(t, shards, test.storeCount)
			if test.storeCount >= 5 {
				assert.Len(t, shards[protocol.SystemShard].Stores, 5)
			}
			for _, shard := range shards[1:] {
				zones, machines := make(map[string]bool), make(map[string]bool)
				for _, id := range shard.Stores {
					zones[view.FindByID(id).Zone], machines[view.FindByID(id).Machine] = true, true
				}
				require.Len(t, shard.Stores, min(3, test.storeCount))
				require.Len(t, zones, min(3, test.zoneCount))
				require.Len(t, machines, min(3, test.machineCount))
				require.Contains(t, shard.Stores, shard.PreferredLeader)
			}
		})
	}
}

func TestAddedStoresFillAFewShardsAtATime(t *testing.T) {
	for _, initialCount := range []int{1, 3} {
		c := startStoreCluster(t, initialCount)
		for _, id := range listIDs(protocol.RoleStore, 6)[initialCount:] {
			c.startNode(protocol.RoleStore, id)
		}
		for range 300 {
			c.RunFor(100 * time.Millisecond)
			movingCount := 0
			for shard, actual := range c.shards {
				if !slices.Equal(actual.Stores, c.view.Shards[shard].Stores) {
					movingCount++
				}
			}
			require.LessOrEqual(t, movingCount, minConcurrentMoves)
		}
		assertBalanced(t, c.view.Shards, 6)
		assert.Len(t, c.view.Shards[protocol.SystemShard].Stores, 5)
		assert.Len(t, c.view.Shards[1].Stores, 3)
		c.assertViewIsStable(10 * time.Second)
	}
}

func TestLostStoreIsReplacedAfterTheDelay(t *testing.T) {
	c := startStoreCluster(t, 4)
	before, lost := c.view, c.nodes["store-0"]
	initialProblems := c.findActive().getProblems() // the cluster has no hosts or gateways
	lost.Kill()
	c.RunFor(9 * time.Second)
	assert.Equal(t, protocol.MemberDown, c.view.FindByID("store-0").State)
	assert.Equal(t, before.Shards, c.view.Shards)
	c.RunFor(15 * time.Second)
	assertBalanced(t, c.view.Shards, 3)

	c.startNode(protocol.RoleStore, "store-0", setDisk(lost.disk))
	c.RunFor(15 * time.Second)
	assertBalanced(t, c.view.Shards, 4)
	assert.Equal(t, initialProblems, c.findActive().getProblems())
}

func TestLostStoreKeepsItsReplicasWithoutAReplacement(t *testing.T) {
	c := startStoreCluster(t, 3)
	before := c.view
	c.nodes["store-0"].Kill()
	c.RunFor(20 * time.Second)
	assert.Equal(t, before.Shards, c.view.Shards)
}

func TestDecommissionedStoreLeavesTheView(t *testing.T) {
	c := startStoreCluster(t, 5)
	for index, id := range listIDs(protocol.RoleStore, 2) {
		request := admin.NodeRequest{Node: id}
		assert.Positive(t, mustCall(c, admin.Decommission, request).ReplicaCount)
		c.RunFor(time.Second)
		c.nodes[id].Kill() // a restart does not cancel it
		c.startNode(protocol.RoleStore, id, setDisk(c.nodes[id].disk))
		c.RunFor(20 * time.Second)
		assert.True(t, mustCall(c, admin.Decommission, request).IsComplete)
		assertBalanced(t, c.view.Shards, 4-index)
		c.nodes[id].Kill()
		c.waitUntilRemoved(3*time.Second, id)
		assert.True(t, mustCall(c, admin.Decommission, request).IsComplete)
	}
	_, err := callMethod(c, admin.Decommission, admin.NodeRequest{Node: "store-2"})
	require.ErrorContains(t, err, "would leave 2 running stores")
}

func TestStoreIsSafeToStopOnlyIfEveryShardKeepsAQuorum(t *testing.T) {
	c := startStoreCluster(t, 3)
	assert.True(t, mustCall(c, admin.CheckStop, admin.NodeRequest{Node: "store-1"}).IsSafe)
	c.nodes["store-0"].Kill()
	c.RunFor(time.Second)
	check := mustCall(c, admin.CheckStop, admin.NodeRequest{Node: "store-1"})
	assert.False(t, check.IsSafe)
	assert.Contains(t, check.Reasons, "shard 0 would have 1 current voters of 3")
}

func TestForcedRecoveryIsRefusedWhileAShardHasAQuorum(t *testing.T) {
	for name, hideLeader := range map[string]func(*testCluster, protocol.NodeID){
		"during an election": func(c *testCluster, leader protocol.NodeID) {
			c.nodes[leader].Pause()
			c.AfterFunc(2*time.Second, c.nodes[leader].Kill)
		},
		"with a leader cut off from the controllers": func(c *testCluster, leader protocol.NodeID) {
			c.partitionMachine(string(leader), listIDs(protocol.RoleController, 2)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startStoreCluster(t, 3)
			hideLeader(c, c.view.Shards[1].PreferredLeader)
			c.RunFor(time.Second)
			require.Equal(t, admin.ShardUnavailable, c.findActive().GetStatus().Shards[1].State)
			_, err := c.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
			require.ErrorContains(t, err, "shard 1 needs no recovery")
		})
	}
}

func TestForcedRecoveryChoosesTheLongestLog(t *testing.T) {
	c := startStoreCluster(t, 5)
	_, err := c.forceRecovery(admin.ForceRecoverRequest{})
	require.ErrorContains(t, err, "shard 0 needs no recovery")
	_, err = c.forceRecovery(admin.ForceRecoverRequest{Shard: 99})
	require.ErrorContains(t, err, "shard 99 does not exist")

	c.findActive().Kill()
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].Kill()
	}
	c.RunFor(3 * time.Second)
	status := mustCall(c, admin.GetStatus, struct{}{})
	assert.Contains(t, strings.Join(status.Problems, "\n"), "shard 0: store-3: no quorum")
	assert.EqualValues(t, "store-4", c.mustForceRecovery(admin.ForceRecoverRequest{}).Store)
	c.waitUntil(2*time.Second, "takeover", func() bool { return c.findActive() != nil })
}
