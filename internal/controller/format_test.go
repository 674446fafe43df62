package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestNewClusterHasTheLatestFormatAcrossControllerRestarts(t *testing.T) {
	c := startCluster(t, 1, 1)
	require.Equal(t, protocol.LatestFormat, c.nodes["host-0"].agent.View().Format)
	for index, controller := range c.controllers {
		controller.Kill()
		c.startController(index)
	}
	host := c.startNode(protocol.RoleHost, "host-1")
	c.waitUntilAllJoined(5 * time.Second)
	require.Equal(t, protocol.LatestFormat, host.agent.View().Format)
}

func TestFormatRisesAfterEveryMemberHasReadItForTheDelay(t *testing.T) {
	for _, id := range []protocol.NodeID{"host-0", "gateway-0", "store-0"} {
		active := startCluster(t, 1, 1).findActive()
		var upgrade formatUpgrade
		var now env.Instant
		planFormat := func(readableFormat protocol.Format, elapsed time.Duration) protocol.Format {
			active.cluster.findMember(id).readableFormat = readableFormat
			now = now.Add(elapsed)
			d := newDraft(active.cluster, &active.config)
			d.Format = protocol.FormatInitial
			upgrade.updateFormat(d, now)
			return d.Format
		}
		require.Equal(t, protocol.FormatInitial, planFormat(0, 0))
		require.Equal(t, protocol.FormatInitial, planFormat(0, time.Hour), "the member has never connected")
		require.Equal(t, protocol.FormatInitial, planFormat(protocol.LatestFormat, time.Hour))
		require.Equal(t, protocol.FormatInitial, planFormat(protocol.FormatInitial, time.Minute), "a rollback restarts the delay")
		require.Equal(t, protocol.FormatInitial, planFormat(protocol.LatestFormat, time.Hour))
		require.Equal(t, protocol.FormatInitial, planFormat(protocol.LatestFormat, formatUpgradeDelay-time.Second))
		require.Equal(t, protocol.LatestFormat, planFormat(protocol.LatestFormat, time.Second))
	}
}

func TestNodeThatCannotReadTheFormatIsNotAdmitted(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.findActive().cluster.view.Format = protocol.LatestFormat + 1
	clear(c.encodedViews) // The host may get the altered view under its previous version.
	host := c.startNode(protocol.RoleHost, "host-1")
	c.assertViewIsStable(time.Second)
	require.ErrorContains(t, host.agent.CheckReady(), `host "host-1" reads only format`)
}
