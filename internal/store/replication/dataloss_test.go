package replication

import (
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// eraseWitnesses restarts every witness on an empty disk.
func (c *testCluster) eraseWitnesses() {
	for _, w := range c.witnesses {
		w.Witness = witness.New(c.world.Rand())
	}
}

// requireNoStaleLeader checks that no replica leads shard 0 without every acknowledged value.
func (c *testCluster) requireNoStaleLeader() {
	c.world.RunFor(5 * time.Second)
	if leader := c.findLeader(0); leader != nil {
		require.Equal(c.t, c.history[0], leader.machine.values[0], "the leader lacks acknowledged values")
	}
}

// rollback is a cluster in which the stopped stores a and b have acknowledged values that c and their images lack.
type rollback struct {
	*testCluster
	a, b, c        *testStore
	imageA, imageB testDisk
}

func prepareRollback(t *testing.T) rollback {
	cluster, a, b, c := startTripleWithTokens(t)
	r := rollback{cluster, a, b, c, a.disk.clone(), b.disk.clone()}
	c.kill()
	cluster.commitValues(0, 1)
	cluster.world.RunFor(time.Second)
	a.kill()
	b.kill()
	return r
}

func TestTwoOldDisksWaitForACurrentOne(t *testing.T) {
	for name, removeOtherEvidence := range map[string]func(rollback){
		"the memories know": func(r rollback) { r.rollBackWitnesses() },
		"the memories knew before a reboot": func(r rollback) {
			r.rollBackWitnesses()
			r.healAll()
			r.world.RunFor(100 * time.Millisecond)
			r.cycleAllPower()
		},
		"one witness knows": func(r rollback) {
			r.a.powerOff()
			r.b.powerOff()
			witnessFaults["restarted"](r.testCluster)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := prepareRollback(t)
			currentDisk := r.b.disk
			r.a.disk, r.b.disk = r.imageA, r.imageB
			removeOtherEvidence(r)
			r.healAll()
			r.requireWaitAcrossRestarts("a disk is old", r.a, r.b)

			r.b.restartWithDisk(currentDisk)
			r.waitUntilSettled()
		})
	}
}

func TestForcedRecoveryEndsTheWaitOfTwoOldDisks(t *testing.T) {
	r := prepareRollback(t)
	r.a.disk, r.b.disk = r.imageA, r.imageB
	r.healAll()
	r.requireUnavailable(0)
	r.history[0] = r.history[0][:len(r.history[0])-1]
	require.NoError(t, r.a.node.ForceRecover(0))
	r.waitUntilSettled()
	r.cycleAllPower()
	r.waitUntilSettled()
}

// The follower b is damaged before it learns that the last value is committed.
func TestOldDiskWaitsBesideACorruptOne(t *testing.T) {
	r := prepareRollback(t)
	r.rollBackWitnesses()
	r.a.disk = r.imageA
	r.healAll()
	r.b.node.ReportCorruption(0, errors.New("checksum mismatch"))
	r.requireWaitAcrossRestarts("a disk is old", r.a)
}

func TestOldDiskThatLostOnlyUncommittedEntriesNeedsNoOperator(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	image := machineState{a.disk.clone(), a.memory}
	b.powerOff()
	c.powerOff()
	require.NoError(t, a.propose(0).err)
	cluster.world.RunFor(100 * time.Millisecond)
	a.restartOn(image)
	require.NotZero(t, a.node.groups[0].getLostLog())
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestSoleVoterDetectsAnOldDisk(t *testing.T) {
	for name, removeOtherEvidence := range map[string]func(*testStore){
		"the memory knows": func(s *testStore) { s.cluster.rollBackWitnesses() },
		"a witness knows":  (*testStore).powerOff,
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 1, 1, 1)
			s := cluster.stores[0]
			image := s.disk.clone()
			cluster.runLoad(time.Second)
			s.kill()
			removeOtherEvidence(s)
			currentDisk := s.disk
			s.restartOn(machineState{image, s.memory})
			cluster.requireWaitAcrossRestarts("a disk is old", s)

			s.restartOn(machineState{currentDisk, s.memory})
			cluster.waitUntilSettled()
		})
	}
}

