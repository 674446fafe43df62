package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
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

// reportEarlierRelease rewrites the handshakes of host to state the format of release 0.5.0.
func (c *cluster) reportEarlierRelease(host *scriptedHost) {
	hello := wire.Append(nil, &protocol.Hello{
		MinVersion: protocol.MinVersion, MaxVersion: protocol.Version, Class: protocol.ClassData, LatestFormat: protocol.LatestFormat,
		Sender: protocol.Identity{Cluster: 1, Node: host.ID, Role: host.Role, Incarnation: host.Incarnation},
	})
	c.Network.Tap = func(_, _ *simenv.Process) (toListener, toDialer func([]byte)) {
		return nil, func(data []byte) {
			if index := bytes.Index(data, hello); index >= 0 {
				data[index+len(hello)-1] = byte(protocol.MinPeerFormat)
			}
		}
	}
}

func (c *cluster) confirmRecovery(recovery protocol.ForcedRecovery) {
	var reply *protocol.OrderReply
	order := protocol.Order{Kind: protocol.OrderConfirmRecovery, Recovery: recovery}
	c.controller.SendOrder("gateway", order, func(received *protocol.OrderReply) { reply = received })
	c.waitUntil(func() bool { return reply != nil })
	require.Empty(c.t, reply.Error)
}

func TestHostOfTheEarlierReleaseAcknowledgesNothingAfterAConfirmedRecovery(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		c := startCluster(t, Config{})
		if isEarlierRelease {
			c.reportEarlierRelease(c.host)
		}
		c.confirmRecovery(protocol.ForcedRecovery{})
		c.openSocket(testRoom)
		c.confirmRecovery(protocol.ForcedRecovery{Shard: c.getStream(testRoom).shard, Generation: 7, Number: 1})
		c.RunFor(time.Second)

		c.dialSocket(testRoom, "")
		c.RunFor(time.Second)
		attachment := c.host.getLastAttachment()
		require.Equal(t, isEarlierRelease, attachment.link.IsClosed())
		require.Equal(t, isEarlierRelease, len(c.getStream(testRoom).events) > 0, "uncommitted events")
		c.Network.Tap = nil
	}
}
