package replication

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func (g *group) hasTransferTarget() bool {
	return g.leader != nil && slices.ContainsFunc(g.leader.followers, g.canTransferTo)
}

// canTransferTo accepts a follower with a low disk only if this store is corrupt, because that follower can read every room.
func (g *group) canTransferTo(f *follower) bool {
	isEligible := f.peer.canLead || g.env.hasCorruptState && f.peer.canServeRooms
	return g.configuration.getReplica(f.id).IsVoter && !f.isLost && f.peer.isAlive(g.env.now) && isEligible
}

// hasJustFallenSilent reports whether hosts may have failed together with f, as in a zone's outage. Their rooms
// are then being taken over under a deadline, and a transfer that only balances the stores would delay that.
func (g *group) hasJustFallenSilent(f *follower) bool {
	return !f.peer.isAlive(g.env.now) && (g.env.now-f.peer.lastHeartbeatAt).toDuration() < protocol.HandoffDeadline
}

// chooseTransferTarget returns the follower that should lead instead of this replica, or nil.
func (g *group) chooseTransferTarget() (target *follower) {
	followers := g.leader.followers
	mustTransfer := !g.env.canLead() || !g.configuration.getReplica(g.id).IsVoter
	if !mustTransfer && g.transfers.isActive(g.env.now) {
		return nil
	}
	if !mustTransfer && slices.ContainsFunc(followers, g.hasJustFallenSilent) {
		return g.chooseReliefTarget()
	}
	for offset := range followers {
		f := followers[(offset+int(g.shard))%len(followers)] // spreads a node's shards over its peers
		isPreferred := g.isPreferredLeader(f) && !g.env.isOutOfService(f.peer.id)
		if (isPreferred || mustTransfer && target == nil) && g.canTransferTo(f) && f.isWithinLag(g.env.now, resendInterval) {
			target = f
		}
	}
	return cmp.Or(target, g.chooseReliefTarget(), g.chooseSharingTarget())
}

// chooseSharingTarget returns the preferred leader if that is degraded and this store is faulty. The controller
// prefers a degraded store only if the shard has no other.
//
// Suppose that a burst of writes fills one store's network. Its shards then overload the second store of its
// replica set, and those of both the third. That one must share them, because no single store can carry them all.
func (g *group) chooseSharingTarget() *follower {
	if !g.env.isFaulty(g.env.id) {
		return nil
	}
	for _, f := range g.leader.followers {
		isDegraded := slices.Contains(g.env.degradedStores, f.peer.id)
		if isDegraded && g.isPreferredLeader(f) && g.canTransferTo(f) && f.isWithinLag(g.env.now, peerTimeout) {
			return f
		}
	}
	return nil
}

// isPreferredLeader is false for a follower with an older view, which might transfer the leadership back.
func (g *group) isPreferredLeader(f *follower) bool {
	return f.peer.id == g.getPlacement().PreferredLeader && f.peer.viewVersion >= g.env.view.Version
}

// chooseReliefTarget returns a follower that is in service, if this store is not.
//
// Such a store wins an election if it has the longest log. Suppose that a zone is cut off at that moment. Every host then
// sends the new leader its takeovers, which a starved store cannot answer within the handoff deadline.
func (g *group) chooseReliefTarget() *follower {
	if !g.env.isOutOfService(g.env.id) {
		return nil
	}
	for _, f := range g.leader.followers {
		if g.canTransferTo(f) && !g.env.isOutOfService(f.peer.id) && f.isWithinLag(g.env.now, peerTimeout) {
			return f
		}
	}
	return nil
}

// startTransfer transfers the leadership if another replica should have it.
func (g *group) startTransfer() {
	l, now := g.leader, g.env.now
	if now-l.transferStartedAt < retryInterval {
		return
	}
	if target := g.chooseTransferTarget(); target != nil && g.isRaftLeader() {
		l.transferTarget, l.transferStartedAt = target, now
		g.transfers.recordTransfer(now)
		g.raft.TransferLeader(target.id)
		g.scheduleReady()
	}
}

// isSharing reports whether the pending transfer is an optional one between two stores that are out of service.
//
// Their interfaces may be full, so it has sharingTimeout. The shard accepts no proposal meanwhile, which drains
// that queue. After a shorter timeout the target would still campaign, but late, and with a log that can no longer win.
func (g *group) isSharing() bool {
	e, target := g.env, g.leader.transferTarget.peer
	return e.canLead() && e.isOutOfService(e.id) && e.isOutOfService(target.id) && target.isAlive(e.now)
}

func (g *group) expireTransfer() {
	l, now := g.leader, g.env.now
	age := now - l.transferStartedAt
	if l.transferTarget == nil || age < transferTimeout || age < sharingTimeout && g.isSharing() || !g.isRaftLeader() {
		return
	}
	if age >= sharingTimeout {
		g.transfers.recordFailure(now)
	}
	l.transferTarget = nil
	g.raft.TransferLeader(g.id) // a transfer to the leader itself cancels the pending one
}

// shouldDeposeLeader reports whether this follower should begin the next term as if it had been
// given the leadership. A faulty leader whose network is saturated cannot complete a transfer, yet
// enough of its heartbeats arrive to prevent an election. Skipping the pre-vote is as safe as in a
// transfer: a known leader proves that a quorum has reached the current term.
func (g *group) shouldDeposeLeader() bool {
	switch leader := g.routes[g.election.leaderID]; {
	case leader == nil || !g.env.isFaulty(leader.id) || !g.configuration.hasQuorum(g.isHealthy):
		return false
	case g.env.now-g.election.leaderFoundAt < transferTimeout:
		return false // A leader that wins again serves between the elections.
	case g.raft.BasicStatus().Lead != g.election.leaderID:
		return false // A message in the current batch of events has raised the term.
	}
	return g.chooseSuccessor() == g.id && g.canCampaign()
}

// chooseSuccessor returns the voter that should depose a faulty leader, or zero. Followers
// receive a view at different times, so a choice by its placement could split the vote.
func (g *group) chooseSuccessor() protocol.ReplicaID {
	candidates := slicesx.Filter(g.configuration.Replicas, func(replica protocol.Replica) bool {
		switch {
		case !replica.IsVoter || !g.isHealthy(replica):
			return false
		case replica.ID == g.id:
			return g.env.canLead()
		}
		return g.routes[replica.ID].canLead
	})
	if len(candidates) == 0 {
		return 0
	}
	return candidates[int(g.shard)%len(candidates)].ID
}
