package replication

import (
	"errors"
	"io"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

func (c *testCluster) restartWitnesses() {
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
		"the memories know": func(r rollback) { r.restartWitnesses() },
		"the memories knew before a reboot": func(r rollback) {
			r.restartWitnesses()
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
	r.restartWitnesses()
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
		"the memory knows": func(s *testStore) { s.cluster.restartWitnesses() },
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

// restoreMemorySnapshot returns c to a snapshot of its disk and memory. It then reaches only b and the first
// witness, which have not met its later process. isWitnessCutOff says that a did not reach that witness either.
func restoreMemorySnapshot(t *testing.T, isWitnessCutOff bool) *testCluster {
	cluster, a, b, c := startTripleWithTokens(t)
	c.kill()
	snapshot := machineState{c.disk.clone(), &continuity.Buffer{}}
	_, err := io.Copy(io.NewOffsetWriter(snapshot.memory, 0), io.NewSectionReader(c.memory, 0, math.MaxInt64))
	require.NoError(t, err)

	first, second := cluster.witnesses[0], cluster.witnesses[1]
	first.unreachableStore, first.isUnresponsive = c, isWitnessCutOff
	cluster.switchIsolation(b)
	c.start()
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)

	c.kill()
	cluster.switchIsolation(a)
	first.unreachableStore, first.isUnresponsive = a, false
	second.isUnresponsive = true
	c.restartOn(snapshot)
	return cluster
}

func TestCommitThatAWitnessKnowsOverrulesRestoredMemory(t *testing.T) {
	cluster := restoreMemorySnapshot(t, false)
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

// journal/bugs/restored-memory-passes-old-disk.md shows that the reachable processes have no evidence.
func TestRestoredMemoryBesideACutOffWitnessLosesNoWrite(t *testing.T) {
	if knownissue.ExpectFailure(t, "the leader lacks acknowledged values") {
		return
	}
	restoreMemorySnapshot(t, true).requireNoStaleLeader()
}

// journal/bugs/two-old-disks-lose-writes.md shows that no process has evidence.
func TestTwoOldDisksAfterAPowerLossOfAllMachinesLoseNoWrite(t *testing.T) {
	if knownissue.ExpectFailure(t, "the leader lacks acknowledged values") {
		return
	}
	r := prepareRollback(t)
	r.a.disk, r.b.disk = r.imageA, r.imageB
	r.restartWitnesses()
	r.cycleAllPower()
	r.requireNoStaleLeader()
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
	r.restartWitnesses()
	r.healAll()
	r.requireWaitAcrossRestarts("a disk is old", r.a, r.b)
}
