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
	return protocol.CommittedEntry{Generation: g.getOwnGeneration(), Term: id.Term, Index: id.Index}
}

func (g *group) getLastDataCommit() uint64 {
	return g.log.skipEmptyEntries(min(g.commit, g.log.getLastIndex()))
}

// AddAcknowledgedCommits takes results of [Node.GetLastCommit] from any stores, indexed by shard. It ends
// the leaderships that lack one before it returns, so the state machine must not call it.
func (n *Node) AddAcknowledgedCommits(entries []protocol.CommittedEntry) {
	if continuity.MustIgnoreRemoteCommits() {
		return
	}
	var positions protocol.CommitPositions
	for index, entry := range entries {
		shard := protocol.ShardID(index)
		positions.Raise(shard, protocol.LogPosition{Generation: entry.Generation, Index: entry.Index})
		n.acknowledgedCommits.RaiseEntry(shard, entry)
		if g := n.groups[shard]; g != nil {
			g.processReady()
			if n.IsLeader(shard) && !g.verifyLeaderLog(entry) {
				g.processReady()
			}
		}
	}
	n.continuity.AddKnownCommits(positions)
}

// verifyLeaderLog reports whether a leader that has committed an entry of its own term may continue, given that
// entry was committed. Otherwise it makes the replica step down or stop. A forced recovery voids earlier entries.
func (g *group) verifyLeaderLog(entry protocol.CommittedEntry) bool {
	switch {
	case entry.Index == 0 || entry.Generation != g.getOwnGeneration():
		return true
	case entry.Term > g.term:
		// Either another leader has replaced this one, or old disks have forgotten terms. In that case the next leader lacks entry.
		g.stepLocal(raftpb.MsgStorageAppendResp, entry.Term)
	case g.log.lacksEntry(protocol.EntryID{Term: entry.Term, Index: entry.Index}):
		g.env.logger.Error("disks are old: the leader lacks an entry that a client has seen committed",
			"shard", g.shard, "entry_term", entry.Term, "entry_index", entry.Index, "term", g.term, "last_index", g.log.getLastIndex())
		g.markDamaged(errDiverged)
	default:
		return true
	}
	return false
}

// lacksEntry reports whether the log is known not to include id. Of the compacted entries, only an upper bound of the terms is known.
func (l *entryLog) lacksEntry(id protocol.EntryID) bool {
	if id.Index < l.base.Index {
		return l.base.Term < id.Term
	}
	return !l.hasEntry(id)
}
