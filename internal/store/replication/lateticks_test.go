package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// starveLoop lets the store run only once per iterationTime, so that its ticks are late.
func (c *testCluster) starveLoop(s *testStore, iterationTime time.Duration) {
	const runTime = 5 * time.Millisecond
	s.process.Pause()
	c.world.AfterFunc(iterationTime-runTime, s.process.Resume)
	c.world.AfterFunc(iterationTime, func() { c.starveLoop(s, iterationTime) })
}

// No controller has noticed the starved store. Its own timer needs eight iterations, and it would then win the election.
func TestStarvedFollowerDoesNotDelayOrWinTheElection(t *testing.T) {
	const iterationTime = 120 * time.Millisecond
	for starvedIndex := range 2 {
		for offset := time.Duration(0); offset < iterationTime; offset += iterationTime / 4 {
			t.Run(fmt.Sprint(starvedIndex, "/", offset), func(t *testing.T) {
				cluster, leader, first, second := startTriple(t)
				followers := []*testStore{first, second}
				starved, healthy := followers[starvedIndex], followers[1-starvedIndex]
				cluster.starveLoop(starved, iterationTime)
				cluster.world.RunFor(time.Second + offset)
				cluster.isolate(leader)
				start := cluster.world.Now()
				require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return first.node.IsLeader(0) || second.node.IsLeader(0) }))
				elapsed := cluster.world.Now().Sub(start)
				t.Log("elected after", elapsed, healthy.node.IsLeader(0))
				assert.True(t, healthy.node.IsLeader(0))
				assert.Less(t, elapsed, peerTimeout.toDuration()+4*iterationTime)
			})
		}
	}
}

func TestStarvedFollowerKeepsALeaderThatItHears(t *testing.T) {
	for _, iterationTime := range []time.Duration{60 * time.Millisecond, 120 * time.Millisecond, 300 * time.Millisecond} {
		cluster, leader, starved, candidate := startTriple(t)
		term := leader.node.GetTerm(0)
		cluster.starveLoop(starved, iterationTime)
		cluster.blockRoute(leader, candidate)
		cluster.world.RunFor(10 * time.Second)
		require.True(t, leader.node.IsLeader(0))
		require.Equal(t, term, leader.node.GetTerm(0))
	}
}
