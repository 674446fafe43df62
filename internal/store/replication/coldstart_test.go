package replication

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newProcess returns the witness of a controller that starts from the present content of the disk.
func (w *testWitness) newProcess(random *rand.Rand) *witness.Witness {
	return witness.Restore(random, w.GetDurableState())
}

// restartWitnesses restarts every witness on its disk.
func (c *testCluster) restartWitnesses() {
	for _, w := range c.witnesses {
		w.Witness = w.newProcess(c.world.Rand())
	}
}

// saveWitnessImages returns a function that restarts every witness from a copy of its present disk.
func (c *testCluster) saveWitnessImages() (restoreImages func()) {
	var images []testWitness
	for _, w := range c.witnesses {
		images = append(images, testWitness{Witness: w.newProcess(nil)})
	}
	return func() {
		for index, w := range c.witnesses {
			w.Witness = images[index].newProcess(c.world.Rand())
		}
	}
}

// confirmDisks acts like "roomd confirm-disks".
func (c *testCluster) confirmDisks() {
	for _, s := range c.stores {
		if s.isRunning() {
			s.node.ConfirmDisk()
		}
	}
}

func (c *testCluster) setFormat(format protocol.Format) {
	view := *c.view
	view.Version, view.Format = view.Version+1, format
	c.view = &view
}

func (c *testCluster) requireWait(s *testStore, expectedReason string) {
	c.t.Helper()
	c.requireUnavailable(0)
	require.Contains(c.t, s.getStatus(0).WaitReason, expectedReason)
}

// startDegradedTriple returns a cluster in which a and b have served without missing for long enough that the witnesses know.
func startDegradedTriple(t *testing.T) (cluster *testCluster, a, b, missing *testStore) {
	cluster, a, b, missing = startTripleWithTokens(t)
	missing.powerOff()
	cluster.runLoad(2 * time.Second)
	return cluster, a, b, missing
}

func TestPowerLossOfAllMachinesNeedsAMajorityOfWitnessesAndNoOperator(t *testing.T) {
	cluster, a, _, c := startTripleWithTokens(t)
	c.powerOff()
	cluster.runLoad(500 * time.Millisecond) // The machines do not stop at the same instant.
	cluster.restartWitnesses()
	cluster.witnesses[0].isUnresponsive = true
	cluster.cycleAllPower()
	cluster.confirmDisks()
	cluster.requireWait(a, "1 of the 2 controllers have answered; it needs 2")

	cluster.cycleAllPower()
	cluster.witnesses[0].isUnresponsive = false
	cluster.waitUntilSettled()
}

func TestRebootOfOneStoreNeedsNoWitness(t *testing.T) {
	cluster, a, _, _ := startTripleWithTokens(t)
	cluster.setWitnessesUnresponsive(true)
	a.restartWithDisk(a.disk)
	cluster.waitUntilSettled()
}

func TestPowerLossDuringAnOutageWaitsForAnOperator(t *testing.T) {
	cluster, a, _, _ := startDegradedTriple(t)
	cluster.restartWitnesses()
	cluster.cycleAllPower()
	cluster.requireWait(a, "[store-2] had been missing")
	cluster.requireWaitAcrossRestarts("roomd confirm-disks", cluster.stores...)
	cluster.confirmDisks()
	cluster.waitUntilSettled()

	cluster.world.RunFor(time.Second)
	cluster.restartWitnesses()
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
}

func TestImagesOfWholeMachinesFromDuringAnOutageDoNotServe(t *testing.T) {
	cluster, a, b, _ := startDegradedTriple(t)
	imageA, imageB, restoreWitnesses := a.disk.clone(), b.disk.clone(), cluster.saveWitnessImages()
	cluster.commitValues(0, 3)
	a.kill()
	b.kill()
	a.disk, b.disk = imageA, imageB
	restoreWitnesses()
	cluster.cycleAllPower()
	cluster.requireWait(a, "had been missing")
}

