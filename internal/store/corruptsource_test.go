package store_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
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
	isQuarantined := func() bool { return c.hasQuarantinedDatabase(source) }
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

func TestKeptDatabaseIsReplacedOnlyAfterItsPeersCanElectALeader(t *testing.T) {
	c, source := startSoleVoter(t)
	c.createRandomRooms()
	c.powerOff(source)
	toggleCorruption := func() {
		names, err := source.disk.List(dataDir + "/room-state")
		require.NoError(t, err)
		for _, name := range names {
			path := dataDir + "/room-state/" + name
			info, err := source.disk.Stat(path)
			require.NoError(t, err)
			if strings.HasSuffix(name, ".sst") && info.Size() > 20<<10 {
				flipByte(t, source.disk, path, info.Size()/4)
			}
		}
	}
	toggleCorruption()
	c.startNode(source)
	c.world.RunFor(3200 * time.Millisecond) // A health check of the database then falls within the change of voters.
	require.Equal(t, 1, source.readMetric("roomd_store_unrepairable_damage"))
	toggleCorruption() // Snapshots now succeed, as if only a Bloom filter were corrupt.

	for _, n := range c.nodes[1:] {
		c.world.Network.SetLatency("store-0", string(n.config.ID), simenv.Latency{Min: 200 * time.Millisecond})
	}
	view := *c.controller.View().View
	view.Version++
	placement := protocol.ShardPlacement{Stores: []protocol.NodeID{"store-0", "store-1", "store-2"}, PreferredLeader: "store-0"}
	view.Shards = slices.Repeat([]protocol.ShardPlacement{placement}, len(view.Shards))
	c.controller.SetView(&view)
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(source) })
	c.world.Network.Heal()
	c.waitUntilReady()
}

func TestRestartKeepsTheCorruptDatabaseOfTheLastReplica(t *testing.T) {
	if knownissue.ExpectFailure(t, `the last replica has renamed its database`) {
		return
	}
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	source := c.nodes[0]
	rooms := c.createRandomRooms()
	for _, n := range c.nodes {
		c.powerOff(n)
	}
	c.corruptHeader(source, rooms[500])
	c.startNode(source)
	c.world.RunFor(3 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(source), "the last replica has renamed its database")
}

func (c *cluster) hasQuarantinedDatabase(n *storeNode) bool {
	names, err := n.disk.List(dataDir)
	require.NoError(c, err)
	return slices.ContainsFunc(names, roomstate.IsQuarantineName)
}
