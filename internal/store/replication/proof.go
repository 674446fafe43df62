package replication

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// proofVerdict says whether a restarted replica has every vote and acknowledgment that it ever sent.
type proofVerdict uint8

const (
	proofAbsent       proofVerdict = iota // no quorum confirms the evidence
	proofSuperseded                       // a witness knows of a forced recovery that the disk predates
	proofNeedsWitness                     // the confirming peers may have been excluded by a forced recovery
	proofComplete
)

// restartEvidence is the part of [continuity.Tracker] that a proof depends on.
type restartEvidence interface {
	HasCurrentToken(replica protocol.ReplicaID, sender protocol.NodeID, report *protocol.ReplicaReport) bool
	IsWitnessed(shard protocol.ShardID) bool
	GetAttestedGeneration(shard protocol.ShardID) uint64
}

// evaluateProof compares the reports with the store's evidence.
//
// Another copy of the disk can have sent a vote or an acknowledgment only after a recovery of its own.
// That invalidated this process's tokens on voters that intersect every quorum. A forced recovery
// invalidates nothing on the excluded voters, but all witnesses record it, so a proof also needs witnesses.
func (r *recoveryState) evaluateProof(evidence restartEvidence) proofVerdict {
	hasToken := func(member protocol.Replica, report *protocol.ReplicaReport) bool {
		return evidence.HasCurrentToken(r.self.ID, member.Node, report)
	}
	switch {
	case r.initial.isSoleVoter(r.self.ID): // it would be its own quorum
		return proofAbsent
	case evidence.GetAttestedGeneration(r.shard) > r.initial.Version>>generationShift:
		return proofSuperseded
	case !r.isConfirmedByQuorum(hasToken):
		return proofAbsent
	case !evidence.IsWitnessed(r.shard):
		return proofNeedsWitness
	}
	return proofComplete
}

// isConfirmedByQuorum reports whether this replica and the voters whose tokens it holds form a quorum.
//
// If the configuration has changed twice since the one on disk, another copy of the disk may have recovered under
// a configuration that has no half in common with either. An unverified voter may have forgotten such changes, so it does not count.
func (r *recoveryState) isConfirmedByQuorum(hasToken func(protocol.Replica, *protocol.ReplicaReport) bool) bool {
	confirms := func(member protocol.Replica) bool {
		if member.ID == r.self.ID {
			return true
		}
		report := r.getReport(member)
		return isReportedIntact(member, report) && !report.IsUnverified && hasToken(member, report)
	}
	return r.newest.Version <= r.initial.Version+1 && r.initial.hasQuorum(confirms) && r.newest.hasQuorum(confirms)
}

// explainMissingProof describes the verdict for an operator.
func (r *recoveryState) explainMissingProof(tracker *continuity.Tracker) string {
	switch r.evaluateProof(tracker) {
	case proofSuperseded:
		return "a controller knows of a later forced recovery"
	case proofNeedsWitness:
		return "too few controllers have run since before the restart to rule out a forced recovery or a restored snapshot"
	}
	return tracker.ExplainMissingProof(r.shard)
}
