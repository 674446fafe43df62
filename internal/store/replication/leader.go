package replication

import (
	"slices"

	"github.com/gammazero/deque"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// leaderState lasts for one term in which the replica leads.
type leaderState struct {
	term uint64
	// isAnnounced says that an entry of term is applied and the state machine has been told.
	isAnnounced bool
	followers   []*follower
	proposals   deque.Deque[Proposal]
	reads       readBatcher
	// pair is nil unless the shard has exactly three members, which are all voters.
	pair     *followerPair
	deferred deferredAppend
	// These are the results of [Node.GetSpaceLevels] as of the last tick.
	currentSpaceLevel, lastingSpaceLevel SpaceLevel
	// minMatchIndex is a committed index that every member, including the leader, had synced at the last tick.
	minMatchIndex uint64
	// record is what the controllers were last told, and recordedVersion that of its configuration.
	record          protocol.ShardRecord
	recordedVersion uint64
	growth          growthBarrier

	transferTarget    *follower
	transferStartedAt tick
}

// follower is what a leader knows of another member.
type follower struct {
	id   protocol.ReplicaID
	peer *peer

	// confirmedAt is when the replica last showed that it follows this leader.
	addedAt, confirmedAt tick
	// currentAt is the last tick at which the replica was reachable and caught up, or zero.
	currentAt tick
	// match is Raft's match index at the last tick, and commit the replica's reported commit index.
	match, commit uint64
	lag           lagMeter

	// lastAppendIndex is that of the first entry in the last append that had any.
	lastAppendIndex uint64
	// expectsProbe says that Raft's next append locates the end of the replica's log.
	expectsProbe  bool
	needsSnapshot bool
	snapshotAt    tick // the earliest time for the next snapshot
	// snapshotBackoff doubles with each snapshot that is sent in vain, as to a disk that is too small for it.
	snapshotBackoff tick
	// isLost says that the replica's store does not have it intact.
	isLost bool
}

func (g *group) beginLeadership() {
	g.leader = &leaderState{term: g.term}
	g.transfers.recordElection(g.env.now)
	g.updateFollowers()
	g.env.metrics.elections.Inc()
	g.env.logger.Debug("became the leader of a shard", "shard", g.shard, "term", g.term)
}

func (g *group) endLeadership() {
	leader := g.leader
	g.leader = nil
	if leader != nil && leader.isAnnounced {
		leader.failRequests()
		g.env.machine.OnLeadershipChange(g.shard, false)
	}
}

// isRaftLeader is exact also while a Ready is outstanding.
func (g *group) isRaftLeader() bool {
	return g.raft != nil && g.raft.BasicStatus().RaftState == raft.StateLeader
}

// getLedGroup returns the group of shard if the state machine has been told that it leads.
func (n *Node) getLedGroup(shard protocol.ShardID) *group {
	if g := n.groups[shard]; g != nil && g.leader != nil && g.leader.isAnnounced {
		return g
	}
	return nil
}

// onLeaderProgress runs when a leader has applied its first entries or a configuration.
func (g *group) onLeaderProgress() {
	if g.applied.Term != g.leader.term || !g.isRaftLeader() {
		return
	}
	if !g.leader.isAnnounced {
		if g.verifyNewLeaderLog() {
			g.leader.isAnnounced = true
			g.env.machine.OnLeadershipChange(g.shard, true)
			if g.env.isOutOfService(g.env.id) {
				g.env.logger.Info("won an election although out of service", "shard", g.shard, "term", g.term)
				g.startTransfer()
			}
		}
		return
	}
	g.stepLocal(raftpb.MsgBeat, 0) // followers apply a configuration once they know that it is committed
	g.requestReadIndex()           // the voters that a read waits for may be gone
	g.reconcilePlacement()
}

func (g *group) updateFollowers() {
	l, now := g.leader, g.env.now
	l.followers = slices.DeleteFunc(l.followers, func(f *follower) bool { return !g.configuration.hasReplica(f.id) })
	for _, r := range g.configuration.Replicas {
		if r.ID != g.id && g.getFollower(r.ID) == nil {
			l.followers = append(l.followers, &follower{
				id: r.ID, peer: g.env.peers.findOrAdd(r.Node), isLost: r.Node == g.env.id,
				addedAt: now, lag: newLagMeter(now, g.commit),
			})
		}
	}
	g.updateFollowerPair()
}

// getFollower returns nil unless the group leads and id is another member.
func (g *group) getFollower(id protocol.ReplicaID) *follower {
	if g.leader != nil {
		for _, f := range g.leader.followers {
			if f.id == id {
				return f
			}
		}
	}
	return nil
}

// isWithinLag reports whether the replica is reachable and has what was committed maxLag ago.
func (f *follower) isWithinLag(now, maxLag tick) bool {
	isConfirmed := f.confirmedAt >= f.peer.aliveSince && now-f.confirmedAt < peerTimeout
	return isConfirmed && !f.isLost && f.peer.isAlive(now) && f.lag.getLag(now) <= maxLag
}

// isCurrent reports whether r is the leader, or is reachable and caught up.
func (g *group) isCurrent(r protocol.Replica) bool {
	return r.ID == g.id || g.getFollower(r.ID).isWithinLag(g.env.now, peerTimeout)
}

func (g *group) isLost(r protocol.Replica) bool { return r.ID != g.id && g.getFollower(r.ID).isLost }

func (g *group) tickLeader() {
	hasQuorum := g.configuration.hasQuorum(func(r protocol.Replica) bool {
		f := g.getFollower(r.ID)
		return r.ID == g.id || g.env.now-max(f.addedAt, f.confirmedAt) < quorumTimeout
	})
	if !hasQuorum {
		// The first check clears Raft's own record of activity, so the second one fails.
		g.stepLocal(raftpb.MsgCheckQuorum, 0)
		g.stepLocal(raftpb.MsgCheckQuorum, 0)
		return
	}
	g.updateSpaceLevels()
	if g.measureFollowers() || len(g.leader.reads.active) > 0 {
		g.stepLocal(raftpb.MsgBeat, 0)
	}
	if g.leader.isAnnounced {
		g.expireTransfer()
		g.reconcilePlacement()
	}
}

// measureFollowers updates each follower's lag, and reports whether one needs a Raft
// heartbeat: it does not know its leader, or it lacks entries or the commit index and
// no appends are bringing them.
func (g *group) measureFollowers() (needsHeartbeat bool) {
	now := g.env.now
	g.leader.minMatchIndex = g.commit
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		g.leader.minMatchIndex = min(g.leader.minMatchIndex, progress.Match)
		f := g.getFollower(id)
		if f == nil {
			return
		}
		isBehind := progress.Match < g.log.getLastIndex() || f.commit < g.commit
		isStalled := progress.Match == f.match && g.leader.deferred.follower != f
		if f.peer.isAlive(now) && (isBehind && isStalled || now-f.confirmedAt >= resendInterval) {
			needsHeartbeat = true
		}
		f.needsSnapshot = f.needsSnapshot || progress.State == tracker.StateSnapshot
		f.match = progress.Match
		f.lag.observeProgress(now, f.match, g.commit)
		if f.isWithinLag(now, peerTimeout) {
			f.currentAt = now
		}
	})
	return needsHeartbeat
}
