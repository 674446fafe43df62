package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Only the links between a host and the stores are slow, so its heartbeats and its confirmations show no fault.
func TestHostWithSlowStoreLinksIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []int{10 << 10, 25 << 10, 50 << 10} {
		t.Run(strconv.Itoa(bytesPerSecond), func(t *testing.T) {
			t.Parallel()
			checkSlowStoreLinks(t, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
		})
	}
}

func checkSlowStoreLinks(t *testing.T, bandwidth simenv.Bandwidth) {
	const name = "host-1"
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 4, gatewayCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", `{duration: 6s, classes: [{rooms: 40, sockets: 4, edit_rate: 800, edit_size: 1KiB, subprotocol_share: 0.5}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	before := c.cluster.status.Nodes
	for _, store := range c.cluster.listMachines(protocol.RoleStore) {
		c.world.Network.SetRouteBandwidth(store.name, name, bandwidth)
		c.world.Network.SetRouteBandwidth(name, store.name, bandwidth)
	}
	c.requireNoCloseOrSlowEdit(t, generator)
	assert.Equal(t, []protocol.NodeID{name}, c.listEvictedNodes(before))
}
