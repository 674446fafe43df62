package replication

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The joint configuration lists three voters, and its outgoing half has only the first.
func TestReplicaIsNotRedundantWhileItIsTheOnlyOutgoingVoter(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	first, second, third := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	first.node.SetStateCorrupt(true)
	cluster.changePlacement(0, first, second, third)
	cluster.publishView()
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return first.node.groups[0].configuration.isJoint() }))
	require.False(t, first.node.AreAllReplicasRedundant())
	// The sync that ends the joint configuration has already started, so no poll reports that configuration.
	// TestReportsOfAJointConfigurationDoNotMakeItsOnlyOutgoingVoterRedundant covers such reports.
	latency := first.process.DiskLatency
	first.process.DiskLatency = simenv.Latency{Min: 900 * time.Millisecond, Max: 900 * time.Millisecond}
	cluster.waitUntil(5*time.Second, "the joint configuration ends", func() bool {
		isJoint := first.node.groups[0].configuration.isJoint()
		require.False(t, isJoint && first.node.AreAllReplicasRedundant())
		return !isJoint
	})
	first.process.DiskLatency = latency
	cluster.world.RunFor(3 * time.Second)
	require.True(t, first.node.AreAllReplicasRedundant())
}

func TestCorruptStoreReliesOnlyOnPeersThatAcceptEntries(t *testing.T) {
	for name, test := range map[string]struct {
		changePeer            func(*Node)
		isLeader, isRedundant bool
	}{
		"low disk":         {func(n *Node) { n.SetSpaceLevel(SpaceLow) }, false, true},
		"exhausted disk":   {func(n *Node) { n.SetSpaceLevel(SpaceExhausted) }, true, false},
		"paused appends":   {func(n *Node) { n.SetAppendsPaused(true) }, true, false},
		"unlisted address": {func(n *Node) { n.hasUnlistedAddress = true }, true, true},
		"corrupt state":    {func(n *Node) { n.SetStateCorrupt(true) }, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, 3, 1, 3)
			corrupt := cluster.stores[slices.IndexFunc(cluster.stores, func(s *testStore) bool { return s.node.IsLeader(0) })]
			for _, store := range cluster.stores {
				if store != corrupt {
					test.changePeer(store.node)
				}
			}
			cluster.world.RunFor(time.Second)
			corrupt.node.SetStateCorrupt(true)
			cluster.world.RunFor(3 * time.Second)
			require.Equal(t, test.isLeader, corrupt.node.IsLeader(0))
			require.Equal(t, test.isRedundant, corrupt.node.AreAllReplicasRedundant())
		})
	}
}

func TestPeerWithALowDiskAndALowerIDCountsTowardRedundancy(t *testing.T) {
	cluster := startCluster(t, 3, 1, 3)
	cluster.stores[0].node.SetSpaceLevel(SpaceLow)
	cluster.stores[1].node.SetStateCorrupt(true)
	cluster.world.RunFor(3 * time.Second)
	require.True(t, cluster.stores[1].node.AreAllReplicasRedundant())
}

// No snapshot can be installed into a corrupt database, so the replacement would never complete.
func TestCorruptStoreThatIsBeingReplacedIsRepairedBeforeOneWithALowerID(t *testing.T) {
	cluster := startCluster(t, 3, 2, 3)
	first, second := cluster.stores[0], cluster.stores[1]
	first.node.SetStateCorrupt(true)
	second.node.SetStateCorrupt(true)
	cluster.world.RunFor(3 * time.Second)
	require.True(t, first.node.AreAllReplicasRedundant())
	require.False(t, second.node.AreAllReplicasRedundant())

	second.isDiskFull = true
	second.node.ReportCorruption(1, errors.New("checksum mismatch"))
	cluster.world.RunFor(5 * time.Second)
	require.False(t, first.node.AreAllReplicasRedundant())
	require.True(t, second.node.AreAllReplicasRedundant())
}

