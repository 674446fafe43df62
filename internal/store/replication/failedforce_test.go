package replication

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const missedValueCount = 3

func (s *testStore) awaitStep(start func(done func(error))) (err error) {
	isDone := false
	start(func(result error) { isDone, err = true, result })
	s.cluster.waitUntil(5*time.Second, "the step completes", func() bool { return isDone })
	return err
}

func (s *testStore) prepareRecovery() (recovery protocol.ForcedRecovery, err error) {
	err = s.awaitStep(func(done func(error)) {
		s.node.PrepareRecovery(0, func(prepared protocol.PreparedRecovery, err error) {
			recovery = prepared.Recovery
			done(err)
		})
	})
	return recovery, err
}

func (s *testStore) mustPrepareRecovery() protocol.ForcedRecovery {
	recovery, err := s.prepareRecovery()
	require.NoError(s.cluster.t, err)
	return recovery
}

func (s *testStore) decideRecovery(recovery protocol.ForcedRecovery, stoppedWitnesses ...string) error {
	if err := s.node.DecideRecovery(recovery); err != nil {
		return err
	}
	return s.awaitStep(func(done func(error)) { s.node.AwaitWitnesses(recovery, stoppedWitnesses, done) })
}

func (s *testStore) commitRecovery(recovery protocol.ForcedRecovery) error {
	return s.awaitStep(func(done func(error)) {
		s.node.CommitRecovery(recovery, func(progress protocol.RecoveryProgress, err error) {
			require.Equal(s.cluster.t, err == nil, progress.IsComplete)
			done(err)
		})
	})
}

// abandonRecovery prepares a recovery, and sends no further order.
func (s *testStore) abandonRecovery() {
	s.mustPrepareRecovery()
	s.cluster.world.RunFor(RecoveryLease + time.Second)
}

// startStaleSource stops two stores after a write that the third, which it returns, lacks.
func startStaleSource(t *testing.T) (cluster *testCluster, source *testStore) {
	cluster, a, b, source := startTripleWithTokens(t)
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)
	source.kill()
	cluster.commitValues(0, missedValueCount)
	a.kill()
	b.kill()
	source.start()
	cluster.world.RunFor(time.Second)
	return cluster, source
}

// failStaging makes a recovery from a stale source fail for lack of space.
func failStaging(t *testing.T) (cluster *testCluster, source *testStore) {
	cluster, source = startStaleSource(t)
	source.isDiskFull = true
	_, err := source.prepareRecovery()
	require.ErrorIs(t, err, syscall.ENOSPC)
	return cluster, source
}

func TestPreparedRecoveryWithoutADecisionNeverTakesEffect(t *testing.T) {
	cluster, source := startStaleSource(t)
	recovery := source.mustPrepareRecovery()
	require.ErrorContains(t, source.commitRecovery(recovery), "has not been decided")
	source.node.RequestCheckpoint() // It must keep the log of the staged replica, and must not store the new one.
	cluster.world.RunFor(RecoveryLease + time.Second)
	require.ErrorIs(t, source.decideRecovery(recovery), errLeaseExpired)

	cluster.healAll()
	cluster.waitUntilSettled()
	require.Zero(t, source.node.groups[0].getOwnGeneration())
	require.Equal(t, cluster.history[0], source.machine.values[0])
}

func TestReplicaFromASnapshotResumesAfterACanceledRecovery(t *testing.T) {
	cluster, lost, crashed, source := startTripleWithTokens(t)
	source.restartWithDisk(newTestDisk())
	cluster.waitUntilSettled()
	cluster.world.RunFor(time.Second)
	lost.powerOff()
	crashed.kill()
	source.abandonRecovery()
	crashed.start()
	cluster.commitValues(0, 1)
}

func TestCrashAfterACheckpointKeepsTheLogOfAStagedReplica(t *testing.T) {
	cluster, source := startStaleSource(t)
	lastIndex := source.getStatus(0).LastIndex
	source.mustPrepareRecovery()
	require.NoError(t, source.awaitStep(source.node.requestCheckpoint))
	cluster.world.RunFor(time.Second)
	source.powerOff()
	source.start()
	require.Equal(t, protocol.ReplicaRecovering, source.getStatus(0).State)
	require.Equal(t, lastIndex, source.getStatus(0).LastIndex)
}

