package replication

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
