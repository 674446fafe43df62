package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSocketsShareCachedChunksUntilTheLinkIsIdle(t *testing.T) {
	const snapshot = "abc"
	c := startCluster(t, Config{})
	clients, a := c.openSockets(testRoom, 3), c.host.getLastAttachment()
	generations, sentBytes := map[uint32]uint64{}, 0
	c.host.editBlobData = func(read *protocol.BlobRead, reply *protocol.BlobData) {
		reply.Data, reply.Slot = reply.Data[:1], uint32(read.Offset)+1
		if generations[reply.Slot] == read.CacheGeneration {
			reply.Data = nil
		}
		generations[reply.Slot] = read.CacheGeneration
		sentBytes += len(reply.Data)
	}
	for range 2 {
		for index := range clients {
			a.sendBlob(a.getSocket(index), []byte(snapshot))
		}
		c.RunFor(3 * sweepInterval)
		assert.Zero(t, c.getStream(testRoom).worker.cachedChunkBytes)
	}
	assert.Equal(t, 2*len(snapshot), sentBytes)
	for _, client := range clients {
		assert.Equal(t, []string{snapshot, snapshot}, client.messages)
	}
}

func TestHandoffLastsUntilTheFirstChunkOfAReply(t *testing.T) {
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 2)
	c.host.isHolding = true
	for index, expectedReason := range []string{"", closeHandoffTimeout.reason} {
		c.host.ignoresBlobReads = expectedReason != ""
		c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
		clients[index].sendText("get")
		c.RunFor(protocol.HandoffDeadline / 2)
		a := c.host.getLastAttachment()
		a.sendBlob(a.getSocket(0), []byte("snapshot"))
		a.commitEvents()
		c.RunFor(protocol.HandoffDeadline/2 + deadline.TickInterval)
		assert.Equal(t, expectedReason, clients[index].reason)
	}
}
