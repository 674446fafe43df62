package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// In a cold start, a whole quorum of voters has restarted without proof. Their reports cannot verify each other,
// because all their disks may be old, so the shard resumes only after a majority of the controllers has answered.
// dataloss.go then compares the best log with the commits in those answers.
//
// The controllers' disks can be old too, if they were restored with the same machines. A voter that missed nothing would
// expose that. So if the records say that a voter was already missing, or there are none, only an operator can decide.
//
// Suppose that C is down, and the machines of A and B are imaged, acknowledge writes, and return to their images.
// When C returns, no disk knows of those writes, but the restored controllers know that C was missing.

const confirmationRemedy = `if no running store's disk was restored from an earlier copy, run "roomd confirm-disks"`

// coldStartVerdict says what a restarted replica needs from the controllers or from an operator.
type coldStartVerdict uint8

const (
	coldStartAllowed         coldStartVerdict = iota
	coldStartNeedsMajority                    // too few controllers have answered
	coldStartLacksRecords                     // too few of them have a record of the shard
	coldStartHadMissingVoter                  // only disks without evidence can have the last writes
	coldStartHadDivergence                    // release 0.6.0 has found two histories, perhaps falsely
)

// coldStartEvidence is what a replica knows apart from its peers' reports.
type coldStartEvidence struct {
	records continuity.RecordSummary
	// areRecordsKept is false below [protocol.Format6], where controllers may have no disk.
	areRecordsKept   bool
	hasContinuousLog bool
}

// ConfirmDisk takes an operator's word that this process has not started from an earlier copy of its disk. Its replicas
// then need answers from only a quorum. It overrules neither a corrupt log, nor evidence that a disk is old, nor a forced recovery.
func (n *Node) ConfirmDisk() {
	for _, g := range n.sortedGroups {
		g.recovery.isDiskConfirmed = g.recovery.isFromDisk
	}
}

// RuleOutRecovery takes an operator's word that no absent store was the source of a forced recovery.
// A confirmed replica then needs no record from every controller. It does not overrule a recovery that is known.
// If the word proves wrong, the replica keeps its data; see [group.isExcludedByRuledOutRecovery].
func (n *Node) RuleOutRecovery() {
	for _, g := range n.sortedGroups {
		g.recovery.isRecoveryRuledOut = true
	}
}

// mayMissForcedRecovery reports whether a confirmation would replace the answer of a store that may have been recovered.
// With --stopped-controllers, a single controller can have the only record of that, so a majority does not suffice.
func (g *group) mayMissForcedRecovery(records continuity.RecordSummary) bool {
	r := &g.recovery
	hasAbsentStore := !r.newest.hasAllVoters(r.hasAnswered) || r.isUnconfirmedSoleVoter(g.listKnownStores())
	return r.isDiskConfirmed && !r.hasProof && hasAbsentStore && records.HolderCount < records.WitnessCount
}

// isColdStart reports whether some quorum has no voter that is verified.
func (r *recoveryState) isColdStart() bool {
	return r.isFromDisk && !r.newest.intersectsEveryQuorum(r.isVerifiedPeer)
}

func (r *recoveryState) isVerifiedPeer(member protocol.Replica) bool {
	report := r.getReport(member)
	return isReportedIntact(member, report) && !report.IsUnverified
}

func (r *recoveryState) evaluateColdStart(evidence coldStartEvidence) coldStartVerdict {
	hasEvidence := func(member protocol.Replica) bool {
		if member.ID == r.self.ID {
			return evidence.hasContinuousLog
		}
		report := r.getReport(member)
		return r.isVerifiedPeer(member) || isReportedIntact(member, report) && report.HasDiskEvidence
	}
	records, latest := evidence.records, &evidence.records.Latest
	hasLastWrites := func(member protocol.Replica) bool {
		return slices.Contains(latest.Voters, member.Node) && !slices.Contains(latest.MissingVoters, member.Node) && hasEvidence(member)
	}
	hasEnoughRecords := records.HolderCount >= records.GetMajority() || records.HolderCount > 0 && records.AnswerCount == records.WitnessCount
	// An empty controller cannot tell that init has replaced the cluster, so it must not complete a majority while another is silent.
	mayBeReplaced := evidence.areRecordsKept && !hasEnoughRecords && records.AnswerCount < records.WitnessCount
	isOfThisGeneration := latest.Generation == r.newest.toLogPosition(0).Generation
	switch {
	case r.hasProof || !r.isColdStart():
		return coldStartAllowed
	case records.AnswerCount < records.GetMajority(): // Despite a confirmation, since only their answers void the proofs of other copies.
		return coldStartNeedsMajority
	case r.hasUnprovenDivergence && !r.isDiskConfirmed:
		return coldStartHadDivergence
	case r.isDiskConfirmed || r.newest.intersectsEveryQuorum(hasEvidence) && !mayBeReplaced:
		return coldStartAllowed
	case evidence.areRecordsKept && !hasEnoughRecords:
		return coldStartLacksRecords
	case isOfThisGeneration && len(latest.MissingVoters) > 0 && !slices.ContainsFunc(r.newest.Replicas, hasLastWrites):
		return coldStartHadMissingVoter
	}
	return coldStartAllowed
}

// explainColdStartWait returns "" unless the recovery waits for controllers or for an operator.
func (g *group) explainColdStartWait() string {
	r, tracker := &g.recovery, g.env.continuity
	if r.isComplete || !r.isColdStart() {
		return ""
	}
	records := tracker.SummarizeRecords(g.shard)
	verdict := r.evaluateColdStart(coldStartEvidence{
		records:          records,
		areRecordsKept:   g.env.view.Format >= protocol.Format6,
		hasContinuousLog: tracker.HasContinuousLog(g.shard, g.id),
	})
	switch {
	case verdict == coldStartNeedsMajority:
		return fmt.Sprintf("a quorum has restarted without proof, and %d of the %d controllers have answered; it needs %d",
			records.AnswerCount, records.WitnessCount, records.GetMajority())
	case records.AnswerCount < records.WitnessCount && g.env.now-r.startedAt < peerTimeout: // A further one may know more.
		return "not all controllers have answered yet"
	case verdict == coldStartLacksRecords:
		return fmt.Sprintf("only %d of the %d controllers have answered with a record of the shard; start the others with their disks, or %s",
			records.HolderCount, records.WitnessCount, confirmationRemedy)
	case verdict == coldStartHadMissingVoter:
		return fmt.Sprintf("%v had been missing before the other voters restarted, so only their disks have the last writes; %s",
			records.Latest.MissingVoters, confirmationRemedy)
	case verdict == coldStartHadDivergence:
		return "release 0.6.0 stopped the replica with two histories, which it also reported after a mere pause of a leader; " +
			`if no store has served from an earlier copy of its disk, run "roomd confirm-disks", and otherwise choose a history with force-recover --from`
	case g.mayMissForcedRecovery(records) && !r.isRecoveryRuledOut:
		return fmt.Sprintf("only %d of the %d controllers have answered with a record of the shard, and another may know of a forced recovery; "+
			`start the others with their disks, or if force-recover has not run on an absent store, run "roomd confirm-disks --no-forced-recovery"`,
			records.HolderCount, records.WitnessCount)
	}
	return ""
}

// getRecordedTerm returns the term of the controllers' latest record. They would ignore the leader of an earlier one.
func (g *group) getRecordedTerm() uint64 {
	if latest := g.env.continuity.SummarizeRecords(g.shard).Latest; latest.Generation == g.getOwnGeneration() {
		return latest.Term
	}
	return 0
}