// The damaged replica does not vote, so every commit waits for the slow disk until the corrupt database is replaced.
func TestPeerCountsTowardRedundancyWhileItCompletesSlowSyncs(t *testing.T) {
	for syncDuration, isRedundant := range map[time.Duration]bool{1200 * time.Millisecond: true, 3 * time.Second: true, time.Hour: false} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			cluster, _, slow, corrupt := startTriple(t)
			corrupt.node.SetStateCorrupt(true)
			corrupt.isDiskFull = true
			corrupt.node.ReportCorruption(0, errors.New("checksum mismatch"))
			cluster.world.RunFor(5 * time.Second)
			require.True(t, corrupt.node.AreAllReplicasRedundant())

			slow.process.DiskLatency = simenv.Latency{Min: syncDuration, Max: syncDuration}
			cluster.findLeader(0).propose(0)
			// A store replaces its database after 5 s of redundancy, so a disk that has stopped must be detected before that.
			cluster.world.RunFor(4500 * time.Millisecond)
			for range 20 {
				require.Equal(t, isRedundant, corrupt.node.AreAllReplicasRedundant())
				if leader := cluster.findLeader(0); leader != nil {
					leader.propose(0)
				}
				cluster.world.RunFor(500 * time.Millisecond)
			}
		})
	}
}

// startLaggingCorruptStore returns a store that needs a snapshot of each of two shards. Its installations fail with installationError.
func startLaggingCorruptStore(t *testing.T) (*testCluster, *testStore) {
	cluster := startCluster(t, 3, 2, 3)
	corrupt := cluster.stores[2]
	cluster.isolate(corrupt)
	cluster.commitValues(0, 5000)
	cluster.commitValues(1, 5000)
	corrupt.installationError = ErrStateUnchanged
	cluster.healAll()
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return corrupt.node.groups[0].phase == phaseInstalling }))
	corrupt.node.SetStateCorrupt(true)
	cluster.world.RunFor(2 * time.Second)
	return cluster, corrupt
}

func TestFailedInstallationsDoNotInterruptTheRedundancyOfACorruptStore(t *testing.T) {
	cluster, corrupt := startLaggingCorruptStore(t)
	require.False(t, cluster.world.RunUntil(30*time.Second, func() bool { return !corrupt.node.AreAllReplicasRedundant() }))

	corrupt.installationError = nil
	corrupt.node.SetStateCorrupt(false)
	cluster.waitUntilSettled()
}

func TestCorruptStoreInstallsASnapshotThatTheQuorumNeeds(t *testing.T) {
	cluster, corrupt := startLaggingCorruptStore(t)
	corrupt.installationError = nil
	cluster.stores[1].kill()
	cluster.commitValues(0, 1)
	cluster.commitValues(1, 1)
}

// requireNeverRedundant checks that store keeps its database, and that every shard still commits.
func (c *testCluster) requireNeverRedundant(store *testStore) {
	c.t.Helper()
	require.False(c.t, c.world.RunUntil(15*time.Second, store.node.AreAllReplicasRedundant), "%s counts as redundant", store.id)
	for shard := range c.view.Shards {
		c.commitValues(protocol.ShardID(shard), 1)
	}
}

func TestCorruptStoreThatCannotCatchUpIsRepairedBeforeOneWithALowerID(t *testing.T) {
	cluster, lagging := startLaggingCorruptStore(t)
	current := cluster.stores[1]
	current.node.SetStateCorrupt(true)
	cluster.requireNeverRedundant(current)
	require.False(t, cluster.world.RunUntil(15*time.Second, func() bool { return !lagging.node.AreAllReplicasRedundant() }))

	lagging.installationError = nil
	cluster.world.RunFor(time.Minute)
	require.True(t, current.node.AreAllReplicasRedundant())
	cluster.requireNeverRedundant(lagging)
}

func TestCorruptStoreThatMissedAMoveDoesNotCountTheRemovedVoter(t *testing.T) {
	cluster := startCluster(t, 4, 1, 3)
	leader, corrupt, added := cluster.stores[0], cluster.stores[2], cluster.stores[3]
	cluster.isolate(corrupt)
	cluster.setPlacement(0, leader, corrupt, added)
	cluster.commitValues(0, 5000)
	require.Nil(t, cluster.stores[1].node.groups[0])
	corrupt.installationError = ErrStateUnchanged
	corrupt.node.SetStateCorrupt(true)
	cluster.healAll()
	cluster.world.RunFor(2 * time.Second)
	require.True(t, corrupt.node.AreAllReplicasRedundant())

	added.kill()
	corrupt.installationError = nil
	cluster.world.RunFor(time.Second)
	cluster.requireNeverRedundant(corrupt)
}

func TestCorruptStoreDoesNotCountAnEmptiedPeer(t *testing.T) {
	cluster, corrupt := startLaggingCorruptStore(t)
	cluster.stores[1].restartWithDisk(newTestDisk())
	corrupt.installationError = nil
	cluster.stores[1].checkChunk = func() error { return syscall.ENOSPC }
	cluster.world.RunFor(time.Second)
	cluster.requireNeverRedundant(corrupt)

	cluster.stores[1].checkChunk = nil
	cluster.waitUntil(90*time.Second, "the corrupt store is redundant", corrupt.node.AreAllReplicasRedundant)
}

