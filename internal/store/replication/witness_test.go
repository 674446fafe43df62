package replication

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

var witnessAddresses = []string{"controller-0:7000", "controller-1:7000"}

// testWitness is the part of a controller that replication depends on.
type testWitness struct {
	*witness.Witness
	address        string
	isUnresponsive bool
	// unreachableStore gets no answer.
	unreachableStore *testStore
	// isDiskStalled keeps the witness from syncing its record, which otherwise follows each report.
	isDiskStalled bool
	// knowsUnlistedWitness simulates a controller that the stores do not list.
	knowsUnlistedWitness bool
	// recoveries are those that each process of the controller has learned.
	recoveries map[*witness.Witness]protocol.ForcedRecoveries
}

// addWitness must precede the start of the stores.
func (c *testCluster) addWitness(seed uint64) {
	index := len(c.witnesses)
	random := rand.New(rand.NewPCG(seed, uint64(index)))
	c.witnesses = append(c.witnesses, &testWitness{Witness: witness.New(random), address: fmt.Sprintf("controller-%d:7000", index)})
}

func (c *testCluster) listWitnessAddresses() (addresses []string) {
	for _, w := range c.witnesses {
		addresses = append(addresses, w.address)
	}
	return addresses
}

// startTripleWithThreeWitnesses is like startTripleWithTokens, for tests in which a majority of the witnesses is not all.
func startTripleWithThreeWitnesses(t *testing.T) (cluster *testCluster, a, b, c *testStore) {
	cluster = newCluster(t, 1, 3, 1, 3)
	cluster.addWitness(1)
	cluster.bootstrap()
	cluster.world.RunFor(time.Second)
	return cluster, cluster.stores[0], cluster.stores[1], cluster.stores[2]
}

func (s *testStore) startReporting() {
	env.Repeat(s.process, membership.HeartbeatInterval, s.reportToWitnesses)
}

func (s *testStore) reportToWitnesses() {
	for _, w := range s.cluster.witnesses {
		if !w.isUnresponsive && w.unreachableStore != s && !s.isCutOffFromWitnesses {
			w.exchangeRecoveries(s.node)
			attestation := w.Attest(s.id, s.node.GetDiskHistory())
			attestation.IsListIncomplete = w.knowsUnlistedWitness
			if s.cluster.omitsReplicatedCommits {
				attestation.ReplicatedCommits = nil
			}
			s.node.OnAttestation(w.address, &attestation)
			if !w.isDiskStalled {
				w.SetSyncedCommits(slices.Clone(w.GetDurableState().Commits))
			}
		}
	}
}

func (w *testWitness) exchangeRecoveries(n *Node) {
	known, _ := w.recoveries[w.Witness].Merge(n.ListHistories())
	known, _ = known.Merge(n.knownRecoveries)
	w.recoveries = map[*witness.Witness]protocol.ForcedRecoveries{w.Witness: known}
	n.AddForcedRecoveries(known)
}

// ForceRecover runs every step of a forced recovery, but does not wait for the witnesses.
func (n *Node) ForceRecover(shard protocol.ShardID) error {
	if err := n.checkForcible(shard); err != nil {
		return err
	}
	n.PrepareRecovery(shard, func(prepared protocol.PreparedRecovery, err error) {
		if err == nil && n.DecideRecovery(prepared.Recovery) == nil {
			n.CommitRecovery(prepared.Recovery, func(protocol.RecoveryProgress, error) {})
		}
	})
	return nil
}

// witnessFaults are the states in which restarted stores can find the first witness.
var witnessFaults = map[string]func(*testCluster){
	"answering":                 func(*testCluster) {},
	"silent":                    func(c *testCluster) { c.witnesses[0].isUnresponsive = true },
	"restarted":                 func(c *testCluster) { c.witnesses[0].Witness = witness.New(c.world.Rand()) },
	"restarted with its record": func(c *testCluster) { c.witnesses[0].Witness = c.witnesses[0].newProcess(c.world.Rand()) },
}

// requireWaitAcrossRestarts checks that stores do not serve shard 0, also after further restarts.
func (c *testCluster) requireWaitAcrossRestarts(expectedReason string, stores ...*testStore) {
	for _, stop := range []func(*testStore){(*testStore).kill, (*testStore).stopCleanly} {
		c.requireUnavailable(0)
		for _, s := range stores {
			require.Contains(c.t, s.getStatus(0).WaitReason, expectedReason)
			stop(s)
			s.start()
		}
	}
	c.requireUnavailable(0)
}

