package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startSteadyTriple returns three stores with constant latencies, of which the first leads four shards under load.
// A commit takes 2 ms: a round trip of 1 ms and a sync.
func startSteadyTriple(t *testing.T) *testCluster {
	c := newCluster(t, 1, 3, 4, 3)
	c.checkpointBytes = 16 << 20
	for shard := range c.view.Shards {
		c.view.Shards[shard] = newPlacement(c.stores)
	}
	c.bootstrap()
	for _, s := range c.stores {
		s.setDiskLatency(time.Millisecond)
		s.setNetworkLatency(500 * time.Microsecond)
	}
	c.world.RunFor(time.Second)
	c.measureCommits(100)
	return c
}

func (s *testStore) setDiskLatency(latency time.Duration) {
	s.process.DiskLatency = simenv.Latency{Min: latency, Max: latency}
}

func (s *testStore) setNetworkLatency(latency time.Duration) {
	for _, other := range s.cluster.stores {
		s.cluster.world.Network.SetLatency(string(s.id), string(other.id), simenv.Latency{Min: latency, Max: latency})
		s.cluster.world.Network.SetLatency(string(other.id), string(s.id), simenv.Latency{Min: latency, Max: latency})
	}
}

// measureCommits returns the sorted latencies of count consecutive commits on the first store.
func (c *testCluster) measureCommits(count int) (latencies []time.Duration) {
	for index := range count {
		start, proposal := c.world.Elapsed(), c.stores[0].propose(protocol.ShardID(index%len(c.view.Shards)))
		require.True(c.t, c.world.RunUntil(time.Second, func() bool { return proposal.isApplied }), proposal.err)
		latencies = append(latencies, c.world.Elapsed()-start)
	}
	slices.Sort(latencies)
	return latencies
}

func (s *testStore) countSyncs() int { return int(s.node.disk.wal.GetNextSequence()) }

func TestThirdReplicaSyncsOncePerTick(t *testing.T) {
	c := startSteadyTriple(t)
	second, third := c.stores[1], c.stores[2]
	secondSyncs, thirdSyncs := second.countSyncs(), third.countSyncs()
	latencies := c.measureCommits(1000) // 40 ticks
	assert.LessOrEqual(t, slices.Max(latencies), 2100*time.Microsecond)
	assert.GreaterOrEqual(t, second.countSyncs()-secondSyncs, 1000)
	assert.Less(t, third.countSyncs()-thirdSyncs, 60)

	c.world.RunFor(tickInterval + 2*time.Millisecond)
	for _, g := range c.stores[0].node.sortedGroups {
		assert.Equal(t, g.log.getEnd(), third.node.groups[g.shard].log.getEnd())
	}
}

func TestSlowOrLostMemberDelaysFewCommits(t *testing.T) {
	faults := []struct {
		name          string
		affectsLeader bool
		inject        func(*testStore)
	}{
		{"killed", false, (*testStore).kill},
		{"powered off", false, (*testStore).powerOff},
		{"cut off", false, func(s *testStore) { s.cluster.isolate(s) }},
		{"40 ms away", false, func(s *testStore) { s.setNetworkLatency(40 * time.Millisecond) }},
		{"4 ms away", false, func(s *testStore) { s.setNetworkLatency(4 * time.Millisecond) }},
		{"full disk", false, func(s *testStore) { s.isDiskFull = true }},
		{"sync of 10 ms", true, func(s *testStore) { s.setDiskLatency(10 * time.Millisecond) }},
		{"sync of 200 ms", true, func(s *testStore) { s.setDiskLatency(200 * time.Millisecond) }},
	}
	for _, fault := range faults {
		for index := range 3 {
			if index == 0 && !fault.affectsLeader {
				continue
			}
			t.Run(fmt.Sprintf("%s/store %d", fault.name, index), func(t *testing.T) {
				c := startSteadyTriple(t)
				fault.inject(c.stores[index])
				latencies := c.measureCommits(1500)
				assert.LessOrEqual(t, latencies[len(latencies)-2], 2100*time.Microsecond, "only the first commit waits")
				assert.LessOrEqual(t, slices.Max(latencies), 7100*time.Microsecond)
			})
		}
	}
}

func TestSlightlySlowFollowerIsDeferredWithinASecond(t *testing.T) {
	c := startSteadyTriple(t)
	c.stores[1].setDiskLatency(3 * time.Millisecond) // below the timeout
	c.measureCommits(300)
	assert.LessOrEqual(t, slices.Max(c.measureCommits(1000)), 2100*time.Microsecond)

	c.stores[1].setDiskLatency(time.Millisecond)
	c.measureCommits(600)
	syncCount := c.stores[2].countSyncs()
	c.measureCommits(500)
	assert.Less(t, c.stores[2].countSyncs()-syncCount, 30, "the usual follower is deferred again")
}

func TestLeaderLostWithDeferredEntries(t *testing.T) {
	c := startSteadyTriple(t)
	leader, third := c.stores[0], c.stores[2]
	for third.node.groups[0].log.getLastIndex()+2 > leader.node.groups[0].commit {
		c.measureCommits(4)
	}
	leader.kill()
	for shard := range protocol.ShardID(len(c.view.Shards)) {
		c.waitUntil(15*time.Millisecond, "the shard has a leader", func() bool { return c.findLeader(shard) != nil })
		c.commitValues(shard, 1)
	}
	c.world.RunFor(3 * tickInterval)
	assert.Equal(t, c.history, third.machine.values)
	assert.Zero(t, third.restoreCount, "it needs no snapshot")
}

func TestTransferToTheDeferredFollowerDoesNotWaitForATick(t *testing.T) {
	c := startSteadyTriple(t)
	leader := c.stores[0].node.groups[0].leader
	c.setPlacement(0, c.stores[2], c.stores[0], c.stores[1])
	for leader.transferTarget == nil {
		c.stores[0].propose(0)
		c.world.RunFor(time.Millisecond)
	}
	c.waitUntil(15*time.Millisecond, "the third store leads", func() bool { return c.findLeader(0) == c.stores[2] })
}
