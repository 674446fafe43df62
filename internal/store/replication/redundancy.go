package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// SetStateCorrupt says whether the state machine serves from files that it knows to be corrupt. Such a store hands over its
// leaderships where it can, and its heartbeats report the corruption, so no peer takes it for a source of repair.
func (n *Node) SetStateCorrupt(isCorrupt bool) { n.hasCorruptState = isCorrupt }

// AreAllReplicasRedundant reports whether the store could lose its state at present, and have it restored by its peers.
func (n *Node) AreAllReplicasRedundant() bool {
	return !slices.ContainsFunc(n.sortedGroups, func(g *group) bool { return g.phase != phaseDropping && !g.isRedundant() })
}

// mustDeferSnapshot reports whether a store with corrupt state declines a snapshot for the running replica g. An installation
// stops Raft, so g loses its leader and is not redundant, which restarts the delay before the state is replaced.
// The store declines if that replacement is imminent, or if the last installation failed and the shard does not need g.
func (n *Node) mustDeferSnapshot(g *group) bool {
	return n.hasCorruptState && (n.AreAllReplicasRedundant() || g.hasFailedInstallation && g.isRedundant())
}

// isRedundant reports whether the available voters on other stores form a quorum, and
// one of them has the committed entries and knows of no corruption in its own state.
func (g *group) isRedundant() bool {
	newest := g.recovery.newest
	isAvailablePeer := func(r protocol.Replica) bool {
		p := g.env.peers.findPeer(r.Node)
		return r.Node != g.env.id && g.env.getPeerSession(r.Node) != 0 && p.acceptsEntries && !p.isStopping
	}
	isIntact := func(r protocol.Replica) bool { return !g.env.peers.findPeer(r.Node).hasCorruptState }
	isRepairSource := func(r protocol.Replica) bool {
		return isVoter(r) && isAvailablePeer(r) && isIntact(r) && g.hasCommittedEntries(r)
	}
	canVote := func(r protocol.Replica) bool {
		return isAvailablePeer(r) && !isBeingReplaced(newest, r) && (isIntact(r) || g.env.isRepairedBefore(r.Node))
	}
	return !g.mustKeepData(newest) && newest.hasQuorum(canVote) && slices.ContainsFunc(newest.Replicas, isRepairSource)
}

// isBeingReplaced reports whether c has a successor of replica on the same store.
func isBeingReplaced(c configuration, replica protocol.Replica) bool {
	return slices.ContainsFunc(c.Replicas, func(other protocol.Replica) bool { return other.Node == replica.Node && other.ID > replica.ID })
}

// isRepairedBefore reports whether this store gives up its corrupt state before store does, so that no quorum loses both.
// The lower ID goes first, unless it waits for the replacement of a replica here. A corrupt database may accept no snapshot.
func (e *environment) isRepairedBefore(store protocol.NodeID) bool {
	return e.id < store || slices.ContainsFunc(e.listGroups(), func(g *group) bool { return g.blocksRepairOf(store) })
}

// blocksRepairOf reports whether the shard has no quorum without store, because this replica is being replaced.
func (g *group) blocksRepairOf(store protocol.NodeID) bool {
	newest := g.recovery.newest
	isOwnReplacedVoter := func(r protocol.Replica) bool { return r.Node == g.env.id && isVoter(r) && isBeingReplaced(newest, r) }
	return g.phase != phaseDropping && slices.ContainsFunc(newest.Replicas, isOwnReplacedVoter) &&
		slices.ContainsFunc(newest.Replicas, func(r protocol.Replica) bool { return r.Node == store }) &&
		!newest.hasQuorum(func(r protocol.Replica) bool { return r.Node != store && !isOwnReplacedVoter(r) })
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
