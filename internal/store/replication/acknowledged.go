package replication

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// Clients remember the commits that stores have acknowledged, which is evidence that no disk can have lost.
// If it arrives before a recovery completes, dataloss.go makes that wait. If it arrives later, the shard already has a second history.
// Only a leader can tell that, because any other replica may merely lag.

// GetLastCommit returns the last committed entry of shard that is not empty, or zero unless this node leads shard.
// During [StateMachine.Apply] it is no earlier than the entry that is being applied.
func (n *Node) GetLastCommit(shard protocol.ShardID) protocol.CommittedEntry {
	g := n.getLedGroup(shard)
	if g == nil || g.phase != phaseRunning {
		return protocol.CommittedEntry{}
	}
	id := g.log.getID(g.getLastDataCommit())
	return protocol.CommittedEntry{Generation: g.getOwnGeneration(), Term: id.Term, Index: id.Index, Leadership: n.machine.GetLeadership(shard)}
}

func (g *group) getLastDataCommit() uint64 {
	return g.log.skipEmptyEntries(min(g.commit, g.log.getLastIndex()))
}

// AddAcknowledgedCommits takes results of [Node.GetLastCommit] from any stores. It ends
// the leaderships that lack one before it returns, so the state machine must not call it.
func (n *Node) AddAcknowledgedCommits(commits *protocol.AcknowledgedCommits) {
	if continuity.MustIgnoreRemoteCommits() {
		return
	}
	n.acknowledgedCommits.AddCommits(commits)
	var positions protocol.CommitPositions
	commits.VisitEntries(func(shard protocol.ShardID, entry protocol.CommittedEntry) {
		positions.Raise(shard, protocol.LogPosition{Generation: entry.Generation, Index: entry.Index})
		if g := n.groups[shard]; g != nil {
			g.processReady()
			if n.IsLeader(shard) && !g.verifyLeaderLog(entry) {
				g.processReady()
			}
		}
	})
	n.continuity.AddKnownCommits(positions)
}

// verifyNewLeaderLog is like [group.verifyLeaderLog], for every entry that the node has been given.
func (g *group) verifyNewLeaderLog() bool {
	for _, entry := range g.env.acknowledgedCommits.ListEntries(g.shard) {
		if !g.verifyLeaderLog(entry) {
			return false
		}
	}
	return true
}

// verifyLeaderLog reports whether a leader that has applied an entry of its own term may continue, given that
// entry was committed. Otherwise it makes the replica step down or stop. A forced recovery voids earlier entries.
//
// Invariant: a leader judges only entries that are not after its applied one. Those are in its applied state unless the shard has two histories.
//
// Suppose that the leader sends an entry and pauses before it applies that. Its successor commits the entry, and a client reports it.
// The former leader cannot tell that from another history, so it steps down, and a leader of a later term decides.
func (g *group) verifyLeaderLog(entry protocol.CommittedEntry) bool {
	switch {
	case entry.Index == 0 || entry.Generation != g.getOwnGeneration():
		return true
	case g.applied.IsBehind(protocol.EntryID{Term: entry.Term, Index: entry.Index}):
		g.stepLocal(raftpb.MsgStorageAppendResp, max(entry.Term, g.term+1))
	case g.lacksEntry(entry):
		g.env.logger.Error("disks are old: the leader lacks an entry that a client has seen committed",
			"shard", g.shard, "entry_term", entry.Term, "entry_index", entry.Index, "term", g.term, "last_index", g.log.getLastIndex())
		g.markDamaged(errDiverged)
	default:
		return true
	}
	return false
}

// lacksEntry reports whether the leader's history is known not to include entry.
// The state machine also knows compacted entries, and tells apart two histories that have reused a term.
func (g *group) lacksEntry(entry protocol.CommittedEntry) bool {
	switch {
	case g.env.machine.HasDiverged(g.shard, entry.Leadership):
		return true
	case entry.Index >= g.log.base.Index:
		return !g.log.hasEntry(protocol.EntryID{Term: entry.Term, Index: entry.Index})
	}
	return g.log.base.Term < entry.Term
}
