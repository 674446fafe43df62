package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// recoveryState is what a replica has learned from its peers' reports.
//
// A replica that starts from disk may have forgotten votes and acknowledgments. Each
// of those mattered only as part of a quorum, so reports from a set of other voters
// that intersects every quorum bound them all. Until it has those reports the replica
// drops every Raft message. Afterwards it acts as if it had voted in the highest term,
// and had acknowledged the best log, that any of them reported. A replica that can prove
// that it has forgotten nothing needs only a quorum.
type recoveryState struct {
	shard protocol.ShardID
	// self has only the ID and the store of this replica.
	self      protocol.Replica
	startedAt tick
	// isFromDisk says that an earlier process created the replica, or that a later one may have run a copy of it.
	isFromDisk bool
	// initial is the last configuration that the disk knew to be committed, and
	// newest the last one that is known to be committed anywhere.
	initial, newest configuration
	// reports holds each store's latest answer to a query of this process.
	reports map[protocol.NodeID]*protocol.ReplicaReport
	// lastSender sent the last Raft message. It may be in no configuration known here.
	lastSender protocol.NodeID
	// lostLog is a longer log that the replica is known to have had, or zero.
	lostLog protocol.LogExtent
	// mayLackRecords says that the log was corrupt after the replica's last readable record. No confirmation can vouch for it.
	mayLackRecords bool
	// hasUnprovenDivergence says that release 0.6.0 had stopped the replica with [errDiverged].
	hasUnprovenDivergence bool
	// isOnOldDisk is the result of [group.detectOldDisk]. It stays set after the forced recovery of another shard.
	isOnOldDisk bool
	// reportedVersion is that of the last configuration that [Node.reportGrowth] has examined.
	reportedVersion uint64

	// fenceTerm is nonzero once the recovery has stopped waiting for all voters.
	fenceTerm uint64
	// isComplete says that votedTerm is final.
	isComplete bool
	// The replica votes only in terms above votedTerm, and for logs that are not behind minLogEnd.
	votedTerm uint64
	minLogEnd protocol.EntryID
	// minLastIndex is a commit that is known from elsewhere. It also limits the votes of a replica whose proof is from restored memory.
	minLastIndex uint64
	// hasProof says that the replica had forgotten nothing when it started.
	hasProof bool
	// isDiskConfirmed is set by [Node.ConfirmDisk], and isRecoveryRuledOut by [Node.RuleOutRecovery].
	isDiskConfirmed, isRecoveryRuledOut bool
	// isDurablyVerified says that the log on disk has everything that the replica ever
	// acknowledged. isAwaitingSync says that the log in memory has.
	isDurablyVerified, isAwaitingSync bool
}

// recoveryStep is what a recovering replica does next.
type recoveryStep uint8

const (
	stepWait recoveryStep = iota
	// stepFence moves the voters that have answered to a later term than a silent one can have. That one may
	// hold a forgotten vote or acknowledgment of this replica, and could otherwise complete a quorum with it.
	stepFence
	stepStartWithProof
	stepStartWithReports
)

func newRecoveryState() recoveryState {
	return recoveryState{reports: map[protocol.NodeID]*protocol.ReplicaReport{}}
}

// chooseStep gives all voters peerTimeout to answer, because that recovery costs no election and assumes nothing about memory.
func (r *recoveryState) chooseStep(now tick) recoveryStep {
	hasTimedOut := now-r.startedAt >= peerTimeout
	switch {
	case r.hasProof && hasTimedOut:
		return stepStartWithProof
	case r.newest.hasAllVoters(r.hasAnswered), r.fenceTerm != 0 && r.intersectsEveryQuorum():
		return stepStartWithReports
	case hasTimedOut && r.isLogConfirmed() && r.newest.hasQuorum(r.hasAnswered):
		return stepStartWithReports // They limit the replica's votes, in case the operator was wrong.
	case hasTimedOut && !r.isComplete && r.intersectsEveryQuorum():
		return stepFence
	}
	return stepWait
}

// isLogConfirmed reports whether an operator's word shows that the replica has forgotten nothing, and so replaces the answers of absent voters.
// The operator knows only that the disk is not an earlier copy.
func (r *recoveryState) isLogConfirmed() bool { return r.isDiskConfirmed && !r.mayLackRecords }

