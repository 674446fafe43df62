package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) startGateway(id protocol.NodeID, loopCount int) *testNode {
	gateway := c.startNode(protocol.RoleGateway, id, func(config *membership.Config) { config.LoopCount = loopCount })
	c.waitUntilAllJoined(time.Second)
	return gateway
}

func TestHostWindowsFollowTheLoopCountsOfTheGateways(t *testing.T) {
	c := newTestCluster(t, 1, 3, Config{})
	c.startNodes(protocol.RoleStore, 3)
	c.initializeStores(3)
	stopGateway := func(id protocol.NodeID) {
		c.nodes[id].agent.Leave(c.nodes[id].Kill)
		c.waitUntilRemoved(time.Second, id)
	}
	c.startGateway("small", hostring.MinLoopCount-1)
	assert.False(t, c.view.HasHostWindows)
	c.startGateway("large", hostring.MinLoopCount)
	assert.True(t, c.view.HasHostWindows, "the view that admits the gateway has windows")

	c.findActive().Kill()
	c.waitUntil(2*time.Second, "another controller is active", func() bool { return c.findActive() != nil })
	stopGateway("small")
	stopGateway("large")
	assert.True(t, c.view.HasHostWindows, "the windows outlast a restart of all gateways")
	c.startGateway("next", 1)
	assert.False(t, c.view.HasHostWindows)
}

func TestHostWindowsWaitForTheFormat(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.startGateway("large", hostring.MinLoopCount)
	active := c.findActive()
	d := newDraft(active.cluster, &active.config)
	d.Format, d.HasHostWindows = protocol.MinPeerFormat, false
	d.updateHostWindows()
	assert.False(t, d.HasHostWindows)
}

func TestSheddingWithHostWindowsPairsNeighbors(t *testing.T) {
	m := startLoadModel(t, 64, roomLoad{300, 100}, roomLoad{900, 100}, roomLoad{})
	m.startGateway("large", hostring.MinLoopCount)
	for id := range m.rooms {
		host := m.nodes[id]
		executeOrder := host.onOrder
		host.onOrder = func(order *protocol.Order) ([]byte, error) {
			for _, share := range order.Shares {
				assert.False(t, m.view.AreDistant(host.agent.Incarnation(), share.Target))
			}
			return executeOrder(order)
		}
	}
	m.RunFor(15 * time.Second)
	lowest, highest := m.measureSpread(protocol.ResourceCPU)
	assert.Less(t, highest, 1.25)
	assert.Greater(t, lowest, 0.7)
}

// BenchmarkRollingDeployWithHostWindows compares deploys for gateways of 1 loop, which have no windows, and of 24.
func BenchmarkRollingDeployWithHostWindows(b *testing.B) {
	for _, d := range []deployment{{120, 1, 1, "new"}, {120, 0, 6, "new"}, {300, 30, 30, "new"}, {300, 0, 30, "new"}, {600, 0, 30, "new"}} {
		for _, loopCount := range []int{1, 24} {
			b.Run(fmt.Sprintf("%+v/loops=%d", d, loopCount), func(b *testing.B) {
				for b.Loop() {
					c := startCluster(b, 1, d.hostCount)
					c.startGateway("measured", loopCount)
					require.Equal(b, loopCount >= hostring.MinLoopCount, c.view.HasHostWindows)
					version := c.view.Version
					movesPerRoom, peakLoad := d.runRollout(c)
					b.ReportMetric(movesPerRoom, "moves/room")
					b.ReportMetric(peakLoad, "peak/mean")
					b.ReportMetric(float64(c.view.Version-version), "views")
				}
			})
		}
	}
}
