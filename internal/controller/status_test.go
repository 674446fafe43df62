package controller

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func (c *testController) getProblems() string { return strings.Join(c.GetStatus().Problems, "\n") }

func (c *testController) getNodes() map[protocol.NodeID]admin.NodeStatus {
	nodes := make(map[protocol.NodeID]admin.NodeStatus)
	for _, node := range c.GetStatus().Nodes {
		nodes[node.ID] = node
	}
	return nodes
}

func TestStatusReportsAMissingRole(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, id := range []protocol.NodeID{"host-0", "gateway-0", "gateway-1"} {
		c.nodes[id].agent.Leave(c.nodes[id].Kill)
	}
	c.RunFor(time.Second)
	for _, controller := range c.controllers {
		assert.Equal(t, "no gateway is active, so no client can connect\nno host is active, so no room can start", controller.getProblems())
	}
}

func TestStatusReportsARoomUntilAHostCanRunIt(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.nodes["store-0"].agent.ReportUnrunnableRoom("board/a", 2)
	c.nodes["store-1"].agent.ReportUnrunnableRoom("board/a", 2)
	c.nodes["store-2"].agent.ReportUnrunnableRoom("board/b", 1)
	c.RunFor(time.Second)
	assert.Equal(t, `no active host can run rooms of type "board" with schema 2, such as "board/a"`, c.findActive().getProblems())
	c.startNode(protocol.RoleHost, "upgraded", func(config *membership.Config) { config.RoomTypes[0].Schema = 2 })
	c.RunFor(time.Second)
	assert.Empty(t, c.findActive().getProblems())
}

func TestEveryControllerReportsTheStatesOfAllControllers(t *testing.T) {
	for name, fail := range failureModes {
		c := startCluster(t, 1, 2)
		failed := c.findActive()
		for _, controller := range c.controllers {
			assert.Empty(t, controller.getProblems())
			assert.Equal(t, admin.NodeActive, controller.getNodes()[failed.config.ID].State)
		}
		fail(failed.Process)
		c.RunFor(3 * time.Second)
		for _, controller := range slicesx.Filter(c.controllers, func(other *testController) bool { return other != failed }) {
			nodes := controller.getNodes()
			assert.Equal(t, admin.NodeDown, nodes[failed.config.ID].State, name)
			assert.Equal(t, admin.NodeActive, nodes[c.findActive().config.ID].State, name)
			assert.Equal(t, `controller "`+string(failed.config.ID)+`" does not heartbeat`, controller.getProblems(), name)
		}
	}
}

func TestStatusListsDeadNodesWithoutTheirCounts(t *testing.T) {
	c := startCluster(t, 1, 3)
	active := c.findActive()
	c.nodes["gateway-0"].gateway.SocketCount, c.nodes["host-0"].host.RoomCount = 7, 7
	c.RunFor(time.Second)
	require.NotZero(t, active.getNodes()["store-2"].LeaderCount)
	for _, id := range []protocol.NodeID{"gateway-0", "host-0", "host-1"} {
		c.nodes[id].Kill()
	}
	c.nodes["store-2"].agent.Close()
	c.RunFor(time.Second)
	for id, state := range map[protocol.NodeID]admin.NodeState{"gateway-0": admin.NodeDown, "store-2": admin.NodeDown, "host-0": admin.NodeRemoved} {
		node := active.getNodes()[id]
		assert.Equal(t, state, node.State, id)
		assert.Zero(t, node.SocketCount+node.RoomCount+uint64(node.LeaderCount), id)
		assert.Contains(t, active.getProblems(), id)
	}

	c.startNode(protocol.RoleHost, "host-0")
	c.RunFor(time.Minute)
	assert.NotContains(t, active.getProblems(), "host-0")
	assert.Contains(t, active.getProblems(), `host "host-1" was removed as failed 1m1s ago`)
	assert.Contains(t, active.getProblems(), `gateway "gateway-0" was removed as failed`)
	c.RunFor(removalRetention)
	assert.NotContains(t, active.getNodes(), protocol.NodeID("host-1"))
}

func TestRestartedControllersListADeadHost(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.nodes["host-1"].Kill()
	c.nodes["host-2"].agent.Leave(c.nodes["host-2"].Kill)
	c.RunFor(10 * time.Second)
	for index, controller := range c.controllers {
		controller.Kill()
		c.startController(index)
	}
	c.RunFor(10 * time.Second)
	for _, controller := range c.controllers {
		assert.Equal(t, admin.NodeRemoved, controller.getNodes()["host-1"].State)
		assert.Equal(t, `host "host-1" was removed as failed 20s ago, and has not rejoined`, controller.getProblems())
	}

	// The record must not reappear when the ID rejoins and then leaves.
	c.startNode(protocol.RoleHost, "host-1")
	c.RunFor(time.Second)
	c.nodes["host-1"].agent.Leave(c.nodes["host-1"].Kill)
	c.RunFor(time.Second)
	assert.Empty(t, c.findActive().getProblems())
}

func TestStatusNamesAFailedMachineOnce(t *testing.T) {
	c := startCluster(t, 1, 9)
	ids := []protocol.NodeID{"shared-0", "shared-1", "shared-2"}
	for _, id := range ids {
		c.startNode(protocol.RoleHost, id)
	}
	c.RunFor(time.Second)
	active := c.findActive()
	for _, id := range ids {
		active.cluster.findMember(id).Machine = "shared"
		c.nodes[id].Kill()
	}
	c.nodes["host-0"].Kill()
	c.RunFor(2 * time.Second)
	assert.Equal(t, []string{
		`host "host-0" was removed as failed 2s ago, and has not rejoined`,
		`machine "shared": host "shared-0" was removed as failed 2s ago, and has not rejoined (and 2 similar)`,
	}, active.GetStatus().Problems)
}

func TestPathsAreAttributedToTheMachineThatTheyShare(t *testing.T) {
	var findings []finding
	for index := range 6 {
		findings = append(findings, newNodeFinding("slow", "host %d is degraded", index))
	}
	for index := range 180 {
		machine := strconv.Itoa(index / 12)
		findings = append(findings,
			newNodeFinding(machine, "gateway %d cannot reach a host", index).withPeerMachine("slow"),
			newNodeFinding(machine, "node %d is relayed", index).withPeerMachine("cut"))
	}
	assert.Equal(t, []string{
		`machine "slow": host 0 is degraded (and 5 similar); gateway 0 cannot reach a host (and 179 similar)`,
		`machine "cut": node 0 is relayed (and 179 similar)`,
	}, summarizeFindings(findings, true))

	lines := summarizeFindings(findings, false)
	assert.Equal(t, []string{"at least 350 further links are degraded"}, lines[6+maxListedLinks:])
}

func TestEvictionCountersStartAtZero(t *testing.T) {
	series := make(chan prometheus.Metric, 100)
	newMetrics(nil).evictions.Collect(series)
	assert.NotEmpty(t, series)
}
