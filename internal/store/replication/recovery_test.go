package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOldDiskDoesNotAcknowledgeDeposedLeader(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	backup := c.disk.clone()
	a.process.Pause()
	cluster.commitValues(0, 3)
	cluster.isolate(b)
	cluster.world.Network.ResetConnections(matchAllConnections)
	c.restartWithDisk(backup)
	a.process.Resume()

	proposal, read := a.propose(0), a.read(0)
	require.NoError(t, proposal.err)
	cluster.requireUnavailable(0)
	require.ErrorIs(t, proposal.err, ErrNotLeader)
	require.ErrorIs(t, read.err, ErrNotLeader)
	require.Contains(t, c.getStatus(0).WaitReason, "no answer from [store-1]")

	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestOldDiskDoesNotElectCandidateThatLacksCommittedEntries(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	backup := c.disk.clone()
	cluster.blockRoute(a, b)
	cluster.commitValues(0, 3)
	c.restartWithDisk(backup)
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return c.node.groups[0].recovery.isComplete }))
	cluster.isolate(a)

	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestRestartedReplicaDoesNotVoteInTermThatItHeardOf(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	term := a.node.GetTerm(0) + 1
	b.node.groups[0].raiseTerm(term)
	cluster.blockRoute(b, a)
	c.restart()
	g := c.node.groups[0]
	require.True(t, cluster.world.RunUntil(time.Second, func() bool { return g.phase == phaseRunning }))

	requestVote := func(term uint64) uint64 {
		c.node.onRaftMessage(c.node.peers.findOrAdd(b.id), &protocol.RaftMessage{
			Kind: uint8(raftpb.MsgVote), From: b.getReplicaID(0), To: g.id, Term: term, LogTerm: term, Index: 100,
		})
		g.processReady()
		return g.vote
	}
	require.Zero(t, requestVote(term))
	require.Equal(t, b.getReplicaID(0), requestVote(term+1))
}

