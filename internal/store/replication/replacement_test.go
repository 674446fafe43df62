package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// startCopy starts a second process with the ID and a copy of the disk of s, on another machine.
func (s *testStore) startCopy(clockOffset time.Duration) *testStore {
	clone := &testStore{
		cluster: s.cluster, id: s.id, machineName: string(s.id) + "-copy", clockOffset: clockOffset,
		disk: s.disk.clone(), memory: &continuity.Buffer{},
	}
	s.cluster.stores = append(s.cluster.stores, clone)
	clone.start()
	return clone
}

// splitNetwork replaces all partitions with one between side and the other stores. It discards the blocked messages.
func (c *testCluster) splitNetwork(side ...*testStore) {
	c.world.Network.ResetConnections(matchAllConnections)
	c.world.Network.Heal()
	for _, inside := range side {
		for _, outside := range c.stores {
			if !slices.Contains(side, outside) {
				c.blockRoute(inside, outside)
				c.blockRoute(outside, inside)
			}
		}
	}
}

func TestReplacedProcessRepeatsItsRecovery(t *testing.T) {
	for name, test := range map[string]struct {
		clockOffset time.Duration
		// restartsPeers makes both peers lose their memory in turn, after the replacement.
		restartsPeers bool
	}{
		"synchronized clocks":       {},
		"copy's clock is behind":    {clockOffset: -time.Hour},
		"copy's clock is ahead":     {clockOffset: time.Hour},
		"peers have been restarted": {clockOffset: -time.Hour, restartsPeers: true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, b, original, c := startTripleWithTokens(t)
			original.process.Pause()
			cluster.world.RunFor(time.Second)
			clone := original.startCopy(test.clockOffset)
			cluster.waitUntilSettled()
			if test.restartsPeers {
				for _, peer := range []*testStore{b, c} {
					peer.restart()
					cluster.waitUntilSettled()
				}
			}
			for _, s := range cluster.stores {
				s.isCutOffFromWitnesses = true
			}
			cluster.splitNetwork(original, c)
			cluster.commitValues(0, 3)
			clone.kill()

			original.process.Resume()
			cluster.requireUnavailable(0)
			require.Contains(t, original.getStatus(0).WaitReason, "no answer from [store-0]")

			cluster.splitNetwork()
			for _, s := range cluster.stores {
				s.isCutOffFromWitnesses = false
			}
			cluster.waitUntilSettled()
		})
	}
}

func TestRestartedPeerLearnsOfAReplacementFromAnotherPeer(t *testing.T) {
	cluster, b, original, c := startTripleWithTokens(t)
	original.process.Pause()
	cluster.world.RunFor(time.Second)
	clone := original.startCopy(0)
	cluster.waitUntilSettled()

	// Store c recovers with the original, while b and the copy do not notice it.
	c.kill()
	cluster.splitNetwork(original, c)
	cluster.world.Network.SetBlocked(b.getMachineName(), c.getMachineName(), false)
	cluster.world.Network.SetBlocked(c.getMachineName(), b.getMachineName(), false)
	original.process.Resume()
	c.restart()
	cluster.world.RunFor(2 * time.Second)

	cluster.splitNetwork(original, c)
	cluster.world.RunFor(5 * time.Second)
	hasLeader := func(side ...*testStore) bool {
		return slices.ContainsFunc(side, func(s *testStore) bool { return s.node.IsLeader(0) })
	}
	require.False(t, hasLeader(original, c) && hasLeader(clone, b), cluster.formatStatus())

	clone.kill()
	cluster.splitNetwork()
	cluster.waitUntilSettled()
}

func TestPeersThatRestartTogetherRememberAReplacement(t *testing.T) {
	cluster, b, original, c := startTripleWithTokens(t)
	original.process.Pause()
	cluster.world.RunFor(time.Second)
	clone := original.startCopy(0)
	cluster.waitUntilSettled()
	cluster.checkpointStores()

	// Stores b and c answer each other before either has met a process with the third ID.
	cluster.splitNetwork(b, c)
	b.restartWithDisk(b.disk)
	c.restartWithDisk(c.disk)
	original.process.Resume()
	cluster.world.RunFor(time.Second)
	cluster.splitNetwork(original, c)
	cluster.world.RunFor(10 * time.Second)
	require.False(t, original.node.IsLeader(0) || c.node.IsLeader(0), "the replaced process has formed a quorum")
	cluster.commitValues(0, 3)

	clone.kill()
	cluster.splitNetwork()
	cluster.waitUntilSettled()
}

func TestRestartAfterABackwardClockStepKeepsItsProof(t *testing.T) {
	cluster, a, _, c := startTripleWithTokens(t)
	c.kill()
	a.kill()
	a.clockOffset = -time.Hour
	a.start()
	cluster.commitValues(0, 1)
}
