package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) waitForState(timeout time.Duration, id protocol.NodeID, state protocol.MemberState) {
	c.t.Helper()
	c.waitUntil(timeout, "the state changes", func() bool { return c.view.FindByID(id).State == state })
}

func startClusterWithDegradedHost(t *testing.T) *testCluster {
	c := startCluster(t, 1, 3)
	c.delayAcknowledgments("host-0")
	require.Equal(t, protocol.MemberDegraded, c.view.FindByID("host-0").State)
	return c
}

func TestDegradedHostReturnsAtOnceWhenItIsTheLast(t *testing.T) {
	c := startClusterWithDegradedHost(t)
	c.nodes["host-1"].Kill()
	c.nodes["host-2"].agent.RequestDrain()
	c.waitForState(200*time.Millisecond, "host-0", protocol.MemberActive)
	assert.Contains(t, c.findActive().getProblems(), `host "host-0" stays in service for lack of others`)
}

func TestOnlyHostOfARoomTypeIsNotDegraded(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.startNode(protocol.RoleHost, "upgraded", func(config *membership.Config) { config.RoomTypes[0].Schema = 2 })
	c.RunFor(2 * time.Second)
	c.delayAcknowledgments("upgraded")
	assert.Equal(t, protocol.MemberActive, c.view.FindByID("upgraded").State)
}

func TestDegradedHostCanDrain(t *testing.T) {
	c := startClusterWithDegradedHost(t)
	c.nodes["host-0"].agent.RequestDrain()
	c.waitForState(time.Second, "host-0", protocol.MemberDraining)
	c.Network.Heal()
	c.assertViewIsStable(time.Minute)
}

func TestDeployDoesNotPreferAHostThatHasJustReturnedToService(t *testing.T) {
	c := startCluster(t, 1, 4)
	for _, id := range listIDs(protocol.RoleHost, 4) {
		c.nodes[id].host.RoomCount = 100
	}
	c.startNode(protocol.RoleHost, "returned")
	c.startNode(protocol.RoleHost, "restarted")
	c.RunFor(2 * time.Second)
	c.delayAcknowledgments("returned")
	c.waitForState(time.Second, "returned", protocol.MemberDegraded)
	c.Network.Heal()
	c.waitForState(time.Minute, "returned", protocol.MemberActive)
	c.nodes["host-0"].agent.RequestDrain()
	c.waitForState(time.Second, "host-0", protocol.MemberDraining)
	assert.Greater(t, c.view.FindByID("restarted").Weight, uint32(baseWeight))
	assert.EqualValues(t, baseWeight, c.view.FindByID("returned").Weight)
}

func TestTakeoverKeepsTheReasonAndTheHoldTime(t *testing.T) {
	c := startClusterWithDegradedHost(t)
	c.Network.Heal()
	c.RunFor(10 * time.Second)
	c.findActive().Kill()
	c.assertViewIsStable(5 * time.Second)
	require.Len(t, c.findActive().GetStatus().Notes, 1)
	assert.Regexp(t, `"host-0" returns to service in [56]s .* delays its links`, c.findActive().GetStatus().Notes[0])
	c.waitForState(7*time.Second, "host-0", protocol.MemberActive)
}

func TestDegradedStoreKeepsItsReplicasAndCanFail(t *testing.T) {
	c := startStoreCluster(t, 4)
	replicaCounts, _ := countPlacements(c.view.Shards)
	c.delayAcknowledgments("store-3")
	nextReplicaCounts, leaderCounts := countPlacements(c.view.Shards)
	assert.Equal(t, replicaCounts, nextReplicaCounts)
	assert.Zero(t, leaderCounts["store-3"])
	c.nodes["store-3"].Kill()
	c.waitForState(3*time.Second, "store-3", protocol.MemberDown)
}

func TestStoreIsNotDegradedWhileItOrTheOthersAreBusy(t *testing.T) {
	for _, busyStores := range [][]protocol.NodeID{{"store-3"}, listIDs(protocol.RoleStore, 3)} {
		c := startStoreCluster(t, 4)
		for _, id := range busyStores {
			c.nodes[id].storeCPUPermille = 950
		}
		c.delayAcknowledgments("store-3")
		assert.Equal(t, protocol.MemberActive, c.view.FindByID("store-3").State)
	}
}

func TestDistantZoneIsNotDegraded(t *testing.T) {
	c := newTestCluster(t, 1, 3, Config{})
	ids := slices.Concat(listIDs(protocol.RoleController, 3), listIDs(protocol.RoleStore, 3))
	for _, distant := range []string{"host-0", "store-0", "gateway-0"} {
		for _, id := range ids {
			latency := simenv.Latency{Min: 30 * time.Millisecond, Max: 34 * time.Millisecond}
			c.Network.SetLatency(distant, string(id), latency)
			c.Network.SetLatency(string(id), distant, latency)
		}
	}
	for _, role := range []protocol.Role{protocol.RoleStore, protocol.RoleHost, protocol.RoleGateway} {
		c.startNodes(role, 3)
	}
	c.initializeStores(3)
	c.assertViewIsStable(2 * time.Minute)
	assert.Empty(t, c.findActive().getProblems())
}

func TestSlowHostHasALongerTimeoutUnlessAGatewayMissesIt(t *testing.T) {
	for _, isMissed := range []bool{false, true} {
		c := startClusterWithDegradedHost(t)
		c.nodes["host-0"].Pause()
		if isMissed {
			c.nodes["gateway-0"].gateway.UnreachableHosts = []protocol.Incarnation{c.nodes["host-0"].agent.Incarnation()}
		} else {
			c.assertViewIsStable(diagnosis.SlowHostTimeout - 200*time.Millisecond)
		}
		c.waitUntilRemoved(600*time.Millisecond, "host-0")
	}
}
