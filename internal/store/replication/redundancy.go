package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// SetStateCorrupt says whether the state machine serves from files that it knows to be corrupt. Such a store hands over its
// leaderships where it can, and its heartbeats say that it cannot lead, so no peer takes it for a source of repair.
func (n *Node) SetStateCorrupt(isCorrupt bool) { n.hasCorruptState = isCorrupt }

// AreAllReplicasRedundant reports whether the store could lose its state at present, and have it restored by its peers.
func (n *Node) AreAllReplicasRedundant() bool {
	return !slices.ContainsFunc(n.sortedGroups, func(g *group) bool { return g.phase != phaseDropping && !g.isRedundant() })
}

// isRedundant reports whether the running voters on other stores form a quorum, and
// one of them has the committed entries and knows of no corruption in its own state.
func (g *group) isRedundant() bool {
	newest := g.recovery.newest
	isRunningPeer := func(r protocol.Replica) bool { return r.Node != g.env.id && g.env.getPeerSession(r.Node) != 0 }
	isRepairSource := func(r protocol.Replica) bool {
		return isVoter(r) && isRunningPeer(r) && g.env.peers.findPeer(r.Node).canLead && g.hasCommittedEntries(r)
	}
	canVote := func(r protocol.Replica) bool {
		isBeingReplaced := slices.ContainsFunc(newest.Replicas, func(other protocol.Replica) bool { return other.Node == r.Node && other.ID > r.ID })
		// Of two corrupt stores, the one with the lower ID gives up its state first, so the quorum never loses both.
		return isRunningPeer(r) && !isBeingReplaced && (g.env.peers.findPeer(r.Node).canLead || r.Node > g.env.id)
	}
	return !g.mustKeepData(newest) && newest.hasQuorum(canVote) && slices.ContainsFunc(newest.Replicas, isRepairSource)
}

// hasCommittedEntries reports whether this replica has evidence that voter, which is on another store, keeps up with the shard.
func (g *group) hasCommittedEntries(voter protocol.Replica) bool {
	switch {
	case g.leader != nil:
		f := g.getFollower(voter.ID)
		return f != nil && !f.isLost && g.isCurrent(voter)
	case g.phase == phaseDamaged:
		// A damaged replica follows no leader. A later configuration shows that the shard has had one.
		report := g.recovery.getReport(voter)
		return g.recovery.newest.Version > g.configuration.Version && isReportedIntact(voter, report) && !report.IsUnverified
	}
	return g.election.leaderID == voter.ID
}

// HasStoredState reports whether the state machine stores a position of shard.
func (n *Node) HasStoredState(shard protocol.ShardID) bool {
	g := n.groups[shard]
	return g != nil && g.durable.id != 0 && !g.isStoredStateDiscarded
}
