package replication

import (
	"io"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// stopCleanly acts like SIGTERM.
func (s *testStore) stopCleanly() {
	if s.isRunning() {
		isDone := false
		s.node.HandOverLeaderships(func() { isDone = true })
		require.True(s.cluster.t, s.cluster.world.RunUntil(5*time.Second, func() bool { return isDone }))
	}
	s.kill()
}

// machineState is what a stopped store has on one machine.
type machineState struct {
	disk   testDisk
	memory *continuity.Buffer
}

// copyToNewMachine returns what stays behind of a stopped store.
func (s *testStore) copyToNewMachine() machineState {
	left := machineState{s.disk.clone(), s.memory}
	s.memory = &continuity.Buffer{}
	return left
}

func (s *testStore) restartOn(machine machineState) {
	s.kill()
	s.disk, s.memory = machine.disk.clone(), machine.memory
	s.start()
}

// startTripleWithTokens is like startTriple, and waits until the stores have recorded each other's tokens.
func startTripleWithTokens(t *testing.T) (cluster *testCluster, a, b, c *testStore) {
	cluster, a, b, c = startTriple(t)
	cluster.world.RunFor(time.Second)
	return cluster, a, b, c
}

// switchIsolation reconnects every store except s, without delivering the messages that were blocked.
func (c *testCluster) switchIsolation(s *testStore) {
	c.world.Network.ResetConnections(matchAllConnections)
	c.world.Network.Heal()
	c.isolate(s)
}

func TestTwoIntactDisksServeWithoutTheThird(t *testing.T) {
	for name, restart := range map[string]func(a, b, lost *testStore){
		"crash":           func(a, _, lost *testStore) { lost.powerOff(); a.kill() },
		"clean restart":   func(a, _, lost *testStore) { lost.powerOff(); a.stopCleanly() },
		"beside an empty": func(a, _, lost *testStore) { lost.restartWithDisk(newTestDisk()); a.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, lost := startTripleWithTokens(t)
			cluster.runLoad(100 * time.Millisecond)
			restart(a, b, lost)
			a.heal()
			b.heal()
			cluster.waitUntil(time.Second, "the replica has a leader", func() bool { return a.getStatus(0).WaitReason == "" })
			cluster.commitValues(0, 3)
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestIntactDisksWithoutProofWaitForTheThird(t *testing.T) {
	for name, restart := range map[string]func(a, b, lost *testStore){
		"all crash": func(a, b, lost *testStore) { a.kill(); b.kill(); lost.kill() },
		"all stop":  func(a, b, lost *testStore) { a.stopCleanly(); b.stopCleanly(); lost.stopCleanly() },
		"clean reboot": func(a, _, lost *testStore) {
			lost.powerOff()
			a.cluster.runLoad(time.Second)
			a.stopCleanly()
			a.powerOff()
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, lost := startTripleWithTokens(t)
			cluster.runLoad(100 * time.Millisecond)
			restart(a, b, lost)
			a.heal()
			b.heal()
			cluster.requireUnavailable(0)
			require.Contains(t, a.getStatus(0).WaitReason, "no answer from [store-2]")
			cluster.setWitnessesUnresponsive(true) // Their earlier answers suffice.
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

// In each case c starts on a disk that lacks values which only a has, and reaches only b.
func TestEvidenceDoesNotVouchForAnOldDisk(t *testing.T) {
	for name, test := range map[string]struct {
		// prepare restarts c, leaves b isolated, and returns the old state.
		prepare func(cluster *testCluster, b, c *testStore) machineState
		reason  string
	}{
		"restored on the same boot": {func(cluster *testCluster, b, c *testStore) machineState {
			cluster.isolate(b)
			return machineState{c.disk.clone(), c.memory}
		}, "the log is not the one"},
		"left behind on the previous machine": {func(cluster *testCluster, b, c *testStore) machineState {
			c.kill()
			left := c.copyToNewMachine()
			c.start()
			cluster.waitUntilSettled()
			b.kill()
			b.start()
			cluster.waitUntilSettled()
			cluster.isolate(b)
			return left
		}, "has not run elsewhere"},
		"restored with the memory of its virtual machine": {func(cluster *testCluster, b, c *testStore) machineState {
			c.stopCleanly()
			snapshot := machineState{c.disk.clone(), &continuity.Buffer{}}
			_, err := io.Copy(io.NewOffsetWriter(snapshot.memory, 0), io.NewSectionReader(c.memory, 0, math.MaxInt64))
			require.NoError(cluster.t, err)
			c.start()
			cluster.waitUntilSettled()
			cluster.isolate(b)
			return snapshot
		}, "a restored snapshot"},
		"copied after a clean stop": {func(cluster *testCluster, b, c *testStore) machineState {
			c.stopCleanly()
			left := c.copyToNewMachine()
			c.start()
			cluster.waitUntilSettled()
			cluster.isolate(b)
			return machineState{left.disk, &continuity.Buffer{}}
		}, "is new or was restarted"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, c := startTripleWithTokens(t)
			old := test.prepare(cluster, b, c)
			cluster.commitValues(0, 3)
			c.kill()
			cluster.switchIsolation(a)
			c.restartOn(old)
			cluster.requireUnavailable(0)
			require.Contains(t, c.getStatus(0).WaitReason, test.reason)
			for _, stop := range []func(){c.kill, c.stopCleanly} { // a further restart proves nothing
				stop()
				c.start()
				cluster.requireUnavailable(0)
			}
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestGapInTheLogVoidsTheEvidenceUntilTheReplicaHasRecovered(t *testing.T) {
	for _, stop := range []func(*testStore){(*testStore).kill, (*testStore).stopCleanly} {
		cluster := newCluster(t, 1, 3, 2, 3)
		cluster.checkpointBytes = 1 << 20
		cluster.bootstrap()
		a, c := cluster.stores[0], cluster.stores[2]
		cluster.isolate(a)
		cluster.runLoad(time.Second)
		cluster.commitValues(1, 300) // shard 0 has no record in the last segments
		stop(c)
		names := c.listLogSegments()
		require.NoError(t, c.disk.log.Remove(logDirectory+"/"+names[len(names)-2]))
		c.start()
		cluster.requireUnavailable(0)

		cluster.requireNewEvidenceAfterRepair()
	}
}

// In each case c loses the last records of shard 0, and reaches only b.
func TestLostRecordsVoidTheEvidenceUntilTheReplicaHasRecovered(t *testing.T) {
	for lossName, selectSegments := range map[string]func(names []string) []string{
		"gap":    func(names []string) []string { return names[len(names)-3 : len(names)-2] },
		"prefix": func(names []string) []string { return names[:len(names)-1] },
	} {
		for stopName, stop := range map[string]func(*testStore){"crash": (*testStore).kill, "clean stop": (*testStore).stopCleanly} {
			t.Run(lossName+" after a "+stopName, func(t *testing.T) {
				cluster := newCluster(t, 1, 3, 2, 3)
				cluster.checkpointBytes = 1 << 20
				cluster.bootstrap()
				a, c := cluster.stores[0], cluster.stores[2]
				cluster.isolate(a)
				cluster.runLoad(time.Second)
				cluster.commitValues(1, 300) // shard 0 has no record in the last segments
				stop(c)
				cluster.isolate(c)
				c.start() // the last segment gets a startup record
				cluster.world.RunFor(100 * time.Millisecond)
				c.kill()
				names := c.listLogSegments()
				for _, name := range selectSegments(names) {
					require.NoError(t, c.disk.log.Remove(logDirectory+"/"+name))
				}

				c.start()
				c.node.RequestCheckpoint() // its record for shard 0 hides the loss from the next process
				cluster.world.RunFor(time.Second)
				c.kill()
				cluster.switchIsolation(a)
				c.start()
				cluster.requireUnavailable(0)

				cluster.requireNewEvidenceAfterRepair()
			})
		}
	}
}

func TestTwoOldCopiesWithTheirMemoriesDoNotOverruleTheThirdStore(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	cluster.omitsReplicatedCommits = true
	b.kill()
	c.kill()
	oldB, oldC := b.copyToNewMachine(), c.copyToNewMachine()
	cluster.healAll()
	cluster.waitUntilSettled()
	b.restartOn(oldB)
	c.restartOn(oldC)
	require.True(t, cluster.world.RunUntil(time.Second, func() bool {
		return b.node.groups[0].recovery.isComplete && c.node.groups[0].recovery.isComplete
	}))
	cluster.switchIsolation(a)
	cluster.requireUnavailable(0)
	for _, s := range []*testStore{b, c} {
		s.kill()
		s.start()
	}
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestTwoDisksRestoredOnTheSameBootWaitForTheThird(t *testing.T) {
	stops := map[string]func(*testStore){"crashed": (*testStore).kill, "stopped": (*testStore).stopCleanly, "running": func(*testStore) {}}
	for copyState, stopBeforeCopy := range stops {
		for restoreState, stopBeforeRestore := range stops {
			t.Run("copied while "+copyState+", restored while "+restoreState, func(t *testing.T) {
				cluster, a, b, c := startTripleWithTokens(t)
				stopBeforeCopy(b)
				stopBeforeCopy(c)
				oldB, oldC := machineState{b.disk.clone(), b.memory}, machineState{c.disk.clone(), c.memory}
				cluster.healAll()
				cluster.waitUntilSettled()
				for _, s := range cluster.stores {
					stopBeforeRestore(s)
				}
				a.kill()
				b.restartOn(oldB)
				c.restartOn(oldC)
				cluster.requireUnavailable(0)
				cluster.healAll()
				cluster.waitUntilSettled()
			})
		}
	}
}

func TestOldDiskOfSoleVoterIsNotItsOwnProof(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	a, b, c := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	backup := a.disk.clone()
	cluster.setPlacement(0, a, b, c)
	cluster.waitUntilSettled()
	cluster.isolate(b)
	cluster.commitValues(0, 3)
	a.kill()
	cluster.switchIsolation(c)
	a.restartWithDisk(backup)
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestCleanStopIsNoProofOnAnotherMachine(t *testing.T) {
	cluster, _, b, c := startTripleWithTokens(t)
	c.stopCleanly()
	cluster.isolate(b) // b could let a copy of the disk restart later
	c.restartWithDisk(c.disk)
	cluster.requireUnavailable(0)
}

// The only disk fault is one old copy on restarted. Both witnesses answer every process.
func TestUnusedShutdownNoticeIsNoProofForALaterDisk(t *testing.T) {
	for name, stopStore := range map[string]func(*testStore){"crash": (*testStore).kill, "clean stop": (*testStore).stopCleanly} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 4, 1, 3)
			restarted, isolated, removed, added := cluster.stores[0], cluster.stores[1], cluster.stores[2], cluster.stores[3]
			removedID := removed.getReplicaID(0)
			added.kill()
			cluster.world.RunFor(10 * time.Second)

			// isolated sees the stop, and gets no message from the next process, which has proof from removed.
			stopStore(restarted)
			cluster.switchIsolation(isolated)
			restarted.start()
			cluster.commitValues(0, 3)

			added.start()
			cluster.setPlacement(0, restarted, isolated, added)
			cluster.waitUntil(30*time.Second, "added has replaced removed", func() bool {
				configuration := restarted.node.groups[0].configuration
				return !configuration.isJoint() && configuration.hasRemoved(removedID)
			})
			cluster.commitValues(0, 3)
			oldDisk := restarted.disk.clone()
			cluster.commitValues(0, 5) // synced on restarted and added
			acknowledgedCount := len(cluster.history[0])

			restarted.powerOff()
			cluster.switchIsolation(added)
			restarted.restartWithDisk(oldDisk)
			cluster.world.RunFor(5 * time.Second)
			if leader := cluster.findLeader(0); leader != nil {
				require.Len(t, leader.machine.values[0], acknowledgedCount,
					"leader %s lacks acknowledged values; hasProof=%v", leader.id, restarted.node.groups[0].recovery.hasProof)
			}
		})
	}
}

// The old disk of removed hides the changes of configuration under which a copy of moved has run.
func TestUnverifiedPeerConfirmsNoDisk(t *testing.T) {
	cluster := startCluster(t, 4, 1, 3)
	leader, moved, removed, added := cluster.stores[0], cluster.stores[1], cluster.stores[2], cluster.stores[3]
	cluster.world.RunFor(time.Second)
	removedDisk := removed.disk.clone()
	cluster.isolate(moved)
	cluster.setPlacement(0, leader, moved, added)
	cluster.waitUntil(30*time.Second, "removed has dropped its replica", func() bool { return removed.node.groups[0] == nil })
	connectOnlyMovedAndRemoved := func() {
		cluster.switchIsolation(moved)
		cluster.isolate(removed)
		cluster.world.Network.SetBlocked(string(moved.id), string(removed.id), false)
		cluster.world.Network.SetBlocked(string(removed.id), string(moved.id), false)
	}
	connectOnlyMovedAndRemoved()
	removed.restartWithDisk(removedDisk)
	cluster.world.RunFor(2 * time.Second) // moved records the token of the new process

	moved.kill()
	original := moved.copyToNewMachine()
	cluster.switchIsolation(removed)
	cluster.witnesses[0].unreachableStore = moved
	moved.start()
	cluster.runLoad(3 * time.Second)
	cluster.isolate(added)
	cluster.commitValues(0, 3)

	moved.kill()
	connectOnlyMovedAndRemoved()
	cluster.witnesses[0].unreachableStore = nil
	moved.restartOn(original)
	cluster.world.RunFor(3 * time.Second)
	require.Equal(t, phaseRecovering, moved.node.groups[0].phase)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestReplicaThatStartsWithoutProofDiscardsItsTokens(t *testing.T) {
	cluster, a, _, c := startTripleWithTokens(t)
	c.kill()
	cluster.commitValues(0, 3)
	cluster.setWitnessesUnresponsive(true)
	c.start()
	require.True(t, cluster.world.RunUntil(time.Second, func() bool { return c.node.groups[0].phase == phaseRunning }))
	require.False(t, c.node.groups[0].isLogVerified())

	c.kill()
	a.kill()
	cluster.setWitnessesUnresponsive(false)
	c.start()
	cluster.requireUnavailable(0)
	require.Contains(t, c.getStatus(0).WaitReason, "not verified before the restart")
	cluster.requireNewEvidenceAfterRepair()
}

func TestOutdatedMemoryOfARecoveredPeerConfirmsNothing(t *testing.T) {
	cluster := startCluster(t, 5, 1, 5)
	cluster.world.RunFor(time.Second)
	peer, copied, silent := cluster.stores[2], cluster.stores[3], cluster.stores[4]
	cluster.isolate(silent)
	left := map[*testStore]machineState{}
	for _, s := range []*testStore{copied, peer} {
		s.kill()
		left[s] = machineState{s.disk.clone(), s.memory}
	}
	cluster.switchIsolation(copied)
	peer.copyToNewMachine()
	peer.start()
	cluster.runLoad(3 * time.Second)
	cluster.switchIsolation(silent)
	copied.copyToNewMachine()
	copied.start()
	cluster.runLoad(3 * time.Second)
	require.Empty(t, copied.getStatus(0).WaitReason)

	cluster.switchIsolation(copied)
	peer.restartOn(left[peer])
	cluster.runLoad(3 * time.Second)
	require.Empty(t, peer.getStatus(0).WaitReason)
	cluster.switchIsolation(peer)
	cluster.isolate(silent)
	cluster.runLoad(2 * time.Second)
	cluster.commitValues(0, 3)

	copied.kill()
	cluster.switchIsolation(cluster.stores[0])
	cluster.isolate(cluster.stores[1])
	copied.restartOn(left[copied])
	cluster.requireUnavailable(0)
}

// TestRandomFaultsWithRestarts adds to TestRandomFaults the faults that concern package continuity.
func TestRandomFaultsWithRestarts(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3+int(seed%3), 3, 3)
		c.bootstrap()
		for range 2 {
			c.runRoundWithLostStore()
			c.runRoundWithCopiedDisk()
		}
		c.requireUnattendedColdStart()
	})
}

func (c *testCluster) stopInRandomWay(s *testStore) {
	if c.world.Rand().IntN(2) == 0 {
		s.stopCleanly()
	}
	s.kill()
}

func (c *testCluster) runLoadForRandomTime() {
	random := c.world.Rand()
	c.runLoad(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(12))))
}

// runRoundWithLostStore restarts the other stores while one is down. Every shard must serve without
// that store if only one process has restarted and has kept its memory, and with that store otherwise.
func (c *testCluster) runRoundWithLostStore() {
	c.runLoad(9 * time.Second)
	random, lost := c.world.Rand(), c.chooseStore()
	remaining := cloneWithout(c.stores, lost)
	requireService := func(hasProof bool) {
		if !hasProof {
			c.requireServiceFrom(c.stores)
			c.runLoad(time.Second) // the stores record each other's tokens
			lost.powerOff()
		}
		c.requireServiceFrom(remaining)
	}
	lost.powerOff()
	c.runLoad(quorumTimeout.toDuration())
	for range 3 {
		isRestarted := map[*testStore]bool{}
		for range 1 + random.IntN(6) {
			if s := remaining[random.IntN(len(remaining))]; s.isRunning() {
				s.kill()
				isRestarted[s] = true
			} else {
				s.start()
			}
			c.runLoadForRandomTime()
		}
		requireService(len(isRestarted) == 1)
		s := remaining[random.IntN(len(remaining))]
		s.stopCleanly()
		keepsMemory := random.IntN(2) != 0
		if !keepsMemory {
			s.powerOff()
		}
		c.runLoadForRandomTime()
		requireService(keepsMemory)
	}
	c.healAll()
	c.waitUntilSettled()
}

func (c *testCluster) requireServiceFrom(stores []*testStore) {
	for _, s := range stores {
		s.heal()
	}
	for shard := range c.view.Shards {
		c.commitValues(protocol.ShardID(shard), 1)
	}
	c.waitUntil(5*time.Second, "the stores are ready", func() bool {
		return !slices.ContainsFunc(stores, func(s *testStore) bool { return s.node.CheckReady() != nil })
	})
}

// runRoundWithCopiedDisk moves the disks of all stores between machines that keep their memory.
// One store also returns to earlier copies of its disk.
func (c *testCluster) runRoundWithCopiedDisk() {
	random, faultTarget := c.world.Rand(), c.chooseStore()
	round := &faultRound{c, diskOld, faultTarget, faultTarget.disk.clone()}
	copies := map[*testStore][]machineState{}
	for range 10 + random.IntN(30) {
		s, choice := faultTarget, random.IntN(10)
		if random.IntN(4) == 0 {
			s = c.chooseStore()
		}
		c.t.Logf("%v: restart fault %d on %s (old disks on %s)", c.world.Elapsed(), choice, s.id, faultTarget.id)
		switch {
		case choice < 5:
			c.stopInRandomWay(s)
			copies[s] = append(copies[s], machineState{s.disk.clone(), s.memory})
			next := copies[s][max(len(copies[s])-1-random.IntN(3), 0)]
			if s != faultTarget {
				next.disk = s.disk
			}
			if choice == 0 {
				next.memory = &continuity.Buffer{}
			}
			if random.IntN(2) == 0 {
				c.switchIsolation(c.chooseStore())
			}
			s.restartOn(next)
		case choice < 7:
			c.switchIsolation(c.chooseStore())
		case choice < 8:
			c.healAll()
		default:
			round.injectFault()
		}
		c.runLoad(time.Duration(random.IntN(2)) * time.Second)
		c.runLoadForRandomTime()
	}
	c.healAll()
	round.recoverBlockedShards()
	round.confirmIntactDisks()
	c.waitUntilSettled()
}

// requireNewEvidenceAfterRepair heals three stores, and checks that the last can then restart without the first.
func (c *testCluster) requireNewEvidenceAfterRepair() {
	c.healAll()
	c.waitUntilSettled()
	c.world.RunFor(time.Second)
	c.stores[0].powerOff()
	c.stores[2].kill()
	c.requireServiceFrom(c.stores[1:])
}

func (s *testStore) listLogSegments() []string {
	names, err := s.disk.log.List(logDirectory)
	require.NoError(s.cluster.t, err)
	slices.Sort(names)
	return names
}
