package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestStoreRefusesToForceAShardThatHasResumed(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	for _, n := range c.nodes {
		require.Contains(t, c.sendOrder(n.config.ID, protocol.Order{Kind: protocol.OrderForceRecover, Shard: 1}), "has a leader again")
	}
	c.executeAll(newAcquire("board/a", hostA))
}
