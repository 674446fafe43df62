package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The target answers within peerTimeout, but its campaign takes longer than the other replicas wait for a leader.
func TestShardKeepsALeaderWhileItsTransferTargetCannotWin(t *testing.T) {
	const duration, sampleInterval, delay = 30 * time.Second, 10 * time.Millisecond, 300 * time.Millisecond
	cluster, first, second, target := startTriple(t)
	setTargetDelay := func(delay time.Duration) {
		for _, s := range []*testStore{first, second} {
			cluster.world.Network.SetLatency(string(target.id), string(s.id), simenv.Latency{Min: delay, Max: delay})
		}
	}
	setTargetDelay(delay)
	cluster.world.RunFor(time.Second)
	initialTerm := first.node.GetTerm(0)
	cluster.changePlacement(0, target, first, second)
	cluster.publishView()
	for _, s := range cluster.stores {
		s.node.SetFaultyStores([]protocol.NodeID{first.id, second.id})
	}

	var leaderlessTime time.Duration
	for range duration / sampleInterval {
		cluster.world.RunFor(sampleInterval)
		if leader := cluster.findLeader(0); leader == nil || leader.node.groups[0].leader.transferTarget != nil {
			leaderlessTime += sampleInterval
		}
	}
	t.Logf("%v without a leader, %d terms", leaderlessTime, first.node.GetTerm(0)-initialTerm)
	assert.Less(t, leaderlessTime, duration/5)

	setTargetDelay(time.Millisecond)
	cluster.waitUntil(duration, "the target leads", func() bool { return target.node.IsLeader(0) })
}

// The two degraded stores are slow too, so each wins some of the elections that follow the other's failed transfers.
func TestBackoffGrowsWhileTwoDegradedStoresTakeTurns(t *testing.T) {
	const delay = 500 * time.Millisecond
	cluster, first, second, starved := startTriple(t)
	slowLatency := simenv.Latency{Min: 10 * time.Millisecond, Max: 100 * time.Millisecond}
	for _, pair := range [][2]*testStore{{first, second}, {second, first}} {
		cluster.world.Network.SetLatency(string(starved.id), string(pair[0].id), simenv.Latency{Min: delay, Max: delay})
		cluster.world.Network.SetLatency(string(pair[0].id), string(pair[1].id), slowLatency)
		pair[0].process.DiskLatency = slowLatency
	}
	cluster.world.RunFor(time.Second)
	cluster.changePlacement(0, starved, first, second)
	cluster.view.Members = slices.Clone(cluster.view.Members)
	for index, member := range cluster.view.Members {
		if member.ID != starved.id {
			cluster.view.Members[index].State = protocol.MemberDegraded
		}
	}
	cluster.publishView()

	cluster.world.RunFor(time.Minute)
	initialTerm := first.node.GetTerm(0)
	cluster.world.RunFor(2 * time.Minute)
	// A failed transfer costs two terms, and at the longest backoff at most nine begin in that time.
	termCount := first.node.GetTerm(0) - initialTerm
	t.Logf("%d terms", termCount)
	assert.LessOrEqual(t, termCount, uint64(18))

	cluster.world.Network.Heal()
	cluster.waitUntil(maxTransferBackoff.toDuration()+time.Second, "the starved store leads", func() bool { return starved.node.IsLeader(0) })
}
