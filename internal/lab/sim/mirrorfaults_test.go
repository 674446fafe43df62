package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The clusters of TestSeeds have too few hosts for mirrors. Here the faults hit the ends of mirrored links and
// their forwarding hosts. Sockets may close, but the history must satisfy every promise.
func TestMirroredLinksKeepThePromisesDuringFaults(t *testing.T) {
	t.Parallel()
	for offset := range (*SeedCount + 49) / 50 {
		seed := *FirstSeed + offset
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkMirrorsDuringFaults(t, seed)
		})
	}
}

func checkMirrorsDuringFaults(t *testing.T, seed uint64) {
	const faultCount, faultInterval = 20, 700 * time.Millisecond
	const definition = `{duration: 24s, classes: [{rooms: 120, sockets: 4, edit_rate: 120, edit_size: 250,
  idle_share: 0.3, cursors_per_edit: 2, subprotocol_share: 0.5}]}`
	c := startSeededCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 16, gatewayCount: 4, hasNoDiskFaults: true}, seed)
	network, gateway := c.world.Network, c.cluster.findMachine(impairedGateway)
	network.Tap = nil
	load := c.startLoad("", definition)
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
	load.BeginLoad(0)
	addRoundTrip(100*time.Millisecond)(c, gateway.physicalName)
	c.world.RunFor(4 * time.Second)
	addRoundTrip(c.drawDuration(200*time.Millisecond, 500*time.Millisecond))(c, gateway.physicalName)
	gateway.process.CPUShortage = chooseRandom(c.random, 0.0, 1) // A shortage makes the links defer their own writes.
	c.world.RunFor(3 * time.Second)

	blockRoute := func(from, to *machine) (undo func()) {
		return c.blockRoutes(func(sender, receiver *machine) bool { return sender == from && receiver == to })
	}
	hosts, mirroredFaultCount := c.cluster.listMachines(protocol.RoleHost), 0
	injectors := []func(host *machine) (undo func()){
		func(host *machine) func() { return blockRoute(gateway, host) },
		func(host *machine) func() { return blockRoute(host, gateway) },
		func(host *machine) func() { return killFault.inject(c.simulation, host) },
		func(host *machine) func() {
			host.process.PowerOff()
			host.closeNode()
			return host.startProcess
		},
		func(host *machine) func() { return resetFault.inject(c.simulation, host) },
		func(host *machine) func() { return oneWayIsolationFault.inject(c.simulation, host) },
		func(host *machine) func() { host.restartGracefully(); return nil },
		func(host *machine) func() { host.process.Pause(); return host.process.Resume },
	}
	isImpaired := map[*machine]bool{}
	for range faultCount {
		if host := chooseRandom(c.random, hosts...); !isImpaired[host] && !host.isStopping {
			if countMirroredLinks(gateway) > 0 {
				mirroredFaultCount++
			}
			if undo := chooseRandom(c.random, injectors...)(host); undo != nil {
				isImpaired[host] = true
				c.world.AfterFunc(c.drawDuration(200*time.Millisecond, 3*time.Second), func() {
					undo()
					isImpaired[host] = false
				})
			}
		}
		c.world.RunFor(faultInterval)
	}
	network.Heal()
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

	t.Logf("%d faults with mirrors, %d closes", mirroredFaultCount, load.GetProgress().CloseCount)
	assert.NoError(t, load.GetResult().Report.Err())
	assert.Positive(t, mirroredFaultCount)
}

func countMirroredLinks(gateway *machine) (linkCount float64) {
	for _, family := range must(gateway.metrics.Gather()) {
		if family.GetName() == "roomd_gateway_mirrored_links" {
			linkCount += family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return linkCount
}
