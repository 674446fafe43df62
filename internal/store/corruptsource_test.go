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
	require.Contains(t, c.forceRecovery(source.config.ID, 1), "has been canceled")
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

// startCorruptStores stops all stores, and restarts the first storeCount with a corrupt block that has the header of rooms[500].
func startCorruptStores(t *testing.T, storeCount int) (c *cluster, rooms []protocol.RoomID) {
	c = startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	rooms = c.createRandomRooms()
	c.executeAll(newCommit(rooms[0], 1, 1))
	for _, n := range c.nodes {
		c.powerOff(n)
	}
	for _, n := range c.nodes[:storeCount] {
		c.corruptHeader(n, rooms[500])
		c.startNode(n)
	}
	return c, rooms
}

func TestRestartKeepsTheCorruptDatabaseOfTheLastReplica(t *testing.T) {
	c, rooms := startCorruptStores(t, 1)
	source := c.nodes[0]
	c.world.RunFor(10 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(source), "the last replica has renamed its database")

	require.Empty(t, c.forceRecovery(source.config.ID, 1))
	header := c.execute(protocol.Command{Operation: protocol.OpInspect, Room: rooms[0]}).Header
	require.Equal(t, protocol.FencedOwner, header.Owner)
	require.Len(t, c.execute(newLoad(rooms[0], header.Epoch, header.CommitSeq)).Page.Entries, 1)
}

func TestStoresKeepTheirDatabasesIfAllAreCorrupt(t *testing.T) {
	c, rooms := startCorruptStores(t, 3)
	c.world.RunFor(15 * time.Second)
	require.False(t, slices.ContainsFunc(c.nodes, c.hasQuarantinedDatabase))
	c.requireCommits(rooms[0], 1)
}

func TestTwoCorruptStoresAreRepairedOneAtATime(t *testing.T) {
	c, rooms := startCorruptStores(t, 2)
	c.startNode(c.nodes[2])
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(c.nodes[0]) && c.hasQuarantinedDatabase(c.nodes[1]) })
	c.waitUntilReady()
	c.requireCommits(rooms[0], 1)
	c.requireCommits(rooms[500], 0)
}

func TestCorruptStoreOfTwoVotersIsRepairedOnceAThirdHasJoined(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	setStores := func(stores ...protocol.NodeID) {
		view := *c.controller.View().View
		view.Version++
		view.Shards = slices.Repeat([]protocol.ShardPlacement{{Stores: stores, PreferredLeader: "store-0"}}, len(view.Shards))
		c.controller.SetView(&view)
	}
	setStores("store-0", "store-1")
	rooms, corrupt := c.createRandomRooms(), c.nodes[0]
	c.powerOff(corrupt)
	c.corruptHeader(corrupt, rooms[500])
	c.startNode(corrupt)
	c.world.RunFor(15 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(corrupt))
	c.requireCommits(rooms[500], 0)

	setStores("store-0", "store-1", "store-2")
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(corrupt) })
	c.waitUntilReady()
}

func TestCorruptStoreKeepsItsVoteUntilTheQuorumDoesNotNeedIt(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	rooms, corrupt := c.createRandomRooms(), c.nodes[0]
	c.powerOff(corrupt)
	c.corruptHeader(corrupt, rooms[500])
	c.startNode(corrupt)
	c.world.RunFor(2 * time.Second)
	c.powerOff(c.nodes[2])
	c.world.RunFor(15 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(corrupt))
	require.Zero(t, corrupt.readMetric("roomd_store_led_shards"), "the intact store leads")
	c.requireCommits(rooms[500], 0)
	c.executeAll(newCommit(rooms[0], 1, 1))

	c.startNode(c.nodes[2])
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(corrupt) })
	c.waitUntilReady()
}

