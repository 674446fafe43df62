package cli_test

import (
	"encoding/json"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// electingController has one gateway, and reports a shard as unavailable in its first unavailableCount statuses.
type electingController struct {
	unavailableCount, statusCount int
	// earlyRequestCount counts the other requests that follow such a status.
	earlyRequestCount atomic.Int64
}

func (c *electingController) OnMessage(l *link.Link, message protocol.Message) {
	var result any = protocol.ClosedSockets{}
	if message.(*protocol.AdminRequest).Method == admin.GetClusterStatus.Name {
		shard := admin.ShardStatus{Shard: 3, State: admin.ShardHealthy}
		if c.statusCount++; c.statusCount <= c.unavailableCount {
			shard.State = admin.ShardUnavailable
		}
		result = admin.Status{IsActive: true, Shards: []admin.ShardStatus{shard}, Nodes: []admin.NodeStatus{
			{ID: "gateway-0", Role: protocol.RoleGateway, State: admin.NodeActive},
		}}
	} else if c.statusCount <= c.unavailableCount {
		c.earlyRequestCount.Add(1)
	}
	body, _ := json.Marshal(result)
	l.Send(&protocol.AdminReply{Body: body})
}

func (*electingController) OnClose(*link.Link, error) {}

func TestRebalancePausesDuringAnElection(t *testing.T) {
	controller := &electingController{unavailableCount: 2}
	address := startMockController(t, controller, new(protocol.AdminGreeting))

	output, exitCode := runCommand(t, "rebalance-gateways", "--controllers", address, "--timeout=0")
	require.Zero(t, exitCode, output)
	require.Zero(t, controller.earlyRequestCount.Load())
}

func TestRebalanceStopsIfAShardStaysUnavailable(t *testing.T) {
	controller := &electingController{unavailableCount: math.MaxInt}
	address := startMockController(t, controller, new(protocol.AdminGreeting))

	output, exitCode := runCommand(t, "rebalance-gateways", "--controllers", address, "--timeout=2s")
	require.Equal(t, 1, exitCode, output)
	require.Contains(t, output, "shard 3 is unavailable")
	require.Zero(t, controller.earlyRequestCount.Load())
}