func TestTwoStoresThatRanElsewhereDoNotConfirmEachOther(t *testing.T) {
	for name, injectFault := range witnessFaults {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, c := startTripleWithThreeWitnesses(t)
			cluster.omitsReplicatedCommits = true
			cluster.witnesses[1].isUnresponsive = true
			b.kill()
			c.kill()
			oldB, oldC := b.copyToNewMachine(), c.copyToNewMachine()
			cluster.healAll()
			cluster.waitUntilSettled()
			cluster.runLoad(time.Second)

			a.kill()
			cluster.witnesses[1].isUnresponsive = false
			cluster.witnesses[2].isUnresponsive = true
			injectFault(cluster)
			b.restartOn(oldB)
			c.restartOn(oldC)
			cluster.requireWaitAcrossRestarts("too few peers have kept running", b, c)
			cluster.witnesses[2].isUnresponsive = false
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestStoresExcludedByForcedRecoveryDoNotConfirmEachOther(t *testing.T) {
	for name, injectFault := range witnessFaults {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, c := startTripleWithThreeWitnesses(t)
			cluster.witnesses[1].isUnresponsive = true
			b.kill()
			c.kill()
			require.NoError(t, a.node.ForceRecover(0))
			cluster.runLoad(time.Second)
			cluster.commitValues(0, 3)

			a.kill()
			cluster.witnesses[1].isUnresponsive = false
			cluster.witnesses[2].isUnresponsive = true
			injectFault(cluster)
			b.start()
			c.start()
			cluster.requireWaitAcrossRestarts("no answer from [store-0]", b, c)
			cluster.witnesses[2].isUnresponsive = false
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestForcedRecoveryVoidsOnlyEarlierEvidence(t *testing.T) {
	for name, stop := range map[string]func(*testStore){"crash": (*testStore).kill, "clean stop": (*testStore).stopCleanly} {
		t.Run(name, func(t *testing.T) {
			cluster, a, b, c := startTripleWithTokens(t)
			cluster.isolate(a)
			cluster.world.RunFor(time.Second)
			stop(c) // b keeps running, and confirms the disk of c
			require.NoError(t, a.node.ForceRecover(0))
			cluster.runLoad(time.Second)
			a.kill()
			c.start()
			cluster.requireWaitAcrossRestarts("a later forced recovery", c)

			cluster.healAll()
			cluster.waitUntilSettled()
			cluster.world.RunFor(time.Second)
			a.kill()
			c.kill()
			cluster.requireServiceFrom([]*testStore{b, c})
		})
	}
}

func TestProofNeedsAMajorityOfWitnesses(t *testing.T) {
	cluster, a, b, lost := startTripleWithThreeWitnesses(t)
	remaining := []*testStore{a, b}
	lost.powerOff()
	cluster.witnesses[0].isUnresponsive = true
	for _, s := range remaining {
		s.kill()
		cluster.requireServiceFrom(remaining)
	}

	cluster.witnesses[1].isUnresponsive = true
	a.kill()
	a.start()
	cluster.requireUnavailable(0)
	cluster.witnesses[1].isUnresponsive = false
	cluster.requireServiceFrom(remaining)
}

func TestIncompleteListOfWitnessesNeverCountsAsAll(t *testing.T) {
	cluster, a, b, lost := startTripleWithTokens(t)
	remaining := []*testStore{a, b}
	lost.powerOff()
	cluster.witnesses[0].knowsUnlistedWitness = true
	a.kill()
	cluster.requireServiceFrom(remaining)

	require.ErrorContains(t, a.node.ForceRecover(0), "all controllers in --controllers")
}

func TestSecondForcedRecoverySupersedesOneThatItsStoreMissed(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	b.kill()
	c.kill()
	require.NoError(t, a.node.ForceRecover(0))
	cluster.world.RunFor(time.Second)
	firstGeneration := a.node.groups[0].getGeneration()

	a.kill()
	b.start()
	cluster.world.RunFor(time.Second)
	require.NoError(t, b.node.ForceRecover(0))
	cluster.commitValues(0, 3)
	cluster.healAll()
	cluster.runLoad(time.Second)
	cluster.waitUntilSettled()
	require.Greater(t, a.node.groups[0].getGeneration(), firstGeneration)
}

func TestExcludedReplicaStaysUnverifiedUntilItIsReplaced(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	excludedID := b.node.groups[0].id
	b.kill()
	c.kill()
	require.NoError(t, a.node.ForceRecover(0))
	cluster.runLoad(time.Second)

	b.start()
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool {
		report := b.node.buildReport(protocol.ReplicaQuery{})
		require.True(t, report.Replica != excludedID || report.IsUnverified, "it would confirm the disk of c without witnesses")
		return report.Replica > excludedID
	}))
}

func (c *testCluster) setWitnessesUnresponsive(isUnresponsive bool) {
	for _, w := range c.witnesses {
		w.isUnresponsive = isUnresponsive
	}
}

// The copies start on new machines, or on ones whose lineage the witnesses had recorded earlier.
func TestOriginalsWaitAfterCopiesThatReachedNoWitness(t *testing.T) {
	for _, hasRunBefore := range []bool{false, true} {
		t.Run(fmt.Sprint("hasRunBefore=", hasRunBefore), func(t *testing.T) {
			cluster, a, b, c := startTripleWithTokens(t)
			memoryB, memoryC := &continuity.Buffer{}, &continuity.Buffer{}
			if hasRunBefore {
				memoryB, memoryC = b.memory, c.memory
			}
			b.kill()
			c.kill()
			copyB, copyC := machineState{b.copyToNewMachine().disk, memoryB}, machineState{c.copyToNewMachine().disk, memoryC}
			cluster.healAll()
			cluster.world.RunFor(2 * time.Second)

			cluster.setWitnessesUnresponsive(true)
			originalB, originalC := machineState{b.disk, b.memory}, machineState{c.disk, c.memory}
			b.restartOn(copyB)
			c.restartOn(copyC)
			cluster.runLoad(3 * time.Second)

			a.kill()
			b.restartOn(originalB)
			c.restartOn(originalC)
			cluster.setWitnessesUnresponsive(false)
			cluster.requireUnavailable(0)
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

// No witness meets the copy of b, and only that copy has met the copy of c.
func TestPeerWhoseCopyAnsweredAQueryDoesNotOverruleAWitness(t *testing.T) {
	cluster, a, b, c := startTripleWithThreeWitnesses(t)
	b.kill()
	c.kill()
	originalB, originalC := b.copyToNewMachine(), c.copyToNewMachine()
	b.isCutOffFromWitnesses, cluster.witnesses[1].isUnresponsive = true, true
	b.start()
	c.start()
	cluster.commitValues(0, 3)

	a.kill()
	b.restartOn(originalB)
	c.restartOn(originalC)
	b.isCutOffFromWitnesses, cluster.witnesses[1].isUnresponsive = false, false
	cluster.requireWaitAcrossRestarts("cannot verify", c)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestStoreThatRunsThroughForcedRecoveryDoesNotConfirmTheOther(t *testing.T) {
	t.Run("it reaches the witnesses", func(t *testing.T) { testRestartBesideExcludedStore(t, true) })
	t.Run("it reaches no witness", func(t *testing.T) { testRestartBesideExcludedStore(t, false) })
}

// If reachesWitnesses is true, b learns of the recovery and stops its replica. Otherwise that keeps running.
func testRestartBesideExcludedStore(t *testing.T, reachesWitnesses bool) {
	for stopName, stop := range map[string]func(*testStore){"crash": (*testStore).kill, "clean stop": (*testStore).stopCleanly} {
		for faultName, injectFault := range witnessFaults {
			t.Run(stopName+", "+faultName, func(t *testing.T) {
				cluster, a, b, c := startTripleWithTokens(t)
				b.isCutOffFromWitnesses = !reachesWitnesses
				cluster.isolate(a)
				cluster.world.RunFor(time.Second)
				stop(c)
				require.NoError(t, a.node.ForceRecover(0))
				cluster.runLoad(time.Second)

				a.kill()
				cluster.witnesses[1].isUnresponsive = true
				injectFault(cluster)
				c.start()
				cluster.requireUnavailable(0)
				require.Equal(t, reachesWitnesses, b.getStatus(0).State == protocol.ReplicaRecovering)
				expectedReason := "forced recovery"
				if reachesWitnesses && faultName == "silent" {
					expectedReason = "too few peers have kept running"
				}
				require.Contains(t, c.getStatus(0).WaitReason, expectedReason)
				cluster.setWitnessesUnresponsive(false)
				cluster.healAll()
				cluster.waitUntilSettled()
			})
		}
	}
}

func TestForcedRecoveryWaitsForEveryWitnessThatIsNotStopped(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	b.kill()
	c.kill()
	requestRecovery := func(stoppedWitnesses ...string) error {
		recovery := a.mustPrepareRecovery()
		if err := a.decideRecovery(recovery, stoppedWitnesses...); err != nil {
			return err
		}
		return a.commitRecovery(recovery)
	}
	cluster.witnesses[1].isUnresponsive = true
	require.ErrorContains(t, requestRecovery(), "the controllers at [controller-1:7000] have not recorded")
	require.Error(t, requestRecovery("controller-0:7000"))
	cluster.requireUnavailable(0)
	require.NoError(t, requestRecovery("controller-1:7000"))
	cluster.commitValues(0, 1)
}

// A later forced recovery exceeds only the generation that the witnesses know.
func TestForcedRecoveryUsesTheGenerationThatTheWitnessesRecorded(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	b.kill()
	c.kill()
	recovery := a.mustPrepareRecovery()
	require.NoError(t, a.decideRecovery(recovery))
	cluster.setWitnessesUnresponsive(true)
	require.NoError(t, a.commitRecovery(recovery))
	cluster.commitValues(0, 1)
	require.Equal(t, a.node.continuity.GetAttestedGeneration(0), a.node.groups[0].getGeneration())
}

// TestRandomFaultsWithTwoOldCopies moves two stores between machines while the witnesses fail. Then both
// return to earlier machines without the third store, where they may serve only if they lack nothing.
func TestRandomFaultsWithTwoOldCopies(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3, 2, 3)
		c.bootstrap()
		c.runLoad(time.Second)
		random, pair := c.world.Rand(), c.stores[1:]
		machines := map[*testStore][]machineState{}
		for moveIndex := range 1 + random.IntN(3) {
			c.injectWitnessFaults(0.7)
			for _, s := range pair {
				c.stopInRandomWay(s)
				machines[s] = append(machines[s], s.copyToNewMachine())
				if random.IntN(4) == 0 {
					s.memory = machines[s][random.IntN(moveIndex+1)].memory
				}
				if random.IntN(4) == 0 {
					s.start()
					c.runLoadForRandomTime()
				}
			}
			c.healAll()
			c.runLoad(2 * time.Second)
		}

		c.stores[0].kill()
		c.injectWitnessFaults(0.1)
		machineIndex := random.IntN(len(machines[pair[0]]))
		for _, s := range pair {
			s.restartOn(machines[s][machineIndex])
		}
		c.runLoad(3 * time.Second)
	})
}

// injectWitnessFaults silences each witness with silenceProbability, and restarts one in ten.
func (c *testCluster) injectWitnessFaults(failureProbability float64) {
	random := c.world.Rand()
	for _, w := range c.witnesses {
		w.isUnresponsive = random.Float64() < failureProbability
		if random.IntN(10) == 0 {
			w.Witness = witness.New(random)
		}
	}
}

func TestLateWitnessCompletesAProofAfterAnotherShardHasRecovered(t *testing.T) {
	cluster := startCluster(t, 4, 2, 3)
	cluster.world.RunFor(time.Second)
	remaining := cluster.stores[:3] // all voters of shard 0, and two of shard 1
	cluster.stores[3].kill()
	cluster.stores[1].kill()
	cluster.setWitnessesUnresponsive(true)
	cluster.stores[1].start()
	cluster.world.RunFor(250 * time.Millisecond)
	cluster.setWitnessesUnresponsive(false)
	cluster.requireServiceFrom(remaining)
}

// TestRandomFaultsWithPartlyConnectedCopies is like [TestRandomFaultsWithTwoOldCopies], but each
// process reaches its own set of witnesses and peers, and the originals return one after the other.
func TestRandomFaultsWithPartlyConnectedCopies(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newCluster(t, seed, 3, 1, 3)
		c.bootstrap()
		c.runLoad(time.Second)
		random, pair := c.world.Rand(), c.stores[1:]
		changeConnectivity := func() {
			c.world.Network.ResetConnections(matchAllConnections)
			c.world.Network.Heal()
			c.blockRoute(c.chooseStore(), c.stores[0])
			for _, w := range c.witnesses {
				w.unreachableStore = c.chooseStore()
			}
			c.injectWitnessFaults(0.3)
		}
		originals := map[*testStore]machineState{}
		for _, s := range pair {
			c.stopInRandomWay(s)
			originals[s] = s.copyToNewMachine()
		}
		changeConnectivity()
		for _, s := range pair {
			s.start()
		}
		c.runLoad(2 * time.Second)

		for _, s := range c.stores {
			c.stopInRandomWay(s)
		}
		for _, s := range pair {
			s.restartOn(originals[s])
			c.runLoadForRandomTime()
		}
		for range 4 {
			changeConnectivity()
			c.runLoad(2 * time.Second)
			s := pair[random.IntN(len(pair))]
			c.stopInRandomWay(s)
			s.start()
		}
	})
}