func (r *recoveryState) isRestartedSoleVoter() bool {
	return r.isFromDisk && r.newest.isSoleVoter(r.self.ID)
}

// isUnconfirmedSoleVoter reports whether the replica has no other voter to ask, and one of
// stores that has not answered may know of voters that were added later.
func (r *recoveryState) isUnconfirmedSoleVoter(stores []protocol.NodeID) bool {
	return r.isRestartedSoleVoter() && len(r.filterUnanswered(stores)) > 0
}

func (r *recoveryState) observeConfiguration(c configuration) {
	if c.Version > r.newest.Version {
		r.newest = c
	}
}

// getReport returns the report that speaks for member, or nil. A successor on the same
// store does, because it began from a snapshot that was taken after member was lost. An
// empty store does not: it knows nothing of what member had acknowledged.
func (r *recoveryState) getReport(member protocol.Replica) *protocol.ReplicaReport {
	if report := r.reports[member.Node]; report != nil && report.Replica >= member.ID {
		return report
	}
	return nil
}

func isReportedIntact(member protocol.Replica, report *protocol.ReplicaReport) bool {
	return report != nil && report.Replica == member.ID && !report.IsDamaged
}

func (r *recoveryState) hasAnswered(member protocol.Replica) bool {
	return member.Node == r.self.Node || r.getReport(member) != nil
}

func (r *recoveryState) isUnresponsive(store protocol.NodeID) bool {
	return store != r.self.Node && r.reports[store] == nil
}

func (r *recoveryState) filterUnanswered(stores []protocol.NodeID) []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(stores), func(store protocol.NodeID) bool { return !r.isUnresponsive(store) })
}

// summarizeReports returns the maxima over this replica and the voters' reports. A
// damaged replica or its successor cannot lead, so its log does not count, but no
// recovery completes while it alone has entries that it knows to be committed.
// For a sole voter, the commits of its learners count too.
func (r *recoveryState) summarizeReports(ownTerm uint64, ownLogEnd protocol.EntryID) (term uint64, logEnd protocol.EntryID, commit uint64) {
	term, logEnd = ownTerm, ownLogEnd
	for _, member := range r.newest.Replicas {
		switch report := r.getReport(member); {
		case report == nil:
		case isLearner(member) && r.isRestartedSoleVoter():
			commit = max(commit, report.Commit.Index)
		case isVoter(member):
			term, commit = max(term, report.Term), max(commit, report.Commit.Index)
			if isReportedIntact(member, report) && logEnd.IsBehind(report.LogEnd) {
				logEnd = report.LogEnd
			}
		}
	}
	return term, logEnd, commit
}

// intersectsEveryQuorum reports whether every quorum has an intact voter that has answered with fenceTerm.
//
// A silent voter may have the only intact copy of an entry, so two replicas whose
// disks may both be old do not verify each other in its absence. If every store answers,
// and some are merely empty, waiting would reveal nothing more.
func (r *recoveryState) intersectsEveryQuorum() bool {
	haveAllStoresAnswered := r.newest.hasAllVoters(func(member protocol.Replica) bool { return !r.isUnresponsive(member.Node) })
	return r.newest.intersectsEveryQuorum(func(member protocol.Replica) bool {
		report := r.getReport(member)
		return isReportedIntact(member, report) && report.Query.FenceTerm == r.fenceTerm && (haveAllStoresAnswered || !report.IsUnverified)
	})
}

func (r *recoveryState) mayVoteForLog(end protocol.EntryID) bool {
	return !end.IsBehind(r.minLogEnd) && end.Index >= r.minLastIndex
}

// explainWait says what the recovery lacks.
func (r *recoveryState) explainWait() string {
	unanswered := r.newest.listNodes(func(member protocol.Replica) bool { return isVoter(member) && !r.hasAnswered(member) })
	switch silent := r.filterUnanswered(unanswered); {
	case len(silent) > 0:
		return fmt.Sprintf("no answer from %v", silent)
	case len(unanswered) > 0:
		return fmt.Sprintf("no data on %v", unanswered)
	case r.isComplete:
		return fmt.Sprintf("no leader has index %d of term %d, which a peer reported", r.minLogEnd.Index, r.minLogEnd.Term)
	}
	return "only a damaged replica or a learner has the last committed entries"
}
