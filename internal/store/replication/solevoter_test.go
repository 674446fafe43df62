package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// grownCluster has a shard that began on first alone. Neither image nor imageView names another store.
type grownCluster struct {
	*testCluster
	first     *testStore
	image     testDisk
	imageView *protocol.View
	// imageHistory are the values in image.
	imageHistory []uint64
}

// startGrownCluster moves the shard to the last three of storeCount stores.
func startGrownCluster(t *testing.T, seed uint64, storeCount int) grownCluster {
	return startGrownClusterWithFormat(t, seed, storeCount, protocol.Format6)
}

func startGrownClusterWithFormat(t *testing.T, seed uint64, storeCount int, format protocol.Format) grownCluster {
	cluster := newCluster(t, seed, storeCount, 1, 1)
	cluster.view.Format = format
	cluster.bootstrap()
	imageView := *cluster.view
	imageView.Members = imageView.Members[:1]
	first := cluster.stores[0]
	c := grownCluster{cluster, first, first.disk.clone(), &imageView, slices.Clone(cluster.history[0])}
	for _, stores := range [][]*testStore{c.stores[:3], c.stores[storeCount-3:]} {
		c.setPlacement(0, stores...)
		c.waitUntilSettled()
	}
	c.world.RunFor(time.Second)
	return c
}

func (c grownCluster) startImage() {
	c.first.savedView = c.imageView
	c.first.restartWithDisk(c.image)
}

func (c grownCluster) powerOffStores() {
	for _, s := range c.stores {
		s.powerOff()
	}
}

func (c grownCluster) reconnectWitnesses() {
	for _, s := range c.stores {
		s.isCutOffFromWitnesses = false
	}
}

func TestImageFromBeforeTheGrowthWaitsAndCatchesUp(t *testing.T) {
	for name, removeOtherEvidence := range map[string]func(grownCluster){
		"the growth record knows": func(c grownCluster) { c.powerOffStores(); c.rollBackWitnesses() },
		"a witness knows":         func(c grownCluster) { c.powerOffStores(); c.first.growthRecord = nil },
		"the witnesses are silent": func(c grownCluster) {
			c.powerOffStores()
			c.first.growthRecord = nil
			c.setWitnessesUnresponsive(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startGrownClusterWithFormat(t, 1, 3, protocol.FormatEpochPrefixes) // which has a growth record
			removeOtherEvidence(c)
			c.startImage()
			c.requireWaitAcrossRestarts("cannot verify", c.first)
			c.setWitnessesUnresponsive(false)
			c.healAll()
			c.waitUntilSettled()
		})
	}
}

func TestImageFromBeforeTheGrowthAsksTheStoresThatConnect(t *testing.T) {
	for _, storeCount := range []int{3, 4} {
		c := startGrownCluster(t, 1, storeCount)
		c.powerOffStores()
		c.rollBackWitnesses()
		c.first.growthRecord = nil
		for _, s := range c.stores[1:] {
			s.isCutOffFromWitnesses = true
			s.start()
		}
		c.startImage()
		require.False(t, c.world.RunUntil(3*time.Second, func() bool {
			return c.first.node.IsLeader(0) && len(c.first.machine.values[0]) < len(c.history[0])
		}))
		c.reconnectWitnesses()
		c.healAll()
		c.waitUntilSettled()
	}
}

// The other stores of the image's placement answer, but have dropped their replicas.
func TestImageFromAfterAForcedRecoveryWaitsForEveryStoreOfItsView(t *testing.T) {
	cluster := startCluster(t, 5, 1, 3)
	a, b, c, added := cluster.stores[0], cluster.stores[1], cluster.stores[2], cluster.stores[3:]
	b.kill()
	c.kill()
	require.NoError(t, a.node.ForceRecover(0))
	cluster.commitValues(0, 1)
	image, imageView := a.disk.clone(), cluster.view
	cluster.healAll()
	cluster.waitUntilSettled()
	cluster.setPlacement(0, a, added[0], added[1])
	cluster.waitUntilSettled()

	for _, s := range added {
		s.powerOff()
	}
	cluster.rollBackWitnesses()
	a.savedView, a.growthRecord = imageView, nil
	a.restartWithDisk(image)
	cluster.requireUnavailable(0)
	require.Contains(t, a.getStatus(0).WaitReason, "no answer from [store-3 store-4]")
	cluster.healAll()
	cluster.waitUntilSettled()
}

// serveFromImage removes all evidence, and lets the image acknowledge valueCount values. It returns their history.
func (c grownCluster) serveFromImage(valueCount int) []uint64 {
	c.first.powerOff()
	c.switchIsolation(c.first)
	for _, s := range c.stores[1:] {
		s.isCutOffFromWitnesses = true
	}
	c.rollBackWitnesses()
	c.first.growthRecord = nil
	c.startImage()

	grownHistory := c.history[0]
	defer func() { c.history[0] = grownHistory }()
	c.history[0] = c.imageHistory
	c.waitUntil(5*time.Second, "the image leads", func() bool { return c.first.node.IsLeader(0) })
	c.commitValues(0, valueCount)
	return c.history[0]
}

