package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The lagging peer receives entries every few seconds, but could acknowledge no new entry until it has the whole backlog.
func TestCorruptStoreDoesNotCountAPeerThatCatchesUpFromFarBehind(t *testing.T) {
	cluster := newCluster(t, 1, 3, 1, 3)
	cluster.checkpointBytes = 128 << 20
	cluster.bootstrap()
	leader, lagging, corrupt := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	// The peer receives maxInflightBytes per sync.
	lagging.process.DiskLatency = simenv.Latency{Min: 1800 * time.Millisecond, Max: 1800 * time.Millisecond}
	for range 8 * maxInflightBytes / maxAppendSize {
		proposal := &testProposal{}
		require.NoError(t, leader.node.Propose(0, make([]byte, maxAppendSize), proposal))
		cluster.waitUntil(time.Second, "the value commits", func() bool { return proposal.isApplied })
	}
	corrupt.node.SetStateCorrupt(true)
	hasCaughtUp := func() bool { return lagging.node.groups[0].log.getEnd() == leader.node.groups[0].log.getEnd() }
	// A store replaces its database after 5 s of redundancy.
	cluster.world.RunFor(4500 * time.Millisecond)
	require.False(t, hasCaughtUp())
	cluster.waitUntil(time.Minute, "the peer has caught up", func() bool {
		require.True(t, hasCaughtUp() || !corrupt.node.AreAllReplicasRedundant(), "the lagging peer counts toward the quorum")
		return hasCaughtUp()
	})
	cluster.waitUntil(time.Second, "the corrupt store is redundant", corrupt.node.AreAllReplicasRedundant)
}

// Both incoming voters count, so only the outgoing half of the joint configuration needs the corrupt store.
func TestReportsOfAJointConfigurationDoNotMakeItsOnlyOutgoingVoterRedundant(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	first, second, third := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	first.node.SetStateCorrupt(true)
	// The entry that ends the joint configuration waits for a sync of the outgoing voter, which spans two polls.
	first.process.DiskLatency = simenv.Latency{Min: 900 * time.Millisecond, Max: 900 * time.Millisecond}
	cluster.setPlacement(0, first, second, third)
	g := first.node.groups[0]
	cluster.waitUntil(30*time.Second, "both incoming voters have reported the joint configuration", func() bool {
		countedVoters := g.recovery.newest.listIDs(func(r protocol.Replica) bool {
			return isIncomingVoter(r) && g.canAcknowledge(r) && g.redundancy.samples[r.Node].hasRequiredCommit
		})
		return g.recovery.newest.isJoint() && len(countedVoters) == 2
	})
	require.False(t, first.node.AreAllReplicasRedundant())
	cluster.waitUntil(10*time.Second, "the corrupt store is redundant", first.node.AreAllReplicasRedundant)
	require.False(t, g.recovery.newest.isJoint())
}
