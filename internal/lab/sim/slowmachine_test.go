package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// churnWorkload replaces a socket 250 times per second. Its first class has rooms that broadcast
// during every join, and its second has snapshots of several chunks.
const churnWorkload = `
duration: 5s
classes:
  - {rooms: 30, sockets: 4, edit_rate: 300, edit_size: 100, state_size: 2KiB, subprotocol_share: 0.5, session_duration: 1s}
  - {rooms: 30, sockets: 4, edit_rate: 60, edit_size: 100, state_size: 400KiB, subprotocol_share: 0.5, session_duration: 1s}
`

func TestJoinsSurviveTheEvictionOfTheirHost(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*countedCluster, *machine){
		"slow": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(500<<10))
		},
		"paused": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(2<<20))
			c.world.AfterFunc(200*time.Millisecond, m.process.Pause)
		},
		"killed": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(2<<20))
			c.world.AfterFunc(200*time.Millisecond, m.killProcess)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 4, gatewayCount: 6, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			generator := c.startLoad("", churnWorkload)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			c.world.RunFor(time.Second)
			before := c.cluster.status.Nodes
			inject(c, c.cluster.findMachine("host-1"))
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))

			result := generator.GetResult()
			require.NoError(t, result.Report.Err())
			assert.Equal(t, []protocol.NodeID{"host-1"}, c.listEvictedNodes(before))
			assert.Empty(t, result.Closes)
			assert.Zero(t, result.FailedDialCount, generator.GetProgress().LastDialFailure)
		})
	}
}