func TestPowerLossOnAllStoresWithUnequalLogs(t *testing.T) {
	cluster, a, _, _ := startTriple(t)
	cluster.commitValues(0, 10)
	cluster.isolate(a)
	a.propose(0)
	cluster.world.RunFor(10 * time.Millisecond)
	cluster.cycleAllPower()
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestPowerLossOnOneStoreWhileLeaderIsPaused(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	cluster.isolate(b)
	cluster.commitValues(0, 10)
	a.process.Pause()
	c.restartWithDisk(c.disk)
	cluster.world.Network.ResetConnections(matchAllConnections)
	cluster.world.Network.Heal()

	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestDamagedReplicaRejoinsUnderNewID(t *testing.T) {
	for name, damage := range map[string]func(s *testStore, backup testDisk){
		"empty disk":    func(s *testStore, _ testDisk) { s.restartWithDisk(newTestDisk()) },
		"old disk":      func(s *testStore, backup testDisk) { s.restartWithDisk(backup) },
		"deleted log":   func(s *testStore, _ testDisk) { s.restartWithDisk(testDisk{newTestDisk().log, s.disk.shards}) },
		"deleted state": func(s *testStore, _ testDisk) { s.restartWithDisk(testDisk{s.disk.log, newTestDisk().shards}) },
		"corrupt state": func(s *testStore, _ testDisk) { s.node.ReportCorruption(0, errors.New("checksum mismatch")) },
		"corrupt log": func(s *testStore, _ testDisk) {
			s.powerOff()
			s.corruptLoggedValue(s.cluster.lastValue - 10)
			s.start()
		},
		"bootstrapped again": func(s *testStore, _ testDisk) {
			s.restartWithDisk(newTestDisk())
			s.node.Bootstrap(s.cluster.view, func(error) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _, _, c := startTriple(t)
			backup, oldID := c.disk.clone(), c.getReplicaID(0)
			cluster.lastValue = distinctValue
			cluster.commitValues(0, 20)
			cluster.waitUntilSettled()
			damage(c, backup)
			cluster.waitUntilSettled()
			require.Greater(t, c.getReplicaID(0), oldID)
		})
	}
}

func TestBitFlipsOnLeaderDuringPowerLossOnAllStores(t *testing.T) {
	cluster, a, _, _ := startTriple(t)
	for range 20 {
		cluster.runLoad(200 * time.Millisecond)
		a.powerOff()
		a.flipLogBit()
		cluster.cycleAllPower()
		cluster.waitUntilSettled()
	}
}

func TestEmptyStoresNeverFormQuorum(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	a.restartWithDisk(newTestDisk())
	b.restartWithDisk(newTestDisk())
	cluster.requireUnavailable(0)

	require.ErrorContains(t, c.node.ForceRecover(7), "shard 7")
	require.NoError(t, c.node.ForceRecover(0))
	cluster.waitUntilSettled()
}

func TestEmptyStoreDoesNotVerifyOldDisk(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	backup := a.disk.clone()
	b.kill()
	cluster.commitValues(0, 3)
	a.restartWithDisk(backup)
	c.restartWithDisk(newTestDisk())
	b.start()
	cluster.requireUnavailable(0)
	require.Contains(t, a.getStatus(0).WaitReason, "no data on [store-2]")
}

func TestDamagedReplicaKeepsLastCopy(t *testing.T) {
	cluster, a, b, c := startTriple(t)
	cluster.commitValues(0, 20)
	b.restartWithDisk(newTestDisk())
	c.restartWithDisk(newTestDisk())
	a.node.ReportCorruption(0, errors.New("checksum mismatch"))
	require.ErrorContains(t, a.node.ForceRecover(0), "restart the store first")
	for range 5 {
		a.node.RequestCheckpoint()
		cluster.requireUnavailable(0)
		a.restart()
		require.Equal(t, protocol.ReplicaDamaged, a.getStatus(0).State)
	}
	require.NoError(t, a.node.ForceRecover(0))
	cluster.waitUntilSettled()
}

func TestFiveReplicasRecoverWithoutOneAndFenceIt(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	silent, restarted := cluster.stores[4], cluster.stores[3]
	term := silent.node.GetTerm(0)
	silent.process.Pause()
	restarted.restart()
	cluster.waitUntil(3*time.Second, "the replica recovers", func() bool { return restarted.getStatus(0).WaitReason == "" })
	require.Greater(t, restarted.node.GetTerm(0), term+2)
	cluster.commitValues(0, 1)
}

func TestSoleVoterRestartsAlone(t *testing.T) {
	cluster := startCluster(t, 1, 1, 1)
	s := cluster.stores[0]
	cluster.commitValues(0, 5)
	s.restartWithDisk(s.disk)
	// The library would answer these reads before the log has been applied again.
	require.True(t, cluster.world.RunUntil(time.Second, func() bool { return s.node.groups[0].isRaftLeader() }))
	early := s.read(0)
	cluster.waitUntilSettled()
	late := s.read(0)
	cluster.world.RunFor(time.Millisecond)
	require.ErrorIs(t, early.err, ErrNotLeader)
	require.Equal(t, &testRead{isDone: true}, late)
}

func TestOldDiskOfSoleVoterWaitsForPlacement(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	s := cluster.stores[0]
	backup := s.disk.clone()
	cluster.setPlacement(0, cluster.stores...)
	cluster.waitUntilSettled()
	cluster.isolate(s)
	s.restartWithDisk(backup)
	cluster.runLoad(2 * time.Second)
	require.Equal(t, protocol.ReplicaRecovering, s.getStatus(0).State)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestTwoOldDisksOfFiveDoNotVerifyEachOther(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	leader, first, second := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	firstBackup, secondBackup := first.disk.clone(), second.disk.clone()
	cluster.blockRoute(leader, cluster.stores[3])
	cluster.blockRoute(leader, cluster.stores[4])
	cluster.commitValues(0, 3)
	cluster.isolate(leader)
	first.restartWithDisk(firstBackup)
	second.restartWithDisk(secondBackup)

	cluster.requireUnavailable(0)
	require.Contains(t, first.getStatus(0).WaitReason, "no answer from [store-0]")
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestFiveReplicasRecoverFromPowerLossBesideAnEmptyDisk(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	cluster.commitValues(0, 3)
	cluster.stores[0].restartWithDisk(newTestDisk())
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
}

func TestOldDiskRecoversAgainstTheNewestConfiguration(t *testing.T) {
	cluster := startCluster(t, 5, 1, 3)
	restarted, stale, removed, added := cluster.stores[0], cluster.stores[1], cluster.stores[2], cluster.stores[3:]
	backup := restarted.disk.clone()
	cluster.isolate(stale)
	for _, s := range added { // without their confirmation, the removed replica keeps its data
		cluster.blockRoute(s, removed)
	}
	cluster.setPlacement(0, restarted, added[0], added[1])
	cluster.waitUntil(10*time.Second, "the change completes", func() bool {
		return restarted.node.groups[0].configuration.hasRemoved(stale.getReplicaID(0)) &&
			restarted.node.groups[0].configuration.hasRemoved(removed.getReplicaID(0))
	})
	cluster.commitValues(0, 3)

	restarted.powerOff()
	cluster.world.Network.ResetConnections(matchAllConnections)
	cluster.world.Network.Heal()
	cluster.isolate(added[0])
	cluster.isolate(added[1])
	restarted.restartWithDisk(backup) // all voters of its configuration answer
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}
