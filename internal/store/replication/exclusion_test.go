package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The chosen store may have executed the order and never reported it.
func TestRunningReplicasWaitForTheOutcomeOfAnAttemptedRecovery(t *testing.T) {
	cluster, a, b, _ := startTripleWithTokens(t)
	history := a.node.GetDiskHistory()
	a.kill()
	cluster.commitValues(0, 1)
	cluster.witnesses[0].RecordForcedRecovery(0, history)
	cluster.world.RunFor(time.Second)
	cluster.requireUnavailable(0)
	require.Contains(t, b.getStatus(0).WaitReason, "a later forced recovery")

	a.start()
	cluster.waitUntilSettled()

	// The failed attempt blocks no later failover or repair.
	a.kill()
	cluster.commitValues(0, 1)
	a.restartWithDisk(newTestDisk())
	cluster.waitUntilSettled()
}

func TestAttemptThatAllVotersHaveDisprovedVoidsNoLaterProof(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	cluster.witnesses[0].RecordForcedRecovery(0, a.node.GetDiskHistory())
	cluster.world.RunFor(time.Second)
	cluster.waitUntilSettled()
	cluster.world.RunFor(time.Second)

	c.powerOff()
	for _, s := range []*testStore{a, b} { // b learns the outcome from a, which has learned it from b.
		s.kill()
		s.start()
		cluster.waitUntil(2*time.Second, "the replica has a leader", func() bool { return s.getStatus(0).WaitReason == "" })
		cluster.commitValues(0, 1)
		cluster.world.RunFor(time.Second)
	}

	// The outcome of one attempt says nothing of the next.
	history := a.node.GetDiskHistory()
	history.Generations.Raise(0, a.node.continuity.GetAttestedGeneration(0))
	a.kill()
	cluster.witnesses[0].RecordForcedRecovery(0, history)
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
