package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// fleetShape has as many gateways per host as the full fleet. The reactions to a slow machine grow with that number.
var fleetShape = shape{storeCount: 3, shardCount: 3, hostCount: 12, hostMachineCount: 6, gatewayCount: 180, zoneCount: 3, hasNoDiskFaults: true}

// fleetWorkload gives most of the links between the hosts and gateways of fleetShape a stream.
const fleetWorkload = `{duration: %v, classes: [{rooms: 900, sockets: 5, edit_rate: 300, edit_size: 250, state_size: 2KiB}]}`

// getInterfaceBandwidth charges the headers of a packet and its acknowledgment for each write, and TLS for each connection.
func getInterfaceBandwidth(bytesPerSecond int) simenv.Bandwidth {
	return simenv.Bandwidth{BytesPerSecond: bytesPerSecond, WriteOverhead: 130, HandshakeOverhead: 3000}
}

// startFleet starts a cluster of fleetShape, without clients.
func startFleet(t testing.TB) *countedCluster {
	c := startCountedCluster(t, fleetShape)
	c.world.Network.Tap = nil
	return c
}

// startFleetLoad connects the clients of fleetWorkload, and lets them edit for duration from then on.
func (c *countedCluster) startFleetLoad(t testing.TB, duration time.Duration) *loadgen.Generator {
	generator := c.startLoad("", fmt.Sprintf(fleetWorkload, duration))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	return generator
}
