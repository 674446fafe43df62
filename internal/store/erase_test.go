package store_test

import (
	"bytes"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// hasLoggedValue reports whether the log of any store has the value that commit writes.
func (c *cluster) hasLoggedValue(commit protocol.Command) bool {
	c.world.RunFor(time.Second)
	for _, n := range c.nodes {
		directory := n.disk.PathJoin(dataDir, "raft-log")
		names, err := n.disk.List(directory)
		require.NoError(c, err)
		for _, name := range names {
			file, err := n.disk.Open(n.disk.PathJoin(directory, name))
			require.NoError(c, err)
			content, err := io.ReadAll(file)
			require.NoError(c, err)
			require.NoError(c, file.Close())
			if bytes.Contains(content, commit.Batch.Writes[0].Value) {
				return true
			}
		}
	}
	return false
}

func TestLateCommitIsAnsweredWithoutLoggingItsValues(t *testing.T) {
	release := protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1, CommitSeq: 2}
	prune := protocol.Command{Operation: protocol.OpPrune, Room: room, Epoch: 1}
	for name, test := range map[string]struct {
		commands       []protocol.Command
		commitSeq      uint64
		expectedStatus protocol.Status
	}{
		"retry of the last commit":   {nil, 2, protocol.StatusOK},
		"retry of an earlier commit": {nil, 1, protocol.StatusOK},
		"retry after a takeover":     {[]protocol.Command{newTakeover(hostB, hostA, 2)}, 2, protocol.StatusFenced},
		"commit after a takeover":    {[]protocol.Command{newTakeover(hostB, hostA, 2)}, 3, protocol.StatusFenced},
		"gap after a takeover":       {[]protocol.Command{newTakeover(hostB, hostA, 2)}, 4, protocol.StatusFenced},
		"commit after a release":     {[]protocol.Command{release}, 3, protocol.StatusFenced},
		"commit after a prune":       {[]protocol.Command{release, prune}, 3, protocol.StatusFenced},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, store.Config{})
			c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1), newCommit(room, 1, 2))
			c.executeAll(test.commands...)
			require.True(t, c.hasLoggedValue(newCommit(room, 1, 1)))
			// The value differs from those of the applied commits, as if an erasure had removed it from the logs.
			lateCommit := newCommit(room, 1, 9)
			lateCommit.CommitSeq = test.commitSeq
			for _, n := range c.nodes[:2] {
				c.moveLeaders(n)
				c.requireStatus(test.expectedStatus, lateCommit)
				require.False(t, c.hasLoggedValue(lateCommit))
			}
		})
	}
}

func TestRetryIsAnsweredInLogOrder(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA), newCommit(room, 1, 1))
	c.submitAll(newTakeover(hostB, hostA, 2))
	c.requireStatus(protocol.StatusFenced, newCommit(room, 1, 1))
}

func TestStoreWithAnOldDiskDoesNotReceiveAnErasedValue(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	n := c.nodes[0]
	c.executeAll(newAcquire(room, hostA))
	c.world.RunFor(time.Second)
	oldDisk := n.disk.CrashClone(vfs.CrashCloneCfg{})
	commit, deletion := newCommit(room, 1, 1), newCommit(room, 1, 2)
	deletion.Batch.Writes = []protocol.Write{{Kind: protocol.WriteDeleteRange, Key: []byte("0"), Value: []byte("9")}}
	c.executeAll(commit, deletion)
	c.world.RunFor(time.Second)
	for _, target := range c.nodes {
		c.eraseRoom(target)
	}
	require.False(t, c.hasLoggedValue(commit))

	c.powerOff(n)
	c.world.RunFor(2 * time.Second)
	n.disk = oldDisk
	c.startNode(n)
	c.waitUntilReady()
	require.False(t, c.hasLoggedValue(commit), "a leader has sent the erased entry")
}

func TestErasureKeepsTheEntriesThatAFollowerLacks(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	leader, follower := c.nodes[0], c.nodes[1]
	c.moveLeaders(leader)
	c.executeAll(newAcquire(room, hostA))
	c.powerOff(follower)
	c.executeAll(newCommit(room, 1, 1), newCommit(room, 1, 2))
	c.eraseRoom(leader)
	c.startNode(follower)
	c.waitUntilReady()
	require.Zero(t, c.eraseRoom(follower).CopyCount, "the follower has needed a snapshot")
}

func (c *cluster) eraseRoom(target *storeNode) *protocol.EraseReply {
	identity := protocol.Identity{Node: "admin", Role: protocol.RoleAdmin, Incarnation: 1, Cluster: c.controller.View().Cluster}
	endpoint := link.NewEndpoint(c.world.NewProcess("admin"), identity, nil, slog.New(slog.DiscardHandler))
	var handler eraseReplyHandler
	storeLink := endpoint.Dial(target.config.ListenAddress, 0, protocol.ClassData, &handler)
	// Pebble releases tables on its own goroutines, in real time. Until then the store refuses, and the command retries.
	for range 1000 {
		handler.reply = nil
		storeLink.Send(&protocol.EraseRequest{Shard: room.Shard(dataShardCount), Room: room})
		c.waitUntil(func() bool { return handler.reply != nil })
		if !strings.Contains(handler.reply.Error, "old tables are still in use") {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	require.Empty(c.T, handler.reply.Error)
	return handler.reply
}

type eraseReplyHandler struct{ reply *protocol.EraseReply }

func (h *eraseReplyHandler) OnMessage(_ *link.Link, message protocol.Message) {
	h.reply, _ = message.(*protocol.EraseReply)
}

func (*eraseReplyHandler) OnClose(*link.Link, error) {}
