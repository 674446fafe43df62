package replication

import (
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
