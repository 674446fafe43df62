package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// checkMovesBehindDelayedRoutes kills a host while the clients' round trips to some of three gateways take 3 s.
func checkMovesBehindDelayedRoutes(t *testing.T, delayedRouteCount int) *history.Report {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 2, hostCount: 2, gatewayCount: 3})
	c.world.Network.Tap = nil
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte("{duration: 14s, classes: [{rooms: 100, sockets: 1, edit_rate: 20}]}"))),
		Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	latency := simenv.Latency{Min: 1500 * time.Millisecond, Max: 1500 * time.Millisecond}
	for index := range delayedRouteCount {
		c.world.Network.SetLatency("clients", fmt.Sprint("gateway-", index), latency)
		c.world.Network.SetLatency(fmt.Sprint("gateway-", index), "clients", latency)
	}
	c.world.RunFor(5 * time.Second)
	c.cluster.findMachine("host-0").killProcess()
	c.world.RunFor(7 * time.Second)
	c.world.Network.Heal()
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	return &generator.GetResult().Report
}

func TestCheckerExcusesADelayOfAllRoutes(t *testing.T) {
	t.Parallel()
	report := checkMovesBehindDelayedRoutes(t, 3)
	assert.NoError(t, report.Err())
	assert.Positive(t, report.ExcusedSocketCount)
}

func TestCheckerExcusesNoDelayThatSparesARoute(t *testing.T) {
	t.Parallel()
	report := checkMovesBehindDelayedRoutes(t, 2)
	assert.ErrorContains(t, report.Err(), "long-handoff")
	assert.Zero(t, report.ExcusedSocketCount)
}