func TestCorruptStoreDoesNotCountAPeerWithoutSpaceForItsSnapshot(t *testing.T) {
	cluster, _, lagging, corrupt := startTriple(t)
	cluster.isolate(lagging)
	cluster.commitValues(0, 5000)
	lagging.checkChunk = func() error { return syscall.ENOSPC }
	cluster.healAll()
	corrupt.node.SetStateCorrupt(true)
	cluster.requireNeverRedundant(corrupt)

	lagging.checkChunk = nil
	cluster.waitUntil(90*time.Second, "the corrupt store is redundant", corrupt.node.AreAllReplicasRedundant)
}

func TestCorruptStoreDoesNotCountAPeerThatCannotReachTheLeader(t *testing.T) {
	cluster, leader, follower, corrupt := startTriple(t)
	cluster.blockRoute(leader, follower)
	cluster.blockRoute(follower, leader)
	cluster.world.RunFor(time.Second)
	corrupt.node.SetStateCorrupt(true)
	cluster.requireNeverRedundant(corrupt)
}

// A slow peer trails the commit index permanently, because the corrupt store completes each quorum.
func TestCorruptStoreStaysRedundantUnderLoad(t *testing.T) {
	for _, syncDuration := range []time.Duration{time.Millisecond, 1200 * time.Millisecond, 1800 * time.Millisecond} {
		t.Run(syncDuration.String(), func(t *testing.T) {
			cluster := newCluster(t, 1, 3, 1, 3)
			cluster.checkpointBytes = 1 << 20
			cluster.bootstrap()
			corrupt := cluster.stores[0]
			cluster.stores[2].process.DiskLatency = simenv.Latency{Min: syncDuration, Max: syncDuration}
			corrupt.node.SetStateCorrupt(true)
			for step := range 4000 {
				if leader := cluster.findLeader(0); leader != nil {
					leader.propose(0)
				}
				cluster.world.RunFor(5 * time.Millisecond)
				require.True(t, step < 1000 || corrupt.node.AreAllReplicasRedundant(), "step %d", step)
			}
		})
	}
}

// See journal/bugs/two-corrupt-stores-wait-for-each-other.md.
func TestOneOfTwoCorruptStoresWithDamagedReplicasOfOneShardIsRepaired(t *testing.T) {
	if knownissue.ExpectFailure(t, "both corrupt stores still wait") {
		return
	}
	cluster, _, first, second := startTriple(t)
	for _, corrupt := range []*testStore{first, second} {
		corrupt.node.SetStateCorrupt(true)
		corrupt.isDiskFull = true
		corrupt.node.ReportCorruption(0, errors.New("checksum mismatch"))
	}
	isEitherRedundant := func() bool { return first.node.AreAllReplicasRedundant() || second.node.AreAllReplicasRedundant() }
	require.True(t, cluster.world.RunUntil(time.Minute, isEitherRedundant), "both corrupt stores still wait")
}

// See journal/bugs/slow-peer-blocks-repair-of-damaged-store.md.
func TestPeerWithSyncsOfFiveSecondsDoesNotPreventARepair(t *testing.T) {
	if knownissue.ExpectFailure(t, "the corrupt store was never redundant for 5s") {
		return
	}
	const syncDuration, requiredDuration, pollInterval = 5 * time.Second, 5 * time.Second, 250 * time.Millisecond
	cluster, _, slow, corrupt := startTriple(t)
	slow.process.DiskLatency = simenv.Latency{Min: syncDuration, Max: syncDuration}
	corrupt.node.SetStateCorrupt(true)
	corrupt.isDiskFull = true
	corrupt.node.ReportCorruption(0, errors.New("checksum mismatch"))
	var redundantDuration time.Duration
	for range time.Minute / pollInterval {
		if leader := cluster.findLeader(0); leader != nil {
			leader.propose(0)
		}
		cluster.world.RunFor(pollInterval)
		if redundantDuration += pollInterval; !corrupt.node.AreAllReplicasRedundant() {
			redundantDuration = 0
		} else if redundantDuration >= requiredDuration {
			return
		}
	}
	t.Fatalf("the corrupt store was never redundant for %v", requiredDuration)
}
