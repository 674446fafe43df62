package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// The sockets leave gateway-0. Half of their attempts reach gateway-2, whose route has a queue in one direction or both.
func TestTransfersBesideASlowRouteCloseNoSocket(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, delays := range map[string]struct{ input, output time.Duration }{
		"short queues":      {400 * ms, 400 * ms},
		"long queues":       {1250 * ms, 1250 * ms},
		"long output queue": {ms, 2400 * ms},
		"long input queue":  {2400 * ms, ms},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 3, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			load := c.startLoad("", "{duration: 12s, classes: [{rooms: 60, sockets: 1, edit_rate: 1, subprotocol_share: 1}]}")
			require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
			load.BeginLoad(0)
			c.world.Network.SetLatency("clients", "gateway-2", simenv.Latency{Min: delays.input, Max: delays.input})
			c.world.Network.SetLatency("gateway-2", "clients", simenv.Latency{Min: delays.output, Max: delays.output})
			c.cluster.rebalanceGateway("gateway-0", 1000)
			c.world.RunFor(5 * time.Second)
			c.world.Network.Heal()
			require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

			result := load.GetResult()
			assert.Empty(t, result.Closes)
			assert.NoError(t, result.Report.Err())
			assert.Greater(t, result.Report.TransferCount, 10)
		})
	}
}