func TestTwoHistoriesStopUntilAForcedRecoveryChoosesOne(t *testing.T) {
	for name, beforeContact := range map[string]func(grownCluster){
		"all run": func(grownCluster) {},
		"the others restart": func(c grownCluster) {
			for _, s := range c.stores[1:] {
				s.powerOff()
			}
		},
		"the first restarts": func(c grownCluster) { c.first.powerOff() },
		"all restart":        grownCluster.powerOffStores,
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				// The seed's bits select whether the first store is still a member, which log is longer, and which history remains.
				c := startGrownCluster(t, seed, 3+int(seed&1))
				imageHistory := c.serveFromImage(2 + 15*int(seed&2))
				beforeContact(c)
				c.healAll()
				for range 2 {
					c.world.RunFor(3 * time.Second)
					c.requireUnavailable(0)
					for _, s := range c.stores {
						require.Equal(t, protocol.ReplicaDiverged, s.getStatus(0).State, c.formatStatus())
						require.Contains(t, s.getStatus(0).WaitReason, "two histories")
					}
					c.cycleAllPower()
				}

				source := c.stores[1]
				if seed&4 != 0 {
					source, c.history[0] = c.first, imageHistory
				}
				require.NoError(t, source.node.ForceRecover(0))
				c.reconnectWitnesses()
				c.healAll()
				c.waitUntilSettled()
			})
		}
	}
}

func TestPrefixesConflictOnlyIfNoLogCanHaveBoth(t *testing.T) {
	sole := newConfiguration(1, []protocol.Replica{{ID: 1, Node: "a", IsVoter: true}})
	forced := newConfiguration(1<<generationShift, []protocol.Replica{{ID: 1 << generationShift, Node: "b", IsVoter: true}})
	newPrefix := func(term, index uint64, c configuration) committedPrefix {
		return committedPrefix{protocol.EntryID{Term: term, Index: index}, c}
	}
	grown := newPrefix(3, 10, sole.addLearner("b", 1))
	for name, test := range map[string]struct {
		other    committedPrefix
		expected bool
	}{
		"equal":                             {grown, false},
		"earlier":                           {newPrefix(2, 5, sole), false},
		"unknown term":                      {newPrefix(0, 20, sole), false},
		"other generation":                  {newPrefix(9, 5, forced), false},
		"higher term at a lower index":      {newPrefix(4, 5, sole), true},
		"other term at the same index":      {newPrefix(2, 10, grown.configuration), true},
		"lower version at a higher index":   {newPrefix(4, 20, sole), true},
		"same replica ID for another store": {newPrefix(4, 20, sole.addLearner("c", 1)), true},
	} {
		require.Equal(t, test.expected, grown.conflictsWith(test.other), name)
		require.Equal(t, test.expected, test.other.conflictsWith(grown), name)
	}
}

func TestImageOfTheWholeMachineFromBeforeTheGrowthDoesNotServe(t *testing.T) {
	for name, restart := range map[string]func(*testCluster){
		"the records remain":   (*testCluster).restartWitnesses,
		"the records are lost": (*testCluster).eraseWitnesses,
	} {
		t.Run(name, func(t *testing.T) {
			c := startGrownCluster(t, 1, 3)
			c.powerOffStores()
			restart(c.testCluster)
			c.first.growthRecord = nil
			c.startImage()
			c.requireNoStaleLeader()
		})
	}
}

func TestSoleVoterWaitsForADepartedStoreOnlyIfThatIsInThePlacement(t *testing.T) {
	for _, state := range []protocol.MemberState{protocol.MemberDown, protocol.MemberDraining} {
		cluster := startCluster(t, 4, 1, 3)
		a, b, c := cluster.stores[0], cluster.stores[1], cluster.stores[2]
		cluster.changePlacement(0, a, b, c)
		cluster.view.Members = slices.Clone(cluster.view.Members)
		for index := 1; index < len(cluster.stores); index++ {
			cluster.stores[index].kill()
			cluster.view.Members[index].State = state
		}
		cluster.publishView()
		require.NoError(t, a.node.ForceRecover(0))
		cluster.commitValues(0, 1)

		a.restart()
		b.restartWithDisk(newTestDisk())
		cluster.requireUnavailable(0)
		require.Contains(t, a.getStatus(0).WaitReason, "no answer from [store-2]")
		c.restartWithDisk(newTestDisk())
		cluster.waitUntilSettled()
	}
}

func TestUnchangedShardDoesNotServeAloneFromADiskThatIsKnownToBeOld(t *testing.T) {
	for _, hasNewerDisk := range []bool{true, false} {
		cluster := startCluster(t, 1, 2, 1)
		s := cluster.stores[0]
		cluster.world.RunFor(time.Second)
		image := s.disk.clone()
		cluster.commitValues(1, 1)
		s.kill()
		newerDisk := s.disk
		s.disk = image
		s.start()
		cluster.requireWaitAcrossRestarts("a disk is old", s)

		if hasNewerDisk {
			s.kill()
			s.disk = newerDisk
			s.start()
		} else {
			cluster.history[1] = cluster.history[1][:len(cluster.history[1])-1]
			require.NoError(t, s.node.ForceRecover(0))
			require.NoError(t, s.node.ForceRecover(1))
		}
		cluster.waitUntilSettled()
	}
}
