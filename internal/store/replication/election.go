package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxCampaignBackoff is how many times the interval between campaigns may double.
const maxCampaignBackoff = 3

// electionState replaces Raft's election timer.
type electionState struct {
	// term and leaderID are as of the last Ready. leaderID is zero if none is known.
	term     uint64
	leaderID protocol.ReplicaID

	leaderHeardAt, leaderLostAt, campaignAt tick
	// termCount counts the terms that began since the last leader. It lengthens the
	// interval between campaigns, so that votes on slow disks have time to arrive.
	termCount int
}

// observeRole reacts to a change of Raft's term, role or leader.
func (g *group) observeRole() {
	status, e, now := g.raft.BasicStatus(), &g.election, g.node.now
	switch {
	case status.Lead != raft.None:
		e.leaderHeardAt, e.termCount = now, 0
	case e.term != g.term:
		g.delayCampaign()
		e.termCount++
	}
	if status.Lead == raft.None && e.leaderID != raft.None {
		e.leaderLostAt = now
	}
	e.term, e.leaderID = g.term, status.Lead

	if status.RaftState != raft.StateLeader {
		g.endLeadership()
	} else if g.leader == nil {
		g.beginLeadership()
	}
}

func (g *group) tickElection() {
	switch e, now := &g.election, g.node.now; {
	case g.raft == nil:
	case e.leaderID == raft.None && now >= e.campaignAt:
		g.campaign()
	case e.leaderID != raft.None && now-e.leaderHeardAt >= leaderTimeout:
		g.replaceLeader()
	}
}

// replaceLeader makes a follower campaign and consider other candidates. A wrong
// suspicion costs nothing: no term begins until a quorum shares it.
func (g *group) replaceLeader() {
	g.stepLocal(raftpb.MsgForgetLeader, 0)
	g.campaign()
}

func (g *group) canCampaign() bool {
	// A node that is about to stop campaigns only when no other replica has won.
	isDeferring := g.node.isHandingOver && (g.election.leaderID != raft.None || g.node.now-g.election.leaderLostAt < leaderTimeout)
	return isVoter(g.configuration.getReplica(g.id)) && g.isLogVerified() && g.node.isLogAvailable() && !isDeferring
}

func (g *group) campaign() {
	g.delayCampaign()
	if g.canCampaign() {
		g.stepLocal(raftpb.MsgHup, 0)
	}
}

func (g *group) delayCampaign() {
	interval := minCampaignInterval << min(g.election.termCount, maxCampaignBackoff)
	g.election.campaignAt = g.node.now + interval + tick(g.node.loop.Rand().Int64N(int64(interval)))
}

// preemptCandidate campaigns instead of answering a pre-vote request, if this replica
// is the better candidate. Followers notice a dead leader at the same moment, and would
// otherwise split the vote. It applies only to the first attempt, because the better
// candidate may be unable to reach a quorum.
func (g *group) preemptCandidate(request *protocol.RaftMessage) bool {
	e := &g.election
	isFirstAttempt := e.leaderID == raft.None && e.termCount == 0 && g.node.now-e.leaderLostAt < minCampaignInterval
	if !isFirstAttempt || request.Term != g.term+1 || !g.canCampaign() || !g.outranksCandidate(request) {
		return false
	}
	g.campaign()
	return true
}

// outranksCandidate orders candidates by their logs, and then in a way that spreads shards over stores.
func (g *group) outranksCandidate(request *protocol.RaftMessage) bool {
	if theirs, ours := getLogEnd(request), g.log.getEnd(); theirs != ours {
		return theirs.IsBehind(ours)
	}
	return (g.id < request.From) == (g.shard%2 == 0)
}

// getLogEnd returns the end of a candidate's log.
func getLogEnd(request *protocol.RaftMessage) protocol.EntryID {
	return protocol.EntryID{Term: request.LogTerm, Index: request.Index}
}
