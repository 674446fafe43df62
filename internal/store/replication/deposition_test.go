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
			cluster, leader, preferred, candidate := startTripleWithTokens(t)
			cluster.world.RunFor(transferTimeout.toDuration())
			node, g := preferred.node, preferred.node.groups[0]
			leaderTerm, logEnd := g.term, g.log.getEnd()
			cluster.changePlacement(0, preferred, leader, candidate)
			node.SetView(cluster.view)
			node.peers.findPeer(leader.id).setDegraded(true, node.now-resendInterval)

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

// A degraded follower can have the only electable log when the preferred replica deposes a saturated leader.
func TestDegradedReplicaDefersItsCampaignOnlyToAHealthyQuorum(t *testing.T) {
	for name, isPeerDegraded := range map[string]bool{"healthy peers": false, "a degraded peer": true} {
		t.Run(name, func(t *testing.T) {
			_, leader, follower, _ := startTriple(t)
			node := follower.node
			node.isDegraded = true
			node.peers.findPeer(leader.id).setDegraded(isPeerDegraded, node.now)
			require.Equal(t, !isPeerDegraded, node.groups[0].shouldDeferCampaign())
		})
	}
}
