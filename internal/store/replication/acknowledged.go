package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// Clients remember the commits that stores have acknowledged, which is evidence that no disk can have lost.
// If it arrives before a recovery completes, dataloss.go makes that wait. If it arrives later, the shard already has a second history.
// Only a leader can tell that, because any other replica may merely lag.

// maxTermStarts bounds [group.termStarts].
const maxTermStarts = 256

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
	case g.lacksEntry(protocol.EntryID{Term: entry.Term, Index: entry.Index}):
		g.env.logger.Error("disks are old: the leader lacks an entry that a client has seen committed",
			"shard", g.shard, "entry_term", entry.Term, "entry_index", entry.Index, "term", g.term, "last_index", g.log.getLastIndex())
		g.markDamaged(errDiverged)
	default:
		return true
	}
	return false
}

// lacksEntry reports whether the replica's history is known not to include id.
func (g *group) lacksEntry(id protocol.EntryID) bool {
	if id.Index >= g.log.base.Index {
		return !g.log.hasEntry(id)
	}
	for _, start := range slices.Backward(g.termStarts) {
		if start.Index <= id.Index {
			return start.Term != id.Term
		}
	}
	return g.log.base.Term < id.Term
}

// recordTermStart takes each entry that the replica applies.
func (g *group) recordTermStart(id protocol.EntryID) {
	if count := len(g.termStarts); count == 0 || g.termStarts[count-1].Term < id.Term {
		g.termStarts = append(g.termStarts[max(count+1-maxTermStarts, 0):], id)
	}
}
