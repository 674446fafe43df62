package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) restartAllControllers() {
	for index := range c.controllers {
		c.controllers[index].Kill()
		c.startController(index)
	}
}

func TestRestartedControllerAnswersOnlyOnceItKnowsItsCluster(t *testing.T) {
	c := startStoreCluster(t, 3)
	c.startNodes(protocol.RoleHost, 3)
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 5 * time.Millisecond {
		c.RunFor(2 * time.Second)
		c.restartAllControllers()
		c.RunFor(delay)
		require.True(t, mustCall(c, admin.CheckStop, admin.NodeRequest{Node: "store-0"}).IsSafe, "after %v", delay)

		c.restartAllControllers()
		c.RunFor(delay)
		status := mustCall(c, admin.GetStatus, struct{}{})
		require.NotEmpty(t, status.Shards, "after %v", delay)
		require.NotContains(t, fmt.Sprint(status.Problems), "is not active", "after %v", delay)
		for _, shard := range status.Shards {
			require.NotEmpty(t, shard.Leader, "after %v", delay)
		}
	}
}

func TestClusterStatusWaitsForAView(t *testing.T) {
	c := startStoreCluster(t, 3)
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].Pause()
		c.AfterFunc(3*time.Second, c.nodes[id].Resume)
	}
	c.restartAllControllers()
	require.NotEmpty(t, mustCall(c, admin.GetClusterStatus, struct{}{}).Shards)
}
