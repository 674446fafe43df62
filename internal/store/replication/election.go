package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// observeRole reacts to a change of Raft's term, role or leader.
func (g *group) observeRole() {
	status := g.raft.BasicStatus()
	g.election.observeLeader(g.env.now, g.term, status.Lead, g.env.loop.Rand())
	if g.election.hasLeader() {
		g.recordLeaderContact()
	}
	if status.RaftState != raft.StateLeader {
		g.endLeadership()
	} else if g.leader == nil {
		g.beginLeadership()
	}
}

func (g *group) recordLeaderContact() {
	g.election.leaderContactAt, g.election.leaderContactTime = g.env.now, g.env.loop.Now()
}

func (g *group) tickElection() {
	if leader := g.routes[g.election.leaderID]; g.leader == nil && (leader == nil || g.env.isOutOfService(leader.id)) {
		g.transfers.extendFailureWindow(g.env.now)
	}
	switch {
	case g.raft == nil:
	case g.shouldDeposeLeader():
		g.stepLocal(raftpb.MsgTimeoutNow, 0)
	case !g.election.isExpired(g.env.now):
	case !g.election.hasLeader():
		g.startCampaign()
	default:
		g.replaceLeader()
	}
}

// replaceLeader makes a follower campaign and consider other candidates. A wrong
// suspicion costs nothing: no term begins until a quorum shares it.
func (g *group) replaceLeader() {
	g.stepLocal(raftpb.MsgForgetLeader, 0)
	g.startCampaign()
}

func (g *group) canCampaign() bool {
	return isVoter(g.configuration.getReplica(g.id)) && g.isLogVerified() && g.env.disk.isLogAvailable() && !g.shouldDeferCampaign()
}

// shouldDeferCampaign gives the other replicas time to win, if this node is about to stop or is faulty. A faulty
// node does not wait if every quorum needs a faulty node. One then delays each commit anyway, and this one may have the only electable log.
func (g *group) shouldDeferCampaign() bool {
	if !g.election.hasLeader() && g.env.now-g.election.leaderLostAt >= peerTimeout {
		return false
	}
	return g.env.isHandingOver || g.env.isFaulty(g.env.id) && g.configuration.hasQuorum(g.isHealthy)
}

// isHealthy reports whether the store of replica is alive and not faulty.
func (g *group) isHealthy(replica protocol.Replica) bool {
	p := g.routes[replica.ID]
	return !g.env.isFaulty(replica.Node) && (replica.ID == g.id || p != nil && p.isAlive(g.env.now))
}

func (g *group) startCampaign() {
	g.election.delayCampaign(g.env.now, g.env.loop.Rand())
	if g.canCampaign() {
		g.election.recordCampaign(g.env.now, g.term+1)
		g.stepLocal(raftpb.MsgHup, 0)
	}
}

// forgetFaultyLeader lets a follower of a faulty leader consider the pre-vote request of a healthy replica.
// That replica may be the chosen successor, which cannot depose a leader that it no longer hears.
func (g *group) forgetFaultyLeader(request *protocol.RaftMessage) {
	leader, candidate := g.routes[g.election.leaderID], g.routes[request.From]
	if g.raft == nil || request.Term <= g.term || leader == nil || !g.env.isFaulty(leader.id) || g.env.isFaulty(candidate.id) {
		return
	}
	g.stepLocal(raftpb.MsgForgetLeader, 0)
	g.processReady()
}

// forgetOverdueLeader lets a follower whose ticks are late consider a pre-vote request, and reports whether it did so.
//
// Suppose that the leader's zone is cut off, and that one follower's loop needs 120 ms per iteration. That follower would ignore
// the other's requests for a second, and then win with its own campaign. All takeovers would go to the starved store.
func (g *group) forgetOverdueLeader(request *protocol.RaftMessage) bool {
	if g.raft == nil || g.leader != nil || request.Term <= g.term || !g.election.isDelayedByLateTicks(g.env.now, g.env.loop.Now()) {
		return false
	}
	g.stepLocal(raftpb.MsgForgetLeader, 0)
	g.processReady()
	g.election.delayCampaign(g.env.now, g.env.loop.Rand())
	return true
}

// preemptCandidate campaigns instead of answering a pre-vote request, if this replica
// is the better candidate. Followers notice a dead leader at the same moment, or their timers
// expire on the same tick, and would otherwise split the vote. It applies only to the first attempt
// for each term, because the better candidate may be unable to reach a quorum.
func (g *group) preemptCandidate(request *protocol.RaftMessage, isStarved bool) bool {
	isFirstAttempt := g.election.isFirstAttempt(g.env.now, request.Term)
	if !isFirstAttempt || request.Term != g.term+1 || !g.canCampaign() || !g.outranksCandidate(request, isStarved) {
		return false
	}
	g.startCampaign()
	return true
}

// outranksCandidate orders candidates by their logs, then by their stores' condition, and then in a way that spreads shards over stores.
func (g *group) outranksCandidate(request *protocol.RaftMessage, isStarved bool) bool {
	if theirs, ours := getLogEnd(request), g.log.getEnd(); theirs != ours {
		return theirs.IsBehind(ours)
	}
	if isOutOfService := g.env.isOutOfService(g.env.id); isOutOfService != g.env.isOutOfService(g.routes[request.From].id) {
		return !isOutOfService
	}
	return !isStarved && (g.id < request.From) == (g.shard%2 == 0)
}

// getLogEnd returns the end of a candidate's log.
func getLogEnd(request *protocol.RaftMessage) protocol.EntryID {
	return protocol.EntryID{Term: request.LogTerm, Index: request.Index}
}
