package replication

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const missedValueCount = 3

// failForcedRecovery stops two stores after a write that the third, which it returns, lacks. A recovery from that store then fails in its checkpoint.
func failForcedRecovery(t *testing.T, isAmbiguous bool) (cluster *testCluster, source *testStore, failure error) {
	cluster, a, b, source := startTripleWithTokens(t)
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)
	source.kill()
	cluster.commitValues(0, missedValueCount)
	a.kill()
	b.kill()
	source.start()
	cluster.world.RunFor(time.Second)

	source.isDiskFull, source.hasAmbiguousErrors = true, isAmbiguous
	source.node.forceRecovery(0, source.node.chooseNextGeneration(0), func(err error) { failure = err })
	cluster.world.RunFor(time.Second)
	require.ErrorIs(t, failure, syscall.ENOSPC)
	return cluster, source, failure
}

func TestForcedRecoveryWhoseCheckpointFailsNeverTakesEffect(t *testing.T) {
	cluster, source, _ := failForcedRecovery(t, false)
	source.isDiskFull = false
	cluster.world.RunFor(5 * time.Second)
	require.Zero(t, source.node.groups[0].getOwnGeneration())
	cluster.requireUnavailable(0)

	cluster.healAll()
	cluster.waitUntilSettled()
	require.Equal(t, cluster.history[0], source.machine.values[0])
}

func TestCanceledForcedRecoveryCanBeRepeated(t *testing.T) {
	cluster, source, _ := failForcedRecovery(t, false)
	source.isDiskFull = false
	cluster.world.RunFor(5 * time.Second)
	require.NoError(t, source.node.ForceRecover(0))
	cluster.waitUntil(5*time.Second, "the source leads", func() bool { return source.node.IsLeader(0) })
	require.Len(t, source.machine.values[0], len(cluster.history[0])-missedValueCount, "each entry is applied once")
}

func TestForcedRecoveryWithAnUnknownOutcomeIsReportedAsPending(t *testing.T) {
	_, source, failure := failForcedRecovery(t, true)
	require.ErrorContains(t, failure, "is pending")
	require.Contains(t, source.getStatus(0).WaitReason, "is pending")
	require.ErrorContains(t, source.node.replaceBySoleVoter(0, source.node.chooseNextGeneration(0)), "is pending")
}

func TestStoreWithAPendingForcedRecoveryAnswersNoQuery(t *testing.T) {
	cluster, source, _ := failForcedRecovery(t, true)
	for _, store := range cluster.stores {
		if store != source {
			store.start()
		}
	}
	cluster.world.RunFor(5 * time.Second)
	for _, store := range cluster.stores {
		if store != source {
			require.NotContains(t, store.node.groups[0].recovery.reports, source.node.id)
		}
	}
	cluster.requireUnavailable(0)
}

// beginPendingRecovery makes source accept a forced recovery whose checkpoint fails with an unknown outcome.
func (c *testCluster) beginPendingRecovery(source *testStore) {
	source.isDiskFull, source.hasAmbiguousErrors = true, true
	var failure error
	source.node.RequestForcedRecovery(0, nil, func(err error) { failure = err })
	c.world.RunFor(2 * time.Second)
	require.ErrorContains(c.t, failure, "is pending")
}

// Any three of the other voters intersect every quorum. The pending recovery would erase what they acknowledged.
func TestFourOfFiveVotersWaitForAPendingForcedRecovery(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	cluster.commitValues(0, 3)
	source, others := cluster.stores[0], cluster.stores[1:]
	for _, store := range others {
		store.isCutOffFromWitnesses = true
	}
	cluster.beginPendingRecovery(source)
	for _, store := range others {
		store.isCutOffFromWitnesses = false
		cluster.world.RunFor(2 * time.Second)
	}
	cluster.requireUnavailable(0)
	require.Contains(t, others[0].getStatus(0).WaitReason, "no answer from [store-0]")

	source.isDiskFull = false
	cluster.waitUntilSettled()
}

