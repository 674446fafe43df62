package replication

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Two processes can run with one store's ID, as when a copy of a paused store's directory is started. Each would vote
// without knowing the other's acknowledgments, so ranks order them, and only the highest one takes part in Raft:
//
//   - A store ignores a process whose rank is below the highest that it knows for that ID.
//   - A store passes on all ranks before it answers a query, so a peer that restarts learns them in its recovery.
//   - A store logs each rank that it learns. No answer waits for that, but its next vote or acknowledgment does.
//     So whatever a process commits, another voter remembers its rank, even if all of them restart together.
//   - A process that learns of a higher rank for its own ID takes a still higher one, and repeats its recovery.
//
// Invariant: voters that intersect every quorum know a process's rank before it completes a recovery, and
// have ignored all lower ranks since they answered it. For those, the recovery is thus like a restart.
//
// Suppose that A is paused, and its copy recovers with B and C, and commits an entry with B alone.
// When A resumes, C ignores its votes and tells it the copy's rank. A then waits for an answer from B.
//
// The first rank is the time of the start. That saves a round trip.

// chooseInitialRank returns the rank of a process that knows no other.
func (e *environment) chooseInitialRank() protocol.ProcessRank {
	return protocol.ProcessRank{Number: uint64(max(e.loop.WallTime().UnixNano(), 1)), Session: e.session}
}

func (e *environment) buildRankAnnouncement() *protocol.RankAnnouncement {
	return &protocol.RankAnnouncement{Ranks: append([]protocol.StoreRank{{Store: e.id, Rank: e.rank}}, e.listPeerRanks()...)}
}

func (e *environment) listPeerRanks() (ranks []protocol.StoreRank) {
	for _, p := range e.peers.ordered {
		if p.highestRank.Number != 0 {
			ranks = append(ranks, protocol.StoreRank{Store: p.id, Rank: p.highestRank})
		}
	}
	return ranks
}

// announceChangedRanks makes the ranks precede the next message on the data link to p.
func (e *environment) announceChangedRanks(p *peer) {
	if p.data != nil && p.announcedRankChangeCount != e.rankChangeCount {
		p.announcedRankChangeCount = e.rankChangeCount
		p.data.Send(e.buildRankAnnouncement())
	}
}

// mergeRanks takes the ranks that sender knows, and returns its own.
func (n *Node) mergeRanks(sender *peer, ranks []protocol.StoreRank) (senderRank protocol.ProcessRank) {
	for _, known := range ranks {
		if known.Store == n.id {
			n.raiseOwnRank(known.Rank)
		} else if p := n.peers.findPeer(known.Store); p != nil {
			n.raisePeerRank(p, known.Rank)
		}
		if known.Store == sender.id {
			senderRank = known.Rank
		}
	}
	return senderRank
}

func (n *Node) raisePeerRank(p *peer, rank protocol.ProcessRank) {
	if !p.highestRank.IsBelow(rank) {
		return
	}
	p.highestRank = rank
	n.rankChangeCount++
	n.disk.countLogBytes(n.appendStartupRecord())
	n.continuity.DiscardReplacedTokens(p.id, rank.Session)
	for _, g := range n.sortedGroups {
		if !g.recovery.isComplete {
			delete(g.recovery.reports, p.id) // Its sender may have known this store's rank, which the new process does not.
		}
	}
}

// raiseOwnRank takes a rank above known if that belongs to a process which has replaced this one.
func (n *Node) raiseOwnRank(known protocol.ProcessRank) {
	if !n.rank.IsBelow(known) {
		return
	}
	n.logger.Warn("another process has run with this store's ID, or the clock has stepped back; repeating the recovery of all replicas")
	n.rank.Number = known.Number + 1
	n.queryNonce--
	for _, p := range n.peers.ordered {
		p.closeLink()
		n.connectPeer(p)
	}
	for _, g := range n.sortedGroups {
		g.repeatRecovery()
	}
}

// repeatRecovery treats the replica as if it had just started from its disk.
func (g *group) repeatRecovery() {
	previous := g.recovery
	switch {
	case g.phase == phaseCreating || g.phase == phaseDamaged || g.phase == phaseDropping:
	case g.phase == phaseRecovering && !previous.isComplete: // It has not run, so its evidence is that of a restart.
		clear(g.recovery.reports)
		g.recovery.hasProof, g.recovery.fenceTerm = false, 0
	default:
		g.env.continuity.DiscardEvidence(g.shard)
		mayLackRecords := g.getFindings().mayLackRecords
		g.recovery = newRecoveryState()
		g.recovery.mayLackRecords = mayLackRecords
		g.recovery.isFromDisk, g.recovery.newest, g.recovery.lostLog = true, previous.newest, previous.lostLog
		g.initializeRecovery()
		if g.phase == phaseRunning {
			g.stopRaft(phaseRecovering)
		}
	}
}
