package replication

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

func (g *group) startRecovery() {
	if safeguard.IsRemoved(safeguard.ReplicaRecovery) {
		g.recovery.isComplete = true
		g.startRaft()
		return
	}
	g.phase = phaseRecovering
	g.initializeRecovery()
	g.sendQueries()
	g.advanceRecovery()
}

// skipRecovery is for a replica whose ID no process has used before, so that it can have forgotten nothing.
func (g *group) skipRecovery() {
	g.initializeRecovery()
	g.recovery.isComplete = true
}

func (g *group) initializeRecovery() {
	g.recovery.shard, g.recovery.startedAt = g.shard, g.env.now
	g.recovery.self, g.recovery.initial = protocol.Replica{ID: g.id, Node: g.env.id}, g.getCommittedConfiguration()
	g.recovery.observeConfiguration(g.recovery.initial)
}

// advanceRecovery completes the recovery if the reports suffice.
func (g *group) advanceRecovery() {
	r := &g.recovery
	if r.isComplete && g.isLogVerified() || !r.isComplete && g.phase != phaseRecovering {
		return
	}
	if g.explainExclusion() != "" {
		return
	}
	g.discardTailsOfSilentPeers()
	term, logEnd, commit := r.summarizeReports(g.term, g.log.getEnd())
	verdict := r.evaluateProof(g.env.continuity)
	r.hasProof = verdict == proofComplete || r.hasProof && verdict != proofSuperseded
	knownCommit := g.env.continuity.GetKnownCommit(g.shard)
	if logEnd.Index < commit || g.evaluateLoss() != lossNotEvident {
		return
	}
	g.detectOldDisk()
	if g.explainColdStartWait() != "" || g.explainSoleVoterWait() != "" {
		return
	}
	switch r.chooseStep(g.env.now) {
	case stepWait:
		return
	case stepFence:
		r.fenceTerm = term + 2 // a term begins only once a quorum has reached the previous one
		g.sendQueries()
		return
	case stepStartWithProof:
		r.minLogEnd = protocol.EntryID{} // the replica has forgotten nothing, so Raft's own rule for votes suffices
	case stepStartWithReports:
		// Later reports are as valid as the first ones. They lower minLogEnd if the only
		// copy of an uncommitted entry has been lost since.
		r.minLogEnd = logEnd
	}
	if r.isComplete {
		return
	}
	if !r.hasProof {
		// Another copy of the disk invalidated tokens only under the configurations that it knew. The
		// remaining ones could form a quorum of one that this replica reaches before it has caught up.
		g.env.continuity.DiscardEvidence(g.shard)
	}
	if r.isFromDisk && knownCommit == r.initial.toLogPosition(knownCommit.Index) {
		r.minLastIndex = knownCommit.Index
	}
	if r.isRecoveryRuledOut && g.mayMissForcedRecovery(g.env.continuity.SummarizeRecords(g.shard)) {
		g.ruledOutGeneration = g.env.getClockGeneration()
	}
	term = max(term, g.getRecordedTerm())
	if r.isRestartedSoleVoter() {
		term = max(term, g.chooseSoleVoterTerm())
	}
	r.isComplete, r.votedTerm = true, term
	g.raiseTerm(term)
	g.startRaftAfterSecondBatch()
}

// startRaftAfterSecondBatch logs the hard state in a later batch than the startup record, and then starts Raft.
//
// Any copy of the disk can be one batch ahead of the mark that this process started with. Raft acknowledges
// the loaded entries without a further write, so the mark must first pass the end of every such copy.
func (g *group) startRaftAfterSecondBatch() {
	switch {
	case g.phase != phaseRecovering:
	case !g.env.isLineageDurable:
		g.env.disk.wal.AfterSync(g.startRaftAfterSecondBatch)
	default:
		g.persistState(func() {
			if g.phase == phaseRecovering {
				g.startRaft()
			}
		})
	}
}

// isLogVerified reports whether the replica has everything that it may have
// acknowledged before it restarted, and so may vote for itself.
func (g *group) isLogVerified() bool { return g.recovery.mayVoteForLog(g.log.getEnd()) }
