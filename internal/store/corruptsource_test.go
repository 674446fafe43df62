package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

func TestCanceledForcedRecoveryKeepsACorruptDatabase(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	source := c.nodes[0]
	rooms := c.createRandomRooms()
	for _, n := range c.nodes {
		c.powerOff(n)
	}
	c.startNode(source)
	c.world.RunFor(3 * time.Second)
	names, err := source.disk.List(dataDir + "/room-state")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") { // Without its footer, no block of a table can be found.
			path := dataDir + "/room-state/" + name
			info, err := source.disk.Stat(path)
			require.NoError(t, err)
			flipByte(t, source.disk, path, info.Size()-1)
		}
	}
	c.corruptHeader(source, rooms[500])
	require.Contains(t, c.sendOrder(source.config.ID, protocol.Order{Kind: protocol.OrderForceRecover, Shard: 1}), "has been canceled")
	isQuarantined := func() bool {
		names, err := source.disk.List(dataDir)
		require.NoError(t, err)
		return slices.ContainsFunc(names, roomstate.IsQuarantineName)
	}
	c.world.RunFor(5 * time.Second)
	require.False(t, isQuarantined())

	for _, n := range c.nodes[1:] {
		c.startNode(n)
	}
	c.waitUntil(isQuarantined)
	c.waitUntilReady()
	c.world.RunFor(3 * time.Second)
	require.Zero(t, source.readMetric("roomd_store_unrepairable_damage"))
	require.False(t, c.controller.Reports[source.config.ID].HasCorruptState)
}
