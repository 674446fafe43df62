package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func TestLastReadyControllerWaitsUntilMembersReachAnother(t *testing.T) {
	for expectedReason, unreachable := range map[string][]protocol.NodeID{
		"waiting for the system shard":    listIDs(protocol.RoleStore, 3),
		`host "host-1" has not connected`: {"host-1"},
	} {
		c := startCluster(t, 1, 3)
		active := c.controllers[0]
		require.True(t, active.IsActive())
		c.waitUntil(time.Second, "a standby may stop", func() bool { return c.controllers[1].RequestStop() == nil })

		c.controllers[1].Kill()
		c.controllers[2].Kill()
		c.partitionMachine("controller-1", unreachable...)
		c.startController(1)
		c.RunFor(5 * time.Second)
		require.ErrorContains(t, c.controllers[1].CheckReady(), expectedReason)
		require.ErrorContains(t, active.RequestStop(), "no other controller is ready")

		for _, id := range unreachable {
			c.Network.SetBlocked("controller-1", string(id), false)
			c.Network.SetBlocked(string(id), "controller-1", false)
		}
		c.waitUntil(10*time.Second, "the stop is granted", func() bool { return active.RequestStop() == nil })
		require.NoError(t, c.controllers[1].CheckReady())
	}
}

func TestActiveControllerMayStopBesideReadyStandbys(t *testing.T) {
	c := startCluster(t, 1, 3)
	active := c.controllers[0]
	require.True(t, active.IsActive())
	c.waitUntil(time.Second, "the stop is granted", func() bool { return active.RequestStop() == nil })
}

// requestControllerStops repeats the requests of all running controllers for 5 s, and ends each one whose request is granted.
func (c *testCluster) requestControllerStops() (runningCount int) {
	isRunning := func(controller *testController) bool { return !controller.IsDead() }
	for range 20 {
		for _, controller := range slicesx.Filter(c.controllers, isRunning) {
			if controller.RequestStop() == nil {
				controller.Kill()
			}
		}
		c.RunFor(250 * time.Millisecond)
	}
	return slicesx.Count(c.controllers, isRunning)
}

func TestOneControllerStaysUntilAllStoresHaveAnnouncedTheirStop(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 1)
		require.Equal(t, 1, c.requestControllerStops())

		for _, id := range listIDs(protocol.RoleStore, 2) {
			c.nodes[id].agent.Leave(func() {})
		}
		c.nodes["store-2"].Pause()
		require.Equal(t, 1, c.requestControllerStops(), "store-2 is only silent")

		c.nodes["store-2"].Resume()
		c.RunFor(time.Second)
		c.nodes["store-2"].agent.Leave(func() {})
		require.Zero(t, c.requestControllerStops())
	})
}

func TestAnnouncedStopEndsWithALaterProcessOfTheStore(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].agent.Leave(func() {})
	}
	c.RunFor(2 * time.Second)
	require.True(t, c.controllers[0].cluster.areAllStoresStopping())
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].Kill()
	}

	// Without a quorum, no view lists the new process.
	restarted := c.startNode(protocol.RoleStore, "store-0", func(config *membership.Config) { config.InitialView = c.nodes["store-0"].disk })
	restarted.server.Stall()
	c.RunFor(time.Second)
	restarted.Kill()
	c.RunFor(time.Second)
	require.False(t, c.controllers[0].cluster.areAllStoresStopping())
}

func TestControllerThatCannotReadTheFormatAllowsNoStop(t *testing.T) {
	c := startCluster(t, 1, 2)
	active := c.findActive()
	c.RunFor(time.Second)
	for _, p := range active.cluster.peers.all {
		if p.Role == protocol.RoleController && p.ID != active.config.ID {
			p.readableFormat = protocol.MinPeerFormat
		}
	}
	require.ErrorContains(t, active.RequestStop(), "no other controller is ready")
	require.Contains(t, strings.Join(active.GetStatus().Problems, "\n"), "reads only format 5")
}
