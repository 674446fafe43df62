package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const partitionWorkload = `
duration: 18s
classes:
  - rooms: %d
    sockets: 5
    edit_rate: %d
    edit_size: 100
`

// A connection costs either end connectCost of CPU time, and handshakeCost more for TLS if it is used.
const connectCost, handshakeCost = 200 * time.Microsecond, 800 * time.Microsecond

// partialPartitions select routes that leave an indirect path between all machines. The first controller is active.
var partialPartitions = map[string]func(*cluster) routeSelector{
	"two zones": func(c *cluster) routeSelector {
		listZone := func(zone string) []*machine {
			return slicesx.Filter(c.machines, func(m *machine) bool { return m.zone == zone })
		}
		return selectRoutesBetween(listZone("zone-0"), listZone("zone-1"))
	},
	"gateway and hosts":       selectMachineAndRole("gateway-1", protocol.RoleHost),
	"host and gateways":       selectMachineAndRole("host-1", protocol.RoleGateway),
	"host and stores":         selectMachineAndRole("host-1", protocol.RoleStore),
	"host and controllers":    selectMachineAndRole("host-1", protocol.RoleController),
	"store and hosts":         selectMachineAndRole("store-1", protocol.RoleHost),
	"controller and hosts":    selectMachineAndRole("controller-0", protocol.RoleHost),
	"store and stores":        selectMachineAndRole("store-1", protocol.RoleStore),
	"gateway and controllers": selectMachineAndRole("gateway-1", protocol.RoleController),
	"leader, one host and one follower": func(c *cluster) routeSelector {
		shard := c.status.Shards[1]
		follower := slicesx.Filter(shard.Voters, func(id protocol.NodeID) bool { return id != shard.Leader })[0]
		return selectRoutesBetween([]*machine{c.findMachine(string(shard.Leader))}, []*machine{c.findMachine("host-1"), c.findMachine(string(follower))})
	},
}

func selectMachineAndRole(name string, role protocol.Role) func(*cluster) routeSelector {
	return func(c *cluster) routeSelector {
		return selectRoutesBetween([]*machine{c.findMachine(name)}, c.listMachines(role))
	}
}

func TestPartialPartitionClosesNoSocketAndEvictsNoHost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, selectRoutes := range partialPartitions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkPartialPartition(t, shape{storeCount: 6, shardCount: 12, hostCount: 24, gatewayCount: 18}, 200, selectRoutes)
		})
	}
}

// BenchmarkPartialPartition is the same test on a full fleet. Run it with -v -benchtime 1x.
func BenchmarkPartialPartition(b *testing.B) {
	for name, selectRoutes := range partialPartitions {
		b.Run(name, func(b *testing.B) {
			checkPartialPartition(b, shape{storeCount: 36, shardCount: 72, hostCount: 300, gatewayCount: 200}, 20_000, selectRoutes)
		})
	}
}

// checkPartialPartition cuts the routes for 7 seconds while rooms move, and runs until the links are direct again.
func checkPartialPartition(t testing.TB, size shape, roomCount int, selectRoutes func(*cluster) routeSelector) {
	size.zoneCount = 3
	c := startCountedCluster(t, size)
	c.world.Network.Tap = nil
	// The simulator has no TLS. Twice the delay of real machines accounts for its round trip.
	c.world.Network.Latency = simenv.Latency{Min: time.Millisecond, Max: 4 * time.Millisecond}
	load := must(workload.Parse(fmt.Appendf(nil, partitionWorkload, roomCount, min(roomCount, 2000))))
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{Workload: load, Gateways: c.listGatewayURLs()}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	mover := env.Repeat(c.cluster.operator.Loop, 20*time.Millisecond, func() {
		request := admin.MoveRequest{Room: protocol.RoomID(fmt.Sprint("whiteboard/class0-", c.random.IntN(roomCount)))}
		admin.Start(c.cluster.operator, admin.Move, request, time.Second, func(admin.MoveResult, error) {})
	})
	c.world.RunFor(time.Second + c.drawDuration(time.Millisecond, time.Second))

	model, handshakeCounts := newCostModel(c.world), map[string]int{}
	c.world.Network.Tap = func(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		if c.cluster.findMachine(dialer.Machine()) == nil {
			return nil, nil
		}
		model.chargeProcess(dialer, connectCost)
		model.chargeProcess(listener, connectCost)
		chargeHandshake := sync.OnceFunc(func() {
			model.chargeProcess(dialer, handshakeCost)
			model.chargeProcess(listener, handshakeCost)
			handshakeCounts[listener.Machine()]++
		})
		return func([]byte) { chargeHandshake() }, nil
	}
	nodes := c.cluster.status.Nodes
	heal := c.blockRoutes(selectRoutes(c.cluster))
	c.world.RunFor(7 * time.Second)
	busiest := slices.MaxFunc(c.cluster.machines, func(a, b *machine) int { return handshakeCounts[a.name] - handshakeCounts[b.name] })
	t.Logf("most accepted handshakes: %d on %s", handshakeCounts[busiest.name], busiest.name)
	assert.Contains(t, c.cluster.describeProblems(), "only through")
	heal()
	assert.True(t, c.world.RunUntil(8*time.Second, c.cluster.isHealthy), c.cluster.describeProblems())
	mover.Stop()
	assert.Zero(t, slicesx.Count(nodes, func(node admin.NodeStatus) bool {
		return !slices.ContainsFunc(c.cluster.status.Nodes, func(other admin.NodeStatus) bool { return other.Incarnation == node.Incarnation })
	}), "evictions")

	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	t.Logf("slowest edit: %v; moves: %d", result.Edits.GetQuantile(1), result.MoveCount)
	assert.Empty(t, result.Closes)
	assert.Zero(t, generator.GetProgress().ViolatedRoomCount)
	assert.Positive(t, result.MoveCount)
	assert.LessOrEqual(t, result.Edits.GetQuantile(1), protocol.HandoffDeadline)
}
