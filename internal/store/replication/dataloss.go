package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Reports bound what a replica has forgotten only if their senders have forgotten nothing. This file has the
// evidence that several have, which is on none of their disks. A recovery does not complete against such evidence.
//
// The controllers' commits lag, so a log that reaches them can still lack the last writes. Suppose that A and B acknowledge a write
// just before a power loss, and return from yesterday's images. Both then lack an entry that every member had, so how much they lost is unknown.

// lossVerdict says why the best log that a recovery has found may lack committed entries.
type lossVerdict uint8

const (
	lossNotEvident lossVerdict = iota
	lossOfKnownCommit
	lossByQuorum
	lossOfUnknownExtent
)

// bestLog is the most recent log that a recovery has found.
type bestLog struct {
	end    protocol.EntryID
	commit uint64
}

func (g *group) findBestLog() bestLog {
	_, end, commit := g.recovery.summarizeReports(g.term, g.log.getEnd())
	return bestLog{end: end, commit: max(commit, g.commit)}
}

// mayLackDataOf reports whether lost can have had a committed entry that is not empty and is missing from l.
func (l bestLog) mayLackDataOf(lost protocol.LogExtent) bool {
	return l.end.IsBehind(lost.End) && l.commit < lost.DataIndex
}

// evaluateLoss compares best with the entries that the voters know they have lost, and with
// knownCommit, which is from [continuity.Tracker.GetKnownCommit]. The voters on rolledBackStores may have lost any entry.
func (r *recoveryState) evaluateLoss(best bestLog, knownCommit protocol.LogPosition, rolledBackStores []protocol.NodeID) lossVerdict {
	// A damaged or silent voter may also have had an entry that another one has lost.
	neverHadLostEntry := func(member protocol.Replica) bool {
		isIntact := member.ID == r.self.ID || isReportedIntact(member, r.getReport(member))
		return isIntact && !best.mayLackDataOf(r.getLostLog(member)) && !slices.Contains(rolledBackStores, member.Node)
	}
	switch {
	case r.isFromDisk && r.newest.toLogPosition(best.end.Index).IsBehind(knownCommit):
		return lossOfKnownCommit
	case r.newest.intersectsEveryQuorum(neverHadLostEntry):
	case len(r.listStoresWithLoss(best)) > 0:
		return lossByQuorum
	case r.isFromDisk && len(rolledBackStores) > 0:
		return lossOfUnknownExtent
	}
	return lossNotEvident
}

func (r *recoveryState) getLostLog(member protocol.Replica) protocol.LogExtent {
	if member.ID == r.self.ID {
		return r.lostLog
	}
	if report := r.getReport(member); report != nil {
		return report.LostLog
	}
	return protocol.LogExtent{}
}

// listStoresWithLoss returns the stores whose voters once had entries that best may lack.
func (r *recoveryState) listStoresWithLoss(best bestLog) []protocol.NodeID {
	return r.newest.listNodes(func(member protocol.Replica) bool {
		return isVoter(member) && best.mayLackDataOf(r.getLostLog(member))
	})
}

// listRolledBackStores returns the stores whose intact voters lack replicatedCommit, and do not know how far their logs had reached.
func (r *recoveryState) listRolledBackStores(ownLogEnd protocol.EntryID, replicatedCommit protocol.LogPosition) []protocol.NodeID {
	return r.newest.listNodes(func(member protocol.Replica) bool {
		end := ownLogEnd
		if report := r.getReport(member); isReportedIntact(member, report) {
			end = report.LogEnd
		} else if member.ID != r.self.ID {
			return false
		}
		return isVoter(member) && r.newest.toLogPosition(max(end.Index, r.getLostLog(member).End.Index)).IsBehind(replicatedCommit)
	})
}

func (g *group) listRolledBackStores() []protocol.NodeID {
	return g.recovery.listRolledBackStores(g.log.getEnd(), g.env.continuity.GetReplicatedCommit(g.shard))
}

func (g *group) evaluateLoss() lossVerdict {
	return g.recovery.evaluateLoss(g.findBestLog(), g.env.continuity.GetKnownCommit(g.shard), g.listRolledBackStores())
}

// explainLoss describes the verdict for an operator. It returns "" if that does not delay the recovery, or a voter that has not answered may have the entries.
func (g *group) explainLoss() string {
	r, knownCommit := &g.recovery, g.env.continuity.GetKnownCommit(g.shard)
	if !r.newest.hasAllVoters(r.hasAnswered) && !r.isLogConfirmed() {
		return ""
	}
	best := g.findBestLog()
	switch g.evaluateLoss() {
	case lossOfKnownCommit:
		return fmt.Sprintf("a disk is old: the shard had committed index %d of generation %d, and the best log ends at index %d of generation %d",
			knownCommit.Index, knownCommit.Generation, best.end.Index, r.newest.toLogPosition(0).Generation)
	case lossByQuorum:
		return fmt.Sprintf("a disk is old: %v had entries that may have been committed, and the best log ends before them, at index %d",
			r.listStoresWithLoss(best), best.end.Index)
	case lossOfUnknownExtent:
		return fmt.Sprintf("a disk is old: the shard had committed index %d on every replica, and %v lack it, so a quorum may have lost later writes",
			g.env.continuity.GetReplicatedCommit(g.shard).Index, g.listRolledBackStores())
	}
	return ""
}

// toLogPosition returns the position of index in the generation of c.
func (c configuration) toLogPosition(index uint64) protocol.LogPosition {
	return protocol.LogPosition{Generation: c.Version >> generationShift, Index: index}
}

// detectLostEntries compares the loaded log with the one that was last synced on this machine.
func (g *group) detectLostEntries() (isNewLoss bool) {
	r, synced := &g.recovery, g.env.continuity.GetSyncedLogEnd(g.shard)
	if synced.Replica < g.id || !g.log.getEnd().IsBehind(synced.Extent.End) || !r.lostLog.End.IsBehind(synced.Extent.End) {
		return false
	}
	g.env.logger.Error("the disk is old or corrupt: a replica lacks entries that this machine had synced",
		"shard", g.shard, "last_index", g.log.getLastIndex(), "synced_index", synced.Extent.End.Index)
	r.lostLog = synced.Extent
	g.raiseTerm(synced.Extent.End.Term)
	return true
}

// getLostLog returns a longer log that the replica once had. It is zero once the replica has caught up.
func (g *group) getLostLog() protocol.LogExtent {
	if g.recovery.isComplete && g.isLogVerified() {
		return protocol.LogExtent{}
	}
	return g.recovery.lostLog
}
