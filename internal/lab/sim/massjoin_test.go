package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startSteadyJoins opens 1,000 sockets per second for duration, each to a new room.
func (c *countedCluster) startSteadyJoins(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for index := range duration / interval {
		c.world.AfterFunc(index*interval, func() {
			c.startLoad(fmt.Sprint("joins", int(index)), "{duration: 1s, classes: [{rooms: 100, sockets: 1}]}")
		})
	}
}

func (c *countedCluster) countMostLeaderships() (count int) {
	for _, store := range c.cluster.listMachines(protocol.RoleStore) {
		count = max(count, loadedCluster{countedCluster: c}.countWork(store.name))
	}
	return count
}

// A store whose packets are the limit reports a low CPU load, so that load would never spread its leaderships.
func TestMassJoinSpreadsConcentratedLeaderships(t *testing.T) {
	t.Parallel()
	const shardCount = 18
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: shardCount, hostCount: 3, gatewayCount: 2, storeCPUPermille: 50, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	isConcentrated := func() bool { return c.countMostLeaderships() >= shardCount }
	require.True(t, c.world.RunUntil(10*time.Second, isConcentrated))
	c.startSteadyJoins(3 * time.Second)
	c.world.RunFor(4 * time.Second)
	assert.LessOrEqual(t, c.countMostLeaderships(), shardCount/3+1)
	assert.True(t, c.world.RunUntil(15*time.Second, isConcentrated))
}

// From the seventh second of a mass join on, one host machine can send only writesPerSecond, which is less than it needs.
func TestSaturatedHostMachineIsEvictedInTimeDuringAMassJoin(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	for _, writesPerSecond := range []int{100, 200, 280} {
		t.Run(fmt.Sprint(writesPerSecond), func(t *testing.T) {
			t.Parallel()
			assert.Contains(t, runSaturationInMassJoin(t, *FirstSeed, writesPerSecond, false), protocol.NodeID("host-0"))
		})
	}
}

func TestBriefSaturationInAMassJoinEvictsNobody(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	for run := range uint64(2) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			assert.Empty(t, runSaturationInMassJoin(t, *FirstSeed+run, 250, true))
		})
	}
}

// The machine is so close to its need that an eviction is neither necessary nor wrong.
func TestMildSaturationInAMassJoinClosesNoSocket(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	for run := range uint64(2) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			runSaturationInMassJoin(t, *FirstSeed+run, 300, false)
		})
	}
}

// runSaturationInMassJoin limits the machine of host-0, requires that no socket closes, and returns the evicted nodes.
func runSaturationInMassJoin(t *testing.T, seed uint64, writesPerSecond int, isBrief bool) []protocol.NodeID {
	c := startSeededCluster(t, shape{storeCount: 3, shardCount: 12, hostCount: 12, hostMachineCount: 6, gatewayCount: 6, hasNoDiskFaults: true}, seed)
	c.world.Network.Tap = nil
	c.applyFleetLatencies()
	steady := c.startLoad("steady", "{duration: 12s, classes: [{rooms: 600, sockets: 2, edit_rate: 200, edit_size: 128}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsReady))
	steady.BeginLoad(0)
	before, host := c.cluster.status.Nodes, c.cluster.findMachine("host-0")
	c.startSteadyJoins(11 * time.Second)
	c.world.RunFor(7 * time.Second)
	c.limitWriteRate(host, writesPerSecond)
	if isBrief {
		c.world.RunFor(800 * time.Millisecond)
		c.limitWriteRate(host, 20*writesPerSecond)
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsDone))
	result := steady.GetResult()
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	return c.listEvictedNodes(before)
}
