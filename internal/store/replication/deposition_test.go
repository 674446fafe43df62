package replication

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Recovery's fence assumes that a term begins only once a quorum has reached the previous one.
func TestFollowerSkipsThePreVoteOnlyInTheTermOfItsLeader(t *testing.T) {
	for name, hasVoted := range map[string]bool{"in the leader's term": false, "after a vote in the same batch of events": true} {
		t.Run(name, func(t *testing.T) {
			cluster, leader, successor, candidate := startTripleWithTokens(t)
			cluster.world.RunFor(transferTimeout.toDuration())
			node, g := successor.node, successor.node.groups[0]
			leaderTerm, logEnd := g.term, g.log.getEnd()
			node.SetFaultyStores([]protocol.NodeID{leader.id})
			require.Equal(t, g.id, g.chooseSuccessor())

			if hasVoted {
				node.onRaftMessage(node.peers.findPeer(candidate.id), &protocol.RaftMessage{
					Kind: uint8(raftpb.MsgVote), From: candidate.getReplicaID(0), To: g.id,
					Term: leaderTerm + 1, LogTerm: logEnd.Term, Index: logEnd.Index, Context: []byte("CampaignTransfer"),
				})
			}
			g.tickElection()
			g.processReady()
			require.Equal(t, leaderTerm+1, g.term)
		})
	}
}

// A faulty follower can have the only electable log when a saturated leader has been deposed.
func TestFaultyReplicaDefersItsCampaignOnlyToAHealthyQuorum(t *testing.T) {
	_, leader, follower, _ := startTriple(t)
	node := follower.node
	node.SetFaultyStores([]protocol.NodeID{follower.id})
	require.True(t, node.groups[0].shouldDeferCampaign())
	node.SetFaultyStores([]protocol.NodeID{follower.id, leader.id})
	require.False(t, node.groups[0].shouldDeferCampaign())
}

func TestFaultyLeaderIsReplacedOnceAlthoughTheViewPrefersIt(t *testing.T) {
	cluster, leader, first, second := startTriple(t)
	term := leader.node.GetTerm(0)
	setFaultyStores := func(stores ...protocol.NodeID) {
		first.node.SetFaultyStores(stores)
		second.node.SetFaultyStores(stores)
		cluster.world.RunFor(3 * retryInterval.toDuration())
	}
	setFaultyStores(leader.id)
	require.True(t, first.node.IsLeader(0) || second.node.IsLeader(0))
	require.Equal(t, term+1, leader.node.GetTerm(0))
	setFaultyStores()
	require.True(t, leader.node.IsLeader(0))
}

func TestFaultyLeaderIsReplacedAlthoughItsSuccessorNoLongerHearsIt(t *testing.T) {
	cluster, leader, successor, other := startTripleWithTokens(t)
	cluster.blockRoute(leader, successor)
	cluster.world.RunFor(2 * peerTimeout.toDuration())
	require.True(t, leader.node.IsLeader(0))
	successor.node.SetFaultyStores([]protocol.NodeID{leader.id})
	other.node.SetFaultyStores([]protocol.NodeID{leader.id})
	require.Equal(t, successor.getReplicaID(0), other.node.groups[0].chooseSuccessor())
	cluster.waitUntil(2*peerTimeout.toDuration(), "a healthy leader", func() bool { return successor.node.IsLeader(0) || other.node.IsLeader(0) })
}

func TestPreferredLeaderWaitsForTheTakeoversAfterAFailure(t *testing.T) {
	cluster, leader, preferred, failed := startTriple(t)
	cluster.isolate(failed)
	cluster.world.RunFor(2 * peerTimeout.toDuration())
	cluster.setPlacement(0, preferred, leader, failed)
	cluster.world.RunFor(protocol.HandoffDeadline / 2)
	require.True(t, leader.node.IsLeader(0))
	cluster.world.RunFor(protocol.HandoffDeadline)
	require.True(t, preferred.node.IsLeader(0))
}

// Every quorum needs the faulty store, so no follower deposes it.
func TestFaultyLeaderTransfersAtOnceAfterAFailure(t *testing.T) {
	cluster, leader, healthy, failed := startTriple(t)
	cluster.isolate(failed)
	cluster.world.RunFor(2 * peerTimeout.toDuration())
	leader.node.SetFaultyStores([]protocol.NodeID{leader.id})
	healthy.node.SetFaultyStores([]protocol.NodeID{leader.id})
	cluster.waitUntil(resendInterval.toDuration(), "a healthy leader", func() bool { return healthy.node.IsLeader(0) })
	term := healthy.node.GetTerm(0)
	cluster.world.RunFor(2 * protocol.HandoffDeadline)
	require.Equal(t, term, healthy.node.GetTerm(0))
}

func TestFaultyReplicaLosesAnElectionBetweenEqualLogs(t *testing.T) {
	for faultyIndex := range 2 {
		cluster, leader, first, second := startTriple(t)
		followers := []*testStore{first, second}
		faulty, healthy := followers[faultyIndex], followers[1-faultyIndex]
		term := leader.node.GetTerm(0)
		for _, follower := range followers {
			follower.node.SetFaultyStores([]protocol.NodeID{faulty.id})
		}
		cluster.isolate(leader)
		cluster.waitUntil(2*peerTimeout.toDuration(), "a healthy leader", func() bool { return healthy.node.IsLeader(0) })
		require.Equal(t, term+1, healthy.node.GetTerm(0))
	}
}
