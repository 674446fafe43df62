package store_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// backupReader sends the requests of a continuous backup for the shard of room.
type backupReader struct {
	*cluster
	id       uint64
	endpoint *link.Endpoint
	reply    *protocol.ExportReply
}

func (c *cluster) newBackupReader(id uint64) *backupReader {
	identity := protocol.Identity{Cluster: c.controller.View().Cluster, Node: "admin", Role: protocol.RoleAdmin}
	return &backupReader{cluster: c, id: id, endpoint: link.NewEndpoint(c.world.NewProcess("admin"), identity, nil, slog.New(slog.DiscardHandler))}
}

func (r *backupReader) OnMessage(_ *link.Link, message protocol.Message) {
	r.reply = message.(*protocol.ExportReply)
}

func (*backupReader) OnClose(*link.Link, error) {}

func (r *backupReader) sendRequest(n *storeNode, request protocol.ExportRequest) *protocol.ChangeReply {
	r.Helper()
	request.Shard, request.Reader = room.Shard(dataShardCount), r.id
	l := r.endpoint.Dial(n.config.ListenAddress, 0, protocol.ClassBulk, r)
	defer l.Close()
	r.reply = nil
	l.Send(&request)
	r.waitUntil(func() bool { return r.reply != nil })
	require.Empty(r, r.reply.Error)
	return r.reply.Changes
}

func (r *backupReader) readIncrement(leader *storeNode, since *protocol.LogPosition) *protocol.ChangeReply {
	r.Helper()
	return r.sendRequest(leader, protocol.ExportRequest{Content: protocol.ExportIncrement, Since: since})
}

// renewLeasesFor renews the leases on every store once per second.
func (r *backupReader) renewLeasesFor(duration time.Duration, index uint64) {
	for range duration / time.Second {
		for _, n := range r.nodes {
			r.sendRequest(n, protocol.ExportRequest{RenewedLeases: []protocol.ShardPosition{{Shard: room.Shard(dataShardCount), Index: index}}})
		}
		r.world.RunFor(time.Second)
	}
}

func requireDelta(t *testing.T, reply *protocol.ChangeReply, writeCount int) {
	t.Helper()
	require.Len(t, reply.Parts, 1)
	require.True(t, reply.Parts[0].IsDelta, "the room was exported whole")
	require.Len(t, reply.Parts[0].Writes, writeCount)
}

func TestPositionExpiresIfAllDisksReturnToACopy(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	reader, leader := c.newBackupReader(1), c.nodes[0]
	restartStores := func(whileStopped func(*storeNode)) {
		for _, n := range c.nodes {
			c.powerOff(n)
			whileStopped(n)
		}
		for _, n := range c.nodes {
			c.startNode(n)
		}
		c.waitUntilReady()
		c.moveLeaders(leader)
	}
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))
	copied := reader.readIncrement(leader, nil).Position
	copies := map[*storeNode]*vfs.MemFS{}
	restartStores(func(n *storeNode) { copies[n] = n.disk.CrashClone(vfs.CrashCloneCfg{}) })
	c.executeAll(newCommit(room, 1, 2))
	discarded := reader.readIncrement(leader, &copied).Position

	c.client.Close() // A client that knows of the discarded commit would stop the shard.
	c.client = c.newClient("restarted")
	restartStores(func(n *storeNode) { n.disk = copies[n] })
	for _, commit := range newCommits(2, 20) {
		c.executeAll(commit)
	}
	reply := reader.readIncrement(leader, &discarded)
	require.Greater(t, reply.Position.Index, discarded.Index)
	require.True(t, reply.IsExpired)
	require.False(t, reader.readIncrement(leader, &copied).IsExpired)

	c.world.RunFor(time.Minute) // A checkpoint stores the lineage.
	restartStores(func(*storeNode) {})
	require.True(t, reader.readIncrement(leader, &discarded).IsExpired)
	require.False(t, reader.readIncrement(leader, &reply.Position).IsExpired)
}

func TestLeaseRetainsTheHistoryOfASlowBackupBesideAFastOne(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	slow, fast, leader := c.newBackupReader(1), c.newBackupReader(2), c.nodes[0]
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))
	base := slow.readIncrement(leader, nil).Position
	position := base
	for _, commit := range newCommits(2, 4) {
		c.executeAll(commit)
		position = fast.readIncrement(leader, &position).Position
		slow.renewLeasesFor(20*time.Second, 0) // It has not saved its base yet.
	}
	requireDelta(t, slow.readIncrement(leader, &base), 3)

	c.world.RunFor(time.Minute)
	require.False(t, slow.readIncrement(leader, &base).Parts[0].IsDelta, "the history outlived its leases")
}

func TestNewLeaderExportsADelta(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	reader := c.newBackupReader(1)
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))
	position := reader.readIncrement(c.nodes[0], nil).Position
	reader.renewLeasesFor(time.Minute, position.Index)
	c.executeAll(newCommit(room, 1, 2))
	c.moveLeaders(c.nodes[1])
	reply := reader.readIncrement(c.nodes[1], &position)
	requireDelta(t, reply, 1)

	// A restarted store catches up before the first renewal reaches it.
	c.powerOff(c.nodes[0])
	c.executeAll(newCommit(room, 1, 3))
	c.startNode(c.nodes[0])
	c.waitUntilReady()
	reader.renewLeasesFor(10*time.Second, reply.Position.Index)
	c.moveLeaders(c.nodes[0])
	requireDelta(t, reader.readIncrement(c.nodes[0], &reply.Position), 1)
}
