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
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// delayedRoutes describes a generator whose round trips to delayedCount of the gateways take 3 s.
type delayedRoutes struct {
	gatewayCount, delayedCount, loopCount, roomCount int
	cpuShortage                                      float64 // of the generator
	// slightlyDelayedCount further gateways have a round trip of 0.8 s.
	slightlyDelayedCount int
}

// checkMovesBehindDelayedRoutes kills a host during that delay.
func checkMovesBehindDelayedRoutes(t *testing.T, routes delayedRoutes) *history.Report {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 2, hostCount: 2, gatewayCount: routes.gatewayCount})
	c.world.Network.Tap = nil
	process := c.world.NewProcess("clients")
	process.CPUShortage = routes.cpuShortage
	generator := must(loadgen.Start(slices.Repeat([]env.Loop{process}, routes.loopCount), loadgen.Config{
		Workload: must(workload.Parse(fmt.Appendf(nil, "{duration: 14s, classes: [{rooms: %d, sockets: 1, edit_rate: 20}]}", routes.roomCount))),
		Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	delays := slices.Concat(
		slices.Repeat([]time.Duration{1500 * time.Millisecond}, routes.delayedCount),
		slices.Repeat([]time.Duration{400 * time.Millisecond}, routes.slightlyDelayedCount))
	for index, delay := range delays {
		latency := simenv.Latency{Min: delay, Max: delay}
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
	report := checkMovesBehindDelayedRoutes(t, delayedRoutes{gatewayCount: 3, delayedCount: 3, loopCount: 1, roomCount: 100})
	assert.NoError(t, report.Err())
	assert.Positive(t, report.ExcusedSocketCount)
}

func TestCheckerExcusesNoDelayThatSparesARoute(t *testing.T) {
	t.Parallel()
	report := checkMovesBehindDelayedRoutes(t, delayedRoutes{gatewayCount: 3, delayedCount: 2, loopCount: 1, roomCount: 100})
	assert.ErrorContains(t, report.Err(), "long-handoff")
	assert.Zero(t, report.ExcusedSocketCount)
}

// With four sockets per loop, some loops use only the three delayed routes.
func TestCheckerExcusesNoDelayThatSparesARouteOfAnotherLoop(t *testing.T) {
	t.Parallel()
	report := checkMovesBehindDelayedRoutes(t, delayedRoutes{gatewayCount: 4, delayedCount: 3, loopCount: 10, roomCount: 40})
	assert.Error(t, report.Err())
	assert.Zero(t, report.ExcusedSocketCount)
}

func TestCheckerExcusesSeveralDelayedRoutesOnlyOnAStarvedGenerator(t *testing.T) {
	t.Parallel()
	for routes, isExcused := range map[delayedRoutes]bool{
		{delayedCount: 3, cpuShortage: 1}:   true,
		{delayedCount: 3, cpuShortage: 0.4}: false,
		{delayedCount: 2, cpuShortage: 1}:   false,
	} {
		routes.gatewayCount, routes.loopCount, routes.roomCount = 5, 1, 100
		report := checkMovesBehindDelayedRoutes(t, routes)
		assert.Equal(t, isExcused, report.Err() == nil, "%+v: %v", routes, report.Err())
		assert.Equal(t, isExcused, report.ExcusedSocketCount > 0, "%+v", routes)
	}
}

// The queue of gateway-0 is on its own machine, and the generator is starved by coincidence.
func TestCheckerExcusesNoDelayThatOnlyOneRouteHas(t *testing.T) {
	t.Parallel()
	routes := delayedRoutes{gatewayCount: 5, delayedCount: 1, slightlyDelayedCount: 2, loopCount: 1, roomCount: 100, cpuShortage: 1}
	assert.ErrorContains(t, checkMovesBehindDelayedRoutes(t, routes).Err(), "its gateway is gateway-0")
}
