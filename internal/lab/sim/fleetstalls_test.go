package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *countedCluster) delayOutputToGateways(duration time.Duration, physicalNames ...string) {
	c.delayRoutes(2500*time.Millisecond, duration, func(from, to *machine) bool {
		return slices.Contains(physicalNames, from.physicalName) && to.role == protocol.RoleGateway
	})
}

// countClosesOfThreeSeeds runs injectFault in a cluster of 12 hosts and 18 gateways with 4,500 sockets. No promise may be violated.
func countClosesOfThreeSeeds(t *testing.T, injectFault func(*countedCluster)) (closeCount int) {
	for seed := uint64(1); seed <= 3; seed++ {
		c := startSeededCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 12, hostMachineCount: 6, gatewayCount: 18, zoneCount: 3, hasNoDiskFaults: true}, seed)
		c.world.Network.Tap = nil
		generator := c.startLoad("", `{duration: 18s, classes: [{rooms: 900, sockets: 5, edit_rate: 60, edit_size: 250, state_size: 2KiB, subprotocol_share: 0.5}]}`)
		require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
		generator.BeginLoad(0)
		c.world.RunFor(2 * time.Second)
		injectFault(c)
		require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
		result := generator.GetResult()
		require.NoError(t, result.Report.Err())
		require.EqualValues(t, generator.GetProgress().CloseCount, result.Closes[protocol.CloseTryAgainLater].Count, "%+v", result.Closes)
		closeCount += result.Closes[protocol.CloseTryAgainLater].Count
	}
	return closeCount
}

// Too many hosts stall for an eviction. The last one to recover can look like a faulty host, and is then evicted too late.
func TestBriefStallOfThreeMachinesClosesNoSocket(t *testing.T) {
	t.Parallel()
	closeCount := countClosesOfThreeSeeds(t, func(c *countedCluster) { c.delayOutputToGateways(time.Second, "machine-0", "machine-1", "machine-2") })
	countRange{Min: 0, Max: 100}.CheckValue(t, "closes", closeCount)
}

// The gateway's round trip exceeds protocol.MaxRelayedConfirmationAge, and it learns of the eviction too late for a takeover.
func TestStalledMachineClosesNoSocketOfASlowGateway(t *testing.T) {
	t.Parallel()
	closeCount := countClosesOfThreeSeeds(t, func(c *countedCluster) {
		c.delayOutputToGateways(4500*time.Millisecond, saturatedMachine)
		c.world.RunFor(500 * time.Millisecond)
		c.delayRoutes(330*time.Millisecond, 4*time.Second, func(from, to *machine) bool {
			return (from.name == "gateway-0" || to.name == "gateway-0") && from.physicalName != saturatedMachine && to.physicalName != saturatedMachine
		})
	})
	countRange{Min: 1, Max: 200}.CheckValue(t, "closes", closeCount)
}