func TestVotersWaitForAPendingForcedRecoveryOfALearner(t *testing.T) {
	cluster := startCluster(t, 4, 1, 3)
	source, voters := cluster.stores[3], cluster.stores[:3]
	cluster.changePlacement(0, cluster.stores[1:]...)
	cluster.publishView()
	cluster.waitUntil(5*time.Second, "the learner has a replica", func() bool { return source.node.groups[0] != nil })
	require.Equal(t, []protocol.NodeID{source.id}, source.getStatus(0).Learners)
	for _, store := range voters {
		store.kill()
	}
	cluster.beginPendingRecovery(source)
	for _, store := range voters {
		store.start()
	}
	cluster.world.RunFor(5 * time.Second)
	cluster.requireUnavailable(0)

	source.isDiskFull = false
	cluster.waitUntilSettled()
}

func TestFiveVotersNeedOnlyAQuorumOnceAllHaveDisprovedAForcedRecovery(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	cluster.witnesses[0].RecordForcedRecovery(0, cluster.stores[0].node.GetDiskHistory())
	cluster.world.RunFor(time.Second)
	cluster.waitUntilSettled()

	restarted := cluster.stores[1]
	cluster.stores[0].kill()
	restarted.powerOff()
	restarted.start()
	cluster.waitUntil(5*time.Second, "the replica has a leader", func() bool { return restarted.getStatus(0).WaitReason == "" })
}

func TestReplacedReplicaReportsThatAForcedRecoveryHasFailed(t *testing.T) {
	cluster, restarted, replaced, stopped := startTripleWithTokens(t)
	cluster.witnesses[0].RecordForcedRecovery(0, restarted.node.GetDiskHistory())
	cluster.world.RunFor(time.Second)
	cluster.waitUntilSettled()
	replaced.node.ReportCorruption(0, errors.New("checksum mismatch"))
	cluster.world.RunFor(5 * time.Second)
	cluster.waitUntilSettled()
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)

	stopped.kill()
	restarted.kill()
	restarted.start()
	cluster.world.RunFor(5 * time.Second)
	require.Empty(t, restarted.getStatus(0).WaitReason)
	cluster.commitValues(0, 1)
}

// Restarted controllers have forgotten the first attempt, so a corrected clock gives the second one a lower generation.
func TestFailedRecoveryWithAHigherGenerationDoesNotMaskAPendingOne(t *testing.T) {
	for name, firstRestartedIndex := range map[string]int{"all stores restart": 0, "only the source restarts": 2} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, source := startTripleWithTokens(t)
			for _, w := range cluster.witnesses {
				w.RecordForcedRecovery(0, protocol.DiskHistory{Generations: protocol.Generations{maxClockGeneration}})
			}
			cluster.world.RunFor(time.Second)
			cluster.waitUntilSettled()
			cluster.restartWitnesses()
			for _, store := range cluster.stores[firstRestartedIndex:] {
				store.kill()
				store.start()
				cluster.world.RunFor(time.Second)
				cluster.waitUntilSettled()
			}

			cluster.beginPendingRecovery(source)
			require.Less(t, source.node.groups[0].getOwnGeneration(), uint64(maxClockGeneration))
			cluster.requireWaitAcrossRestarts("whose outcome is unknown", a, b)
			source.isDiskFull = false
			cluster.waitUntilSettled()
		})
	}
}

// The replicas must pass on the attempt that the controllers remember, although an earlier one has a higher generation.
func TestReplicasReportAFailedRecoveryWithALowerGeneration(t *testing.T) {
	cluster, restarted, _, stopped := startTripleWithTokens(t)
	for _, generation := range []uint64{2000, 1000} {
		cluster.restartWitnesses()
		cluster.witnesses[0].RecordForcedRecovery(0, protocol.DiskHistory{Generations: protocol.Generations{generation}})
		cluster.world.RunFor(time.Second)
		cluster.waitUntilSettled()
		cluster.world.RunFor(time.Second)
	}

	stopped.kill()
	restarted.kill()
	restarted.start()
	cluster.world.RunFor(5 * time.Second)
	require.Empty(t, restarted.getStatus(0).WaitReason)
	cluster.commitValues(0, 1)
}
