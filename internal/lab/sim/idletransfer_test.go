package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// Almost all rooms are idle. The gateway's links have a queue for 12 s, and then deliver nothing.
func TestIdleSessionsLeaveAGatewayWithAQueueBeforeItFails(t *testing.T) {
	t.Parallel()
	const class = `{rooms: 200, sockets: 1, edit_rate: 40, idle_share: 0.8, subprotocol_share: 1}`
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 4, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	load := c.startLoad("", "{duration: 20s, classes: ["+class+"]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
	load.BeginLoad(0)
	c.world.RunFor(2 * time.Second)

	latency := simenv.Latency{Min: 150 * time.Millisecond, Max: 250 * time.Millisecond}
	for _, peer := range c.cluster.machines {
		c.world.Network.SetLatency(peer.name, impairedGateway, latency)
		c.world.Network.SetLatency(impairedGateway, peer.name, latency)
	}
	c.world.RunFor(12 * time.Second)
	for _, peer := range c.cluster.machines {
		c.world.Network.SetBlocked(peer.name, impairedGateway, true)
	}
	c.world.RunFor(3 * time.Second)
	c.world.Network.Heal()
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

	result := load.GetResult()
	assert.Empty(t, result.Closes)
	assert.NoError(t, result.Report.Err())
}
