package store_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestLowStoreTakesOnlyASnapshotThatFits(t *testing.T) {
	const commitCount = 5000
	c := startCluster(t, 1, frequentCheckpoints)
	n := c.nodes[2]
	c.executeAll(newAcquire(room, hostA))
	c.setIsolated(n, true)
	for _, commit := range newCommits(1, commitCount) {
		c.executeAll(commit)
	}
	c.setFreeBytes(store.DefaultDiskReserveBytes/2+100_000, n)
	c.setIsolated(n, false)
	hasSnapshot := func() bool { return n.readMetric("roomd_store_raft_snapshots_installed_total") > 0 }
	c.world.RunFor(5 * time.Second)
	require.False(t, hasSnapshot(), "the snapshot would exhaust the disk")

	deletion := newCommit(room, 1, commitCount+1)
	deletion.Batch.Writes = []protocol.Write{{Kind: protocol.WriteDeleteRange, Key: []byte("0"), Value: []byte("9")}}
	c.executeAll(deletion)
	c.world.RunFor(20 * time.Second)
	require.True(t, hasSnapshot())
}

// startSoleVoter returns a store that has the only replica of each shard.
func startSoleVoter(t *testing.T) (*cluster, *storeNode) {
	c := startCluster(t, 1, store.Config{CheckpointInterval: 10 * time.Second})
	view := *c.controller.View().View
	view.Version++
	view.Shards = nil
	for range 1 + dataShardCount {
		view.Shards = append(view.Shards, protocol.ShardPlacement{Stores: []protocol.NodeID{"store-0"}, PreferredLeader: "store-0"})
	}
	c.controller.SetView(&view)
	c.world.RunFor(3 * time.Second)
	return c, c.nodes[0]
}

// createRandomRooms stores more rooms in one shard than the cache holds. Their IDs do not compress.
func (c *cluster) createRandomRooms() (rooms []protocol.RoomID) {
	random := rand.NewChaCha8([32]byte{})
	for len(rooms) < 1000 {
		name := make([]byte, 100)
		_, _ = random.Read(name)
		if id := protocol.RoomID(fmt.Sprintf("board/%04d%x", len(rooms), name)); id.Shard(dataShardCount) == 1 {
			rooms = append(rooms, id)
			c.executeAll(newAcquire(id, hostA))
		}
	}
	c.world.RunFor(20 * time.Second)
	return rooms
}

// corruptHeader damages the last key that names room id in each table. For a room without values, that is its header's.
func (c *cluster) corruptHeader(n *storeNode, id protocol.RoomID) {
	names, err := n.disk.List(dataDir + "/room-state")
	require.NoError(c, err)
	for _, name := range names {
		if !strings.HasSuffix(name, ".sst") {
			continue
		}
		path := dataDir + "/room-state/" + name
		file, err := n.disk.Open(path)
		require.NoError(c, err)
		data, err := io.ReadAll(file)
		require.NoError(c, err)
		require.NoError(c, file.Close())
		if offset := bytes.LastIndex(data, []byte(id[100:116])); offset >= 0 {
			flipByte(c.T, n.disk, path, int64(offset))
		}
	}
}

func TestCorruptHeaderOfASoleVoterFailsOnlyItsRooms(t *testing.T) {
	c, n := startSoleVoter(t)
	rooms := c.createRandomRooms()
	damaged := rooms[500]
	c.powerOff(n)
	c.corruptHeader(n, damaged)
	c.startNode(n)
	c.executeAll(newCommit(rooms[0], 1, 1))

	isAcquired := c.submitAll(newAcquire(damaged, hostA))
	c.newClient("other").Submit(newCommit(damaged, 1, 1), func(protocol.Result) { t.Error("the commit has a result") })
	c.world.RunFor(3 * time.Second)
	require.False(t, isAcquired())
	c.executeAll(newCommit(rooms[999], 1, 1))
	c.requireCommits(rooms[999], 1)
	require.True(t, c.controller.Reports["store-0"].HasCorruptState)
}

func TestSoleVoterReplaysACommitOfARoomWithACorruptHeader(t *testing.T) {
	c, n := startSoleVoter(t)
	view := *c.controller.View().View
	view.Version, view.Format = view.Version+1, protocol.Format7
	c.controller.SetView(&view)
	rooms := c.createRandomRooms()
	c.executeAll(newCommit(rooms[500], 1, 1))
	c.powerOff(n)
	c.corruptHeader(n, rooms[500])
	c.startNode(n)
	c.world.RunFor(3 * time.Second)
	require.NoError(t, n.CheckReady())
	c.executeAll(newCommit(rooms[999], 1, 1))

	c.world.RunFor(20 * time.Second) // A checkpoint releases the log.
	c.powerOff(n)                    // This reverts the flipped byte, which was not synced.
	c.startNode(n)
	c.requireCommits(rooms[500], 1)
}

func TestForcedRecoveryRestartsAShardWhoseLogHasACommitOfARoomWithACorruptHeader(t *testing.T) {
	c, n := startSoleVoter(t)
	rooms := c.createRandomRooms()
	c.executeAll(newCommit(rooms[500], 1, 1))
	c.executeAll(newCommit(rooms[999], 1, 1))
	c.powerOff(n)
	c.corruptHeader(n, rooms[500])
	c.startNode(n)
	c.world.RunFor(3 * time.Second)
	const shard = 1
	require.Contains(t, c.forceRecovery(n.config.ID, shard), "restart the store first")

	c.powerOff(n)
	c.corruptHeader(n, rooms[500]) // The power loss has reverted the flipped byte, which was not synced.
	c.startNode(n)
	c.world.RunFor(3 * time.Second)
	require.Empty(t, c.forceRecovery(n.config.ID, shard))
	header := c.execute(protocol.Command{Operation: protocol.OpInspect, Room: rooms[999]}).Header
	require.Len(t, c.execute(newLoad(rooms[999], header.Epoch, 1)).Page.Entries, 1)
	c.client.Submit(newAcquire(rooms[500], hostB), func(result protocol.Result) { t.Errorf("the unreadable room has a result: %+v", result) })
	c.world.RunFor(3 * time.Second)
	require.False(t, c.hasQuarantinedDatabase(n))
}
