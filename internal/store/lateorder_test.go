package store_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestStoreRefusesToForceAShardThatHasResumed(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	for _, n := range c.nodes {
		require.Contains(t, c.forceRecovery(n.config.ID, 1), "has a leader again")
	}
	c.executeAll(newAcquire("board/a", hostA))
}

// forceRecovery sends the orders of a forced recovery, and returns the first error.
func (c *cluster) forceRecovery(id protocol.NodeID, shard protocol.ShardID) string {
	var reply *protocol.OrderReply
	prepare := protocol.Order{Kind: protocol.OrderPrepareRecovery, Shard: shard}
	c.controller.SendOrder(id, prepare, func(received *protocol.OrderReply) { reply = received })
	c.waitUntil(func() bool { return reply != nil })
	if reply.Error != "" {
		return reply.Error
	}
	var prepared protocol.PreparedRecovery
	require.NoError(c, json.Unmarshal(reply.Body, &prepared))
	if failure := c.sendOrder(id, protocol.Order{Kind: protocol.OrderDecideRecovery, Recovery: prepared.Recovery}); failure != "" {
		return failure
	}
	return c.sendOrder(id, protocol.Order{Kind: protocol.OrderCommitRecovery, Recovery: prepared.Recovery})
}
