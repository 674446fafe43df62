package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// One store leads each replica set, and one follower of each lacks the newest entries when the fault begins.
func TestLossOfAReplicaSetsLeaderOrItsZoneClosesNoSocket(t *testing.T) {
	t.Parallel()
	faults := []struct {
		name   string
		inject func(c loadedCluster, leader *machine)
	}{
		{"kill", func(_ loadedCluster, leader *machine) { leader.killProcess() }},
		{"power loss", func(_ loadedCluster, leader *machine) { leader.powerOff() }},
		{"zone cut", func(c loadedCluster, leader *machine) { c.cutZoneGradually(leader.zone, 300*time.Millisecond) }},
	}
	for _, storeCount := range []int{3, 9} {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("%d stores/%s", storeCount, fault.name), func(t *testing.T) {
				t.Parallel()
				c := loadedCluster{countedCluster: startSeededCluster(t, shape{
					storeCount: storeCount, shardCount: 18, hostCount: 9, gatewayCount: 6, zoneCount: 3,
					networkLatency: simenv.Latency{Min: time.Millisecond, Max: 2 * time.Millisecond}, storeCPUPermille: 50,
				}, *FirstSeed)}
				c.world.Network.Tap = nil
				c.world.RunFor(3 * time.Second)
				leader := slices.MaxFunc(c.cluster.listMachines(protocol.RoleStore), func(a, b *machine) int {
					return c.countWork(a.name) - c.countWork(b.name)
				})
				require.GreaterOrEqual(t, c.countWork(leader.name), 18*3/storeCount)

				config := loadgen.Config{Workload: must(workload.Parse([]byte("{duration: 4s, classes: [{rooms: 200, sockets: 3, edit_rate: 500, edit_size: 100}]}")))}
				for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
					if gateway.zone != leader.zone {
						config.Gateways = append(config.Gateways, c.listGatewayURLs()[index])
					}
				}
				c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, config))
				require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
				c.generator.BeginLoad(0)
				c.world.RunFor(2 * time.Second)
				fault.inject(c, leader)
				require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
				result := c.generator.GetResult()
				t.Logf("the slowest edit took %v", result.Edits.GetQuantile(1))
				assert.LessOrEqual(t, result.Edits.GetQuantile(1), 1200*time.Millisecond)
				require.NoError(t, result.Report.Err())
				assert.Empty(t, result.Closes)
			})
		}
	}
}