func TestOutageNeedsNoOperatorIfADiskWithTheLastWritesHasEvidence(t *testing.T) {
	for name, restart := range map[string]func(a, b *testStore){
		"one keeps running":             func(_, b *testStore) { b.powerOff() },
		"one restarts without a reboot": func(a, b *testStore) { a.kill(); b.powerOff() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, _ := startDegradedTriple(t)
			restart(a, b)
			cluster.restartWitnesses()
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestConfirmationResumesAShardWhoseThirdDiskIsLost(t *testing.T) {
	for _, isReplacedByEmptyDisk := range []bool{false, true} {
		cluster, a, b, lost := startDegradedTriple(t)
		lost.disk = newTestDisk()
		cluster.restartWitnesses()
		cluster.cycleAllPower()
		if !isReplacedByEmptyDisk {
			lost.powerOff()
		}
		cluster.requireUnavailable(0)
		cluster.confirmDisks()
		cluster.commitValues(0, 3)
		require.Zero(t, a.node.groups[0].getGeneration()+b.node.groups[0].getGeneration())
		cluster.healAll()
		cluster.waitUntilSettled()
	}
}

// Only b has the last entry, so a cannot catch up until b has started.
func TestConfirmationOfOneDiskWithTheLastWritesSuffices(t *testing.T) {
	cluster, b, a, _ := startDegradedTriple(t)
	a.powerOff()
	require.NoError(t, b.propose(0).err)
	cluster.world.RunFor(100 * time.Millisecond)
	cluster.cycleAllPower()
	cluster.requireWait(a, "had been missing")
	a.node.ConfirmDisk()
	cluster.waitUntilSettled()
}

func TestConfirmationDoesNotOverruleEvidenceOfOldDisks(t *testing.T) {
	for _, isThirdRunning := range []bool{false, true} {
		r := prepareRollback(t)
		r.a.disk, r.b.disk = r.imageA, r.imageB
		r.restartWitnesses()
		r.cycleAllPower()
		if !isThirdRunning {
			r.c.powerOff()
		}
		r.confirmDisks()
		r.requireWait(r.a, "a disk is old")
	}
}

func TestConfirmationEndsWithTheProcess(t *testing.T) {
	cluster, a, _, _ := startDegradedTriple(t)
	cluster.setWitnessesUnresponsive(true)
	cluster.cycleAllPower()
	cluster.confirmDisks()
	cluster.cycleAllPower()
	cluster.setWitnessesUnresponsive(false)
	cluster.requireWait(a, "had been missing")
}

func TestPowerLossWithEmptyWitnesses(t *testing.T) {
	cluster, a, _, _ := startTripleWithTokens(t)
	cluster.witnesses[0].Witness = witness.New(cluster.world.Rand())
	cluster.cycleAllPower()
	cluster.waitUntilSettled()

	cluster.eraseWitnesses()
	cluster.cycleAllPower()
	cluster.requireWait(a, "only 0 of the 2 controllers have answered with a record")
	cluster.confirmDisks()
	cluster.waitUntilSettled()
}

func TestClusterBelowFormat6NeedsNoRecordAndNoOperator(t *testing.T) {
	cluster := newCluster(t, 1, 3, 1, 3)
	cluster.view.Format = protocol.FormatEpochPrefixes
	cluster.bootstrap()
	for _, restart := range []func(){cluster.restartWitnesses, cluster.eraseWitnesses} {
		cluster.stores[2].powerOff()
		cluster.runLoad(2 * time.Second)
		restart()
		cluster.cycleAllPower()
		cluster.waitUntilSettled()
	}
}

func TestSoleVoterAddsNoVoterUntilTheWitnessesHaveSyncedItsLearners(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	for _, w := range cluster.witnesses {
		w.isDiskStalled = true
	}
	cluster.setPlacement(0, cluster.stores...)
	cluster.runLoad(3 * time.Second)
	status := cluster.stores[0].getStatus(0)
	require.Len(t, status.Voters, 1)
	require.Len(t, status.Learners, 2)

	cluster.witnesses[0].isDiskStalled = false // Every majority of two includes it.
	cluster.waitUntilSettled()
	require.Empty(t, cluster.stores[0].growthRecord)
}

func TestGrowthRecordEndsOnceTheWitnessesHaveSyncedIt(t *testing.T) {
	cluster := newCluster(t, 1, 3, 1, 1)
	cluster.view.Format = protocol.FormatEpochPrefixes
	cluster.bootstrap()
	first := cluster.stores[0]
	for _, w := range cluster.witnesses {
		w.isDiskStalled = true
	}
	cluster.setPlacement(0, cluster.stores...)
	cluster.waitUntilSettled()
	growthRecord := slices.Clone(first.growthRecord)
	require.NotEmpty(t, growthRecord)

	cluster.setFormat(protocol.Format6)
	cluster.publishView()
	first.restart()
	cluster.world.RunFor(2 * time.Second)
	require.Equal(t, growthRecord, first.growthRecord)
	cluster.witnesses[0].isDiskStalled = false
	cluster.waitUntil(time.Second, "the growth record ends", func() bool { return first.growthRecord == nil })
}

func TestConfirmationDoesNotResumeReplicasThatAnAbsentWitnessKnowsAsExcluded(t *testing.T) {
	cluster, a, b, source := startTripleWithThreeWitnesses(t)
	a.powerOff()
	b.powerOff()
	cluster.witnesses[0].isUnresponsive, cluster.witnesses[1].isUnresponsive = true, true
	require.NoError(t, source.node.ForceRecover(0))
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)

	source.powerOff()
	cluster.setWitnessesUnresponsive(false)
	cluster.witnesses[2].isUnresponsive = true
	a.start()
	b.start()
	cluster.confirmDisks()
	cluster.requireWait(a, "another may know of a forced recovery")
	cluster.witnesses[2].isUnresponsive = false
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestOperatorRulesOutAForcedRecoveryOnALostMachine(t *testing.T) {
	cluster, a, b, lost := startTripleWithThreeWitnesses(t)
	cluster.witnesses[2].Witness = witness.New(cluster.world.Rand())
	cluster.cycleAllPower()
	lost.powerOff()
	cluster.confirmDisks()
	cluster.requireWait(a, "--no-forced-recovery")
	a.node.RuleOutRecovery()
	b.node.RuleOutRecovery()
	cluster.commitValues(0, 3)
}

func TestReplicasKeepWhatTheyServedAfterAFalselyRuledOutRecovery(t *testing.T) {
	cluster, a, b, source := startTripleWithThreeWitnesses(t)
	a.powerOff()
	b.powerOff()
	cluster.witnesses[0].isUnresponsive, cluster.witnesses[1].isUnresponsive = true, true
	require.NoError(t, source.node.ForceRecover(0))
	cluster.world.RunFor(5 * time.Second)
	source.powerOff()
	cluster.setWitnessesUnresponsive(false)
	cluster.witnesses[2].isUnresponsive = true
	for _, s := range []*testStore{a, b} {
		s.start()
		s.node.ConfirmDisk()
		s.node.RuleOutRecovery()
	}
	cluster.commitValues(0, 3)
	cluster.world.RunFor(time.Second)
	cluster.checkpointStores()

	cluster.witnesses[2].isUnresponsive = false
	cluster.cycleAllPower()
	cluster.world.RunFor(10 * time.Second)
	for _, s := range []*testStore{a, b} {
		require.Equal(t, cluster.history[0], s.machine.values[0])
		require.Contains(t, s.getStatus(0).WaitReason, "that confirm-disks ruled out")
	}

	source.kill()
	require.NoError(t, a.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	source.start()
	cluster.waitUntilSettled()
}

func TestImageFromBeforeACompletedRecoveryDoesNotAskForAnother(t *testing.T) {
	cluster, a, b, source := startTripleWithTokens(t)
	a.powerOff()
	b.powerOff()
	image := a.disk.clone()
	require.NoError(t, source.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	cluster.healAll()
	cluster.waitUntilSettled()
	cluster.world.RunFor(time.Second)
	a.powerOff()
	a.disk = image
	cluster.cycleAllPower()
	cluster.requireWait(a, "that recovery is complete")
	cluster.confirmDisks()
	cluster.waitUntilSettled()
}

// The silent witness may know that init has replaced the cluster, and the empty one may have forgotten that.
func TestContinuousLogsDoNotLetAnEmptyWitnessCompleteAMajority(t *testing.T) {
	cluster, a, _, _ := startTripleWithThreeWitnesses(t)
	for _, s := range cluster.stores {
		s.kill()
	}
	cluster.restartWitnesses()
	cluster.witnesses[0].isUnresponsive = true
	cluster.witnesses[1].Witness = witness.New(cluster.world.Rand())
	cluster.healAll()
	cluster.requireWait(a, "only 1 of the 3 controllers have answered with a record")
	cluster.witnesses[0].isUnresponsive = false
	cluster.waitUntilSettled()
}

func TestReplicasOfAReplacedClusterStopAndKeepTheirData(t *testing.T) {
	cluster, a, _, _ := startTripleWithTokens(t)
	cluster.commitValues(0, 3)
	for _, s := range cluster.stores {
		s.node.StopReplacedCluster()
	}
	cluster.requireWait(a, "has replaced its cluster")
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
}

func TestPowerLossAfterAnOutageHasEndedNeedsNoOperator(t *testing.T) {
	cluster, _, _, missing := startDegradedTriple(t)
	missing.start()
	cluster.waitUntilSettled()
	cluster.requireUnattendedColdStart()
}
