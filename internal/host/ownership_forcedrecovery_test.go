package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestIdleRoomIsDroppedAfterAForcedRecoveryOfItsShard(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	viewer := c.addGateway().join(testRoom, h)
	c.RunFor(time.Minute)
	recovery := protocol.ForcedRecovery{Shard: h.roomsByID[testRoom].getShard(), Generation: 7, Number: 1}

	c.controller.PublishRecoveries(protocol.ForcedRecovery{Shard: recovery.Shard + 1, Generation: 7, Number: 1})
	c.RunFor(time.Second)
	require.Empty(t, viewer.detaches)

	*c.getHeader() = protocol.NewShardFence(recovery, protocol.LatestFormat, time.Now(), time.Time{}).FenceHeader(*c.getHeader())
	c.controller.PublishRecoveries(recovery)
	viewer.waitForFinalDetach(protocol.DetachEnded)
	require.Equal(t, "1", c.getStoredValue(testRoom, "closes"))

	later := c.addGateway().join(testRoom, h)
	c.controller.PublishRecoveries(recovery)
	c.RunFor(time.Second)
	require.Empty(t, later.detaches, "a recovery takes effect once")
}
