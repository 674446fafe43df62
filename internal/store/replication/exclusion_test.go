package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The chosen store may have committed the recovery and never reported it.
func TestRunningReplicasStopWhenARecoveryIsDecided(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	require.NoError(t, a.decideRecovery(a.mustPrepareRecovery()))
	a.kill()
	cluster.world.RunFor(time.Second)
	cluster.requireWaitAcrossRestarts("a later forced recovery", b, c)

	a.start()
	cluster.world.RunFor(time.Second)
	require.Contains(t, a.getStatus(0).WaitReason, "repeat it")
	require.NoError(t, b.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	cluster.waitUntilSettled()

	// The incomplete recovery blocks no later failover or repair.
	a.kill()
	cluster.commitValues(0, 1)
	a.restartWithDisk(newTestDisk())
	cluster.waitUntilSettled()
}

func TestCanceledRecoveryVoidsNoLaterProof(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	a.abandonRecovery()
	cluster.waitUntilSettled()
	cluster.world.RunFor(time.Second)

	c.powerOff()
	for _, s := range []*testStore{a, b} {
		s.kill()
		s.start()
		cluster.waitUntil(2*time.Second, "the replica has a leader", func() bool { return s.getStatus(0).WaitReason == "" })
		cluster.commitValues(0, 1)
		cluster.world.RunFor(time.Second)
	}

	require.NoError(t, a.decideRecovery(a.mustPrepareRecovery()))
	a.kill()
	a.start()
	cluster.world.RunFor(time.Second)
	cluster.requireUnavailable(0)
}

// The voters all answer each other, so only the record of the completed recovery can stop them.
func TestRecoveryFromARemovedReplicaStopsAllVoters(t *testing.T) {
	cluster := startCluster(t, 4, 1, 3)
	removed := cluster.stores[0]
	cluster.isolate(removed)
	cluster.changePlacement(0, cluster.stores[1:]...)
	cluster.publishView()
	cluster.world.RunFor(10 * time.Second)
	require.NotContains(t, cluster.findLeader(0).getStatus(0).Voters, removed.id)

	require.NoError(t, removed.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	removed.kill()
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

// The number of a recovery becomes the prefix of the shard's epochs.
func TestRecoveryOfAReplicaWithoutStateExceedsTheNumberThatAWitnessKnows(t *testing.T) {
	cluster := startCluster(t, 1, 1, 1)
	s := cluster.stores[0]
	require.NoError(t, s.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	s.kill()
	clear(s.disk.shards)
	s.start()
	cluster.world.RunFor(time.Second)
	require.ErrorIs(t, s.node.groups[0].damage, errStateLost)

	require.NoError(t, s.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	require.EqualValues(t, 2, s.node.ListHistories().GetLatest(0).Number)
}