func TestSoleVoterUnderLoadRestartsWithoutAnOperator(t *testing.T) {
	cluster := startCluster(t, 1, 3, 1)
	s := cluster.stores[0]
	for round := range 40 {
		cluster.runLoadForRandomTime()
		s.propose(0)
		cluster.world.RunFor(time.Duration(round) * 30 * time.Microsecond)
		s.kill()
		if round%2 == 0 {
			s.powerOff()
		}
		s.start()
		cluster.waitUntilSettled()
	}
}

// saveMemorySnapshot kills s, and returns a copy of its disk and memory.
func (s *testStore) saveMemorySnapshot() machineState {
	s.kill()
	snapshot := machineState{s.disk.clone(), &continuity.Buffer{}}
	_, err := io.Copy(io.NewOffsetWriter(snapshot.memory, 0), io.NewSectionReader(s.memory, 0, math.MaxInt64))
	require.NoError(s.cluster.t, err)
	return snapshot
}

// No witness meets the process of c that follows the snapshot, so all tokens in the snapshot stay valid.
func TestCommitThatAWitnessKnowsOverrulesRestoredMemory(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	snapshot := c.saveMemorySnapshot()
	c.isCutOffFromWitnesses = true
	c.start()
	cluster.waitUntilSettled()
	cluster.switchIsolation(b)
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)

	c.kill()
	cluster.switchIsolation(a)
	a.isCutOffFromWitnesses, c.isCutOffFromWitnesses = true, false
	c.restartOn(snapshot)
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

// The restored c reaches b and the first witness, which know nothing of its later process, and one witness that has lost its disk.
func TestRestoredMemoryBesideACutOffWitnessLosesNoWrite(t *testing.T) {
	cluster, a, b, c := startTripleWithThreeWitnesses(t)
	snapshot := c.saveMemorySnapshot()
	cluster.witnesses[0].isUnresponsive = true
	cluster.switchIsolation(b)
	c.start()
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)

	c.kill()
	cluster.switchIsolation(a)
	a.isCutOffFromWitnesses = true
	cluster.witnesses[0].isUnresponsive = false
	cluster.witnesses[1].isUnresponsive = true
	cluster.witnesses[2].Witness = witness.New(cluster.world.Rand())
	c.restartOn(snapshot)
	cluster.requireNoStaleLeader()
}

func TestTwoOldDisksAfterAPowerLossOfAllMachinesLoseNoWrite(t *testing.T) {
	for name, restart := range map[string]func(*testCluster){
		"the records remain":   (*testCluster).restartWitnesses,
		"the records are lost": (*testCluster).eraseWitnesses,
	} {
		t.Run(name, func(t *testing.T) {
			r := prepareRollback(t)
			r.a.disk, r.b.disk = r.imageA, r.imageB
			restart(r.testCluster)
			r.cycleAllPower()
			r.requireNoStaleLeader()
		})
	}
}

func TestStartOnEmptyDisksKeepsTheEvidenceThatLaterOnesAreOld(t *testing.T) {
	r := prepareRollback(t)
	for _, s := range []*testStore{r.a, r.b} {
		// A store without a view opens its memory only once it has learned the cluster's ID.
		memory := s.memory
		s.restartWithDisk(newTestDisk())
		s.node.SetMemory(memory)
		s.memory = memory
	}
	r.world.RunFor(time.Second)
	r.a.kill()
	r.b.kill()
	r.a.disk, r.b.disk = r.imageA, r.imageB
	r.rollBackWitnesses()
	r.healAll()
	r.requireWaitAcrossRestarts("a disk is old", r.a, r.b)
}

func TestTwoOldDisksWaitAlthoughTheThirdHasEveryRecordedCommit(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	imageA, imageB := a.disk.clone(), b.disk.clone()
	cluster.runLoad(time.Second)
	cluster.world.RunFor(time.Second)
	restoreWitnesses := cluster.saveWitnessImages() // This is their last sync.
	c.powerOff()
	cluster.commitValues(0, 1)
	a.powerOff()
	b.powerOff()
	currentDisk := b.disk
	a.disk, b.disk = imageA, imageB
	restoreWitnesses()
	cluster.healAll()
	cluster.confirmDisks()
	cluster.requireWaitAcrossRestarts("a quorum may have lost later writes", a)

	b.restartWithDisk(currentDisk)
	cluster.waitUntilSettled()
}