func TestPauseOfACorruptStoreDoesNotCountTowardItsRedundancy(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	rooms, corrupt := c.createRandomRooms(), c.nodes[0]
	c.powerOff(corrupt)
	c.corruptHeader(corrupt, rooms[500])
	c.startNode(corrupt)
	c.world.RunFor(5500 * time.Millisecond)
	require.Equal(t, 1, corrupt.readMetric("roomd_store_unrepairable_damage"))
	corrupt.process.Pause()
	c.powerOff(c.nodes[2])
	c.world.RunFor(10 * time.Second)
	corrupt.process.Resume()
	c.world.RunFor(15 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(corrupt))
	c.executeAll(newCommit(rooms[0], 1, 1))

	c.startNode(c.nodes[2])
	c.waitUntil(func() bool { return c.hasQuarantinedDatabase(corrupt) })
	c.waitUntilReady()
}

// See journal/bugs/corrupt-store-misjudges-its-redundancy.md.
func TestCorruptStoreKeepsItsDatabaseIfAPeerStopsSyncingLateInTheDelay(t *testing.T) {
	if knownissue.ExpectFailure(t, `the store replaced a database that the quorum needs`) {
		return
	}
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	rooms, corrupt := c.createRandomRooms(), c.nodes[0]
	c.powerOff(corrupt)
	c.corruptHeader(corrupt, rooms[500])
	c.startNode(corrupt)
	c.world.RunFor(5500 * time.Millisecond)
	require.Equal(t, 1, corrupt.readMetric("roomd_store_unrepairable_damage"))
	c.nodes[2].process.DiskLatency = simenv.Latency{Min: time.Hour, Max: time.Hour}
	c.executeAll(newCommit(rooms[0], 1, 1))
	require.False(t, c.hasQuarantinedDatabase(corrupt))
	c.world.RunFor(15 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(corrupt), "the store replaced a database that the quorum needs")
}

// See journal/bugs/corruption-with-two-voters-stops-all-shards.md.
func TestShardOfTwoVotersCommitsToARoomWhoseHeaderIsCorruptOnOne(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	view := *c.controller.View().View
	view.Version, view.Format = view.Version+1, protocol.Format7
	placement := protocol.ShardPlacement{Stores: []protocol.NodeID{"store-0", "store-1"}, PreferredLeader: "store-1"}
	view.Shards = slices.Repeat([]protocol.ShardPlacement{placement}, len(view.Shards))
	c.controller.SetView(&view)
	rooms, corrupt := c.createRandomRooms(), c.nodes[0]
	c.powerOff(corrupt)
	c.corruptHeader(corrupt, rooms[500])
	c.startNode(corrupt)
	c.executeAll(newCommit(rooms[500], 1, 1))
	c.world.RunFor(3 * time.Second)
	require.NoError(t, corrupt.CheckReady())
	c.executeAll(newCommit(rooms[999], 1, 1))
}

func TestStoreRefusesToRestartAShardEmptyBesideARenamedDatabase(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	source := c.nodes[0]
	c.executeAll(newAcquire(room, hostA))
	for _, n := range c.nodes {
		c.powerOff(n)
	}
	renamed, err := roomstate.QuarantineDirectory(source.disk, dataDir+"/room-state")
	require.NoError(t, err)
	c.startNode(source)
	c.world.RunFor(3 * time.Second)
	const shard = 1
	require.Contains(t, c.forceRecovery(source.config.ID, shard), renamed)

	require.NoError(t, source.disk.RemoveAll(renamed))
	require.Empty(t, c.forceRecovery(source.config.ID, shard))
}

func (c *cluster) hasQuarantinedDatabase(n *storeNode) bool {
	names, err := n.disk.List(dataDir)
	require.NoError(c, err)
	return slices.ContainsFunc(names, roomstate.IsQuarantineName)
}

func TestCorruptStoreKeepsItsDatabaseIfItsPeersHaveNotNoticedTheirOwnCorruption(t *testing.T) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	rooms, first := c.createRandomRooms(), c.nodes[2]
	for _, n := range c.nodes[:2] { // Their next scrubs are hours away.
		c.corruptHeader(n, rooms[100])
	}
	c.powerOff(first)
	c.corruptHeader(first, rooms[900])
	c.startNode(first)
	c.world.RunFor(30 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(first), "the store has given up the last readable copy of a room")
}
