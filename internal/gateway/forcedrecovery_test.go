package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestForcedRecoveryClosesTheSocketsOfItsShard(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	shard := c.host.getLastAttachment().Room.Shard(max(c.controller.View().DataShardCount(), 1))

	ofEarlierRelease := protocol.ForcedRecovery{Shard: shard, Generation: 5}
	c.controller.PublishRecoveries(ofEarlierRelease, protocol.ForcedRecovery{Shard: shard + 1, Generation: 7, Number: 1})
	c.RunFor(settleTime)
	require.False(t, viewer.isClosed())

	c.controller.PublishRecoveries(protocol.ForcedRecovery{Shard: shard, Generation: 7, Number: 1})
	c.expectClose(viewer, protocol.CloseTryAgainLater, closeForcedRecovery.reason)
}
