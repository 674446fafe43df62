package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// cutZoneGradually separates zone from the other nodes. Each machine loses its paths at its own time within spread.
func (c *countedCluster) cutZoneGradually(zone string, spread time.Duration) {
	delays := map[*machine]time.Duration{}
	for _, m := range c.cluster.machines {
		delays[m] = time.Duration(c.random.Int64N(int64(spread)))
	}
	for _, inside := range c.cluster.machines {
		for _, outside := range c.cluster.machines {
			if inside.zone == zone && outside.zone != zone {
				c.world.AfterFunc(min(delays[inside], delays[outside]), func() {
					c.world.Network.SetBlocked(inside.name, outside.name, true)
					c.world.Network.SetBlocked(outside.name, inside.name, true)
				})
			}
		}
	}
}

// degradeStore makes one store of zone lose packets until it is degraded, which it remains for a while.
func (c loadedCluster) degradeStore(t *testing.T, zone string) {
	for _, store := range c.cluster.listMachines(protocol.RoleStore) {
		if store.zone == zone {
			setOutputLoss(store, 0.1)
			require.True(t, c.world.RunUntil(10*time.Second, func() bool { return c.getNodeStatus(store.name).State == admin.NodeDegraded }))
			setOutputLoss(store, 0)
			return
		}
	}
}

// The cut can take hosts, shard leaders, the system shard's leader and the active controller at once.
// Every remaining quorum may also need a degraded store, which avoids leading.
func TestZoneCutClosesNoSocketOfOtherZones(t *testing.T) {
	t.Parallel()
	const zoneCount = 3
	for run := range uint64(12) {
		zone, hasDegradedStore := fmt.Sprint("zone-", run%zoneCount), run%2 == 1
		t.Run(fmt.Sprintf("%s/degraded=%v/%d", zone, hasDegradedStore, run), func(t *testing.T) {
			t.Parallel()
			c := loadedCluster{countedCluster: startSeededCluster(t, shape{
				storeCount: 6, shardCount: 12, hostCount: 9, gatewayCount: 6, zoneCount: zoneCount, hasNoDiskFaults: true,
				networkLatency: simenv.Latency{Min: time.Millisecond, Max: 8 * time.Millisecond},
			}, *FirstSeed+run)}
			c.world.Network.Tap = nil
			config := loadgen.Config{Workload: must(workload.Parse([]byte("{duration: 12s, classes: [{rooms: 200, sockets: 3, edit_rate: 100, edit_size: 100}]}")))}
			for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
				if gateway.zone != zone {
					config.Gateways = append(config.Gateways, c.listGatewayURLs()[index])
				}
			}
			c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, config))
			require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
			c.generator.BeginLoad(0)
			if hasDegradedStore {
				c.degradeStore(t, fmt.Sprint("zone-", (run+1)%zoneCount))
			}
			c.world.RunFor(3 * time.Second)
			c.cutZoneGradually(zone, 300*time.Millisecond)
			require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
			result := c.generator.GetResult()
			assert.LessOrEqual(t, result.Edits.GetQuantile(1), 1500*time.Millisecond)
			require.NoError(t, result.Report.Err())
			assert.Empty(t, result.Closes)
		})
	}
}