func TestStoreThatWasPausedRefusesALateCommit(t *testing.T) {
	cluster, source := startStaleSource(t)
	recovery := source.mustPrepareRecovery()
	require.NoError(t, source.decideRecovery(recovery))
	source.process.Pause()
	cluster.world.RunFor(RecoveryLease + time.Second)
	source.process.Resume()
	require.ErrorIs(t, source.commitRecovery(recovery), errLeaseExpired)

	// The other replicas are excluded, but a repeated command can still choose one of them.
	cluster.healAll()
	cluster.requireUnavailable(0)
	require.NoError(t, cluster.stores[slices.IndexFunc(cluster.stores, func(s *testStore) bool { return s != source })].node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	cluster.waitUntilSettled()
	require.Equal(t, cluster.history[0], source.machine.values[0])
}

func TestOnlyTheFirstDecidedOfTwoPreparedRecoveriesCompletes(t *testing.T) {
	cluster, a, b, _ := startTripleWithTokens(t)
	first, second := a.mustPrepareRecovery(), b.mustPrepareRecovery()
	require.NoError(t, a.decideRecovery(first))
	cluster.world.RunFor(200 * time.Millisecond)
	require.ErrorContains(t, b.decideRecovery(second), "another forced recovery")
	require.NoError(t, a.commitRecovery(first))
	require.NoError(t, a.commitRecovery(first), "a commit can be repeated")
	cluster.waitUntilSettled()
}

func TestForcedRecoveryWhoseCheckpointFailsNeverTakesEffect(t *testing.T) {
	cluster, source := failStaging(t)
	source.isDiskFull = false
	cluster.world.RunFor(5 * time.Second)
	require.Zero(t, source.node.groups[0].getOwnGeneration())
	cluster.requireUnavailable(0)

	cluster.healAll()
	cluster.waitUntilSettled()
	require.Equal(t, cluster.history[0], source.machine.values[0])
}

func TestCanceledForcedRecoveryCanBeRepeated(t *testing.T) {
	cluster, source := failStaging(t)
	source.isDiskFull = false
	cluster.world.RunFor(5 * time.Second)
	require.NoError(t, source.node.ForceRecover(0))
	cluster.waitUntil(5*time.Second, "the source leads", func() bool { return source.node.IsLeader(0) })
	require.Len(t, source.machine.values[0], len(cluster.history[0])-missedValueCount, "each entry is applied once")
}

func TestCommitWithAnUnknownOutcomeIsNotRetried(t *testing.T) {
	cluster, source := startStaleSource(t)
	cluster.beginPendingRecovery(source)
	source.isDiskFull = false
	for _, store := range cluster.stores {
		if store != source {
			store.start()
		}
	}
	cluster.world.RunFor(10 * time.Second)
	cluster.requireUnavailable(0)
	require.Contains(t, source.node.GetStatus()[0].WaitReason, "restart store")
	_, err := source.prepareRecovery()
	require.ErrorContains(t, err, "restart store")

	source.kill()
	source.start()
	require.Zero(t, source.node.groups[0].getOwnGeneration())
}

// The source has applied uncommitted entries, and may yet replace the shard, so it must not take part in its peers' restart.
func TestStoreWithAPreparedRecoveryAnswersNoFencingQuery(t *testing.T) {
	cluster, source := startStaleSource(t)
	source.mustPrepareRecovery()
	peers := slices.DeleteFunc(slices.Clone(cluster.stores), func(store *testStore) bool { return store == source })
	for _, store := range peers {
		store.start()
	}
	cluster.world.RunFor(time.Second)
	staged := source.node.groups[0]
	expectedTerm, fenceTerm := staged.term, staged.term+10
	for _, store := range peers {
		link := store.node.groups[0].env.peers.findPeer(source.node.id)
		link.sendMessage(&protocol.ReplicaQuery{Nonce: store.node.session, FenceTerm: fenceTerm})
	}
	cluster.world.RunFor(time.Second)
	require.Equal(t, phaseStaged, staged.phase)
	require.Equal(t, expectedTerm, staged.term)
	for _, store := range peers {
		if report := store.node.groups[0].recovery.reports[source.node.id]; report != nil {
			require.Zero(t, report.Query.FenceTerm)
		}
	}
}

func TestCommitThatWasStoredDespiteItsErrorTakesEffectAtTheRestart(t *testing.T) {
	cluster, source := startStaleSource(t)
	recovery := source.mustPrepareRecovery()
	require.NoError(t, source.decideRecovery(recovery))
	attempt := source.node.forcedRecoveries[0]
	attempt.staged = lateFailingRecovery{attempt.staged}
	require.ErrorContains(t, source.commitRecovery(recovery), "cannot tell whether it has stored")
	cluster.world.RunFor(10 * time.Second)
	cluster.requireUnavailable(0)

	source.kill()
	source.start()
	require.Equal(t, recovery.Generation, source.node.groups[0].getOwnGeneration())
	cluster.world.RunFor(time.Second)
	require.NoError(t, source.node.ForceRecover(0))
	cluster.waitUntil(5*time.Second, "the source leads", func() bool { return source.node.IsLeader(0) })
	require.Len(t, source.machine.values[0], len(cluster.history[0])-missedValueCount, "each entry is applied once")
}

// lateFailingRecovery reports an error after its commit is durable.
type lateFailingRecovery struct{ StagedRecovery }

func (r lateFailingRecovery) Commit(done func(error)) {
	r.StagedRecovery.Commit(func(error) { done(syscall.EIO) })
}

// beginPendingRecovery makes the commit of a forced recovery from source fail with an unknown outcome.
func (c *testCluster) beginPendingRecovery(source *testStore) {
	recovery := source.mustPrepareRecovery()
	require.NoError(c.t, source.decideRecovery(recovery))
	source.isDiskFull, source.hasAmbiguousErrors = true, true
	require.ErrorContains(c.t, source.commitRecovery(recovery), "cannot tell whether it has stored")
}

// repeatRecovery follows the advice after beginPendingRecovery.
func (c *testCluster) repeatRecovery(source *testStore) {
	source.isDiskFull = false
	source.kill()
	source.start()
	c.world.RunFor(time.Second)
	require.NoError(c.t, source.node.ForceRecover(0))
	c.world.RunFor(time.Second)
	c.waitUntilSettled()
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
	require.Contains(t, others[0].getStatus(0).WaitReason, "has excluded the replica")
	cluster.repeatRecovery(source)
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
	cluster.repeatRecovery(source)
}

func TestFiveVotersNeedOnlyAQuorumAfterACanceledRecovery(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	cluster.stores[0].abandonRecovery()
	cluster.waitUntilSettled()

	restarted := cluster.stores[1]
	cluster.stores[0].kill()
	restarted.powerOff()
	restarted.start()
	cluster.waitUntil(5*time.Second, "the replica has a leader", func() bool { return restarted.getStatus(0).WaitReason == "" })
}

func TestCanceledRecoveryBlocksNoRestartAfterAReplacement(t *testing.T) {
	cluster, restarted, replaced, stopped := startTripleWithTokens(t)
	restarted.abandonRecovery()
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

// A corrected clock gives the second recovery a lower generation.
func TestFailedRecoveryWithAHigherGenerationDoesNotMaskAPendingOne(t *testing.T) {
	for name, firstRestartedIndex := range map[string]int{"all stores restart": 0, "only the source restarts": 2} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, source := startTripleWithTokens(t)
			source.process.ClockOffset = time.Hour
			source.abandonRecovery()
			canceled := source.node.forcedRecoveries[0].Generation
			cluster.waitUntilSettled()
			cluster.rollBackWitnesses()
			for _, store := range cluster.stores[firstRestartedIndex:] {
				store.kill()
				store.start()
				cluster.world.RunFor(time.Second)
				cluster.waitUntilSettled()
			}

			cluster.beginPendingRecovery(source)
			require.Less(t, source.node.forcedRecoveries[0].Generation, canceled)
			cluster.requireWaitAcrossRestarts("has excluded the replica", a, b)
			cluster.repeatRecovery(source)
		})
	}
}

func TestCanceledRecoveriesWithFallingGenerationsBlockNoRestart(t *testing.T) {
	cluster, restarted, _, stopped := startTripleWithTokens(t)
	for _, offset := range []time.Duration{time.Hour, 0} {
		cluster.rollBackWitnesses()
		restarted.process.ClockOffset = offset
		restarted.abandonRecovery()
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
