// Package continuity lets a restarted store prove that its disk lacks no vote or
// acknowledgment, without an answer from every peer.
//
// The evidence is never on the disk, because it would be restored with it. It is in memory
// that outlives the process, and a proof needs all three of its parts:
//
//   - The end of the log, written after each sync. It shows that the disk is complete as of the
//     last process on this machine.
//   - A token from each peer's process, because a copy of the disk may have run elsewhere since.
//     A peer replaces the token when it meets a process that did not use this memory, and forgets it when it restarts.
//   - A token from each controller's process, because the peers may have missed a forced
//     recovery, or a process between a snapshot of this memory and its restoration. A majority that has run ever since would know of that.
//
// It also holds the evidence that a disk is old: the end of each replica's synced log, and the commits that are known elsewhere.
//
// journal/restart-model.md has the safety argument.
package continuity

import (
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// LogMarkCheck protects P6: the disk must reach the end of the log that the memory recorded.
const LogMarkCheck safeguard.Name = "log-mark"

// maxSessionCount bounds record.sessions. A controller that has missed that many restarts replaces its token.
const maxSessionCount = 16

// Tracker holds a store's evidence, and what the store attests for its peers.
type Tracker struct {
	random *rand.Rand
	record *record
	// inherited is the evidence that the process started with. Tokens that it records later prove nothing to it.
	inherited map[protocol.ShardID]shardEvidence
	// startError says why the process began a new lineage, or is nil.
	startError error
	peers      map[protocol.NodeID]*peer
	// witnesses are the addresses of all controllers, and attestations their latest answers to this process.
	witnesses    []string
	attestations map[string]protocol.Attestation
	// generations are the highest of all attestations, also of a controller that has restarted since.
	generations protocol.Generations
	// knownCommits and replicatedCommits are the highest that a source other than the disk has stated.
	knownCommits, replicatedCommits protocol.CommitPositions
	pendingLogEnds                  deque.Deque[pendingLogEnd]
}

// peer is what only this process knows of another store.
type peer struct {
	// issuedToken is valid until this process meets the peer with another lineage than lineage.
	lineage, issuedToken uint64
	receivedToken        heldToken
}

// Open continues the lineage in memory if the log, which ends at diskMark, reaches its last
// batch. Otherwise it begins a new one. memory may be nil. diskMark is zero if the log may lack records.
func Open(memory Memory, diskMark protocol.LogMark, session uint64, witnesses []string, random *rand.Rand, logger *slog.Logger) *Tracker {
	t := &Tracker{
		random: random, inherited: map[protocol.ShardID]shardEvidence{}, peers: map[protocol.NodeID]*peer{},
		witnesses: witnesses, attestations: map[string]protocol.Attestation{},
	}
	t.record, t.startError = loadRecord(memory, logger)
	var logEnds logEndTable
	if t.startError == nil && !safeguard.IsRemoved(LogMarkCheck) {
		logEnds = t.record.logEnds
		if !diskMark.Includes(t.record.mark) {
			t.startError = errOtherDisk
		}
	}
	if t.startError != nil {
		t.record = &record{memory: memory, logger: logger, mark: protocol.LogMark{Lineage: t.drawToken()}}
	} else {
		// A killed process can leave one batch that it has not recorded. If those accumulated,
		// the disk could reach the mark of an earlier copy that has since written other batches.
		t.record.mark.Sequence = diskMark.Sequence
	}
	t.record.logEnds = logEnds
	sessions := t.record.sessions
	t.record.sessions = append(sessions[max(len(sessions)+1-maxSessionCount, 0):], session)
	t.record.saveToMemory()
	for _, evidence := range t.record.evidence {
		evidence.tokens = slices.Clone(evidence.tokens)
		t.inherited[evidence.shard] = evidence
	}
	return t
}

// SetMemory writes the record of a tracker that was opened without a memory. It keeps the log ends in memory, as [Open] does.
func (t *Tracker) SetMemory(memory Memory) {
	if previous, err := loadRecord(memory, t.record.logger); err == nil {
		t.record.logEnds.mergeSlots(previous.logEnds)
	}
	t.record.memory = memory
	t.record.saveToMemory()
}

// GetLineage returns the lineage of this process, which its log must state before any other record.
func (t *Tracker) GetLineage() uint64 { return t.record.mark.Lineage }

// GetHistory returns the history of this process, without generations.
func (t *Tracker) GetHistory() protocol.DiskHistory {
	return protocol.DiskHistory{Sessions: t.record.sessions, WitnessCount: uint32(len(t.witnesses))}
}

// RecordSync must be called when batch number sequence is durable, before any message depends on it.
func (t *Tracker) RecordSync(sequence uint64) {
	t.record.saveSequence(sequence)
	t.saveLogEnds(sequence)
}

// Replica is a replica whose durable log has everything that it ever acknowledged.
type Replica struct {
	Shard   protocol.ShardID
	ID      protocol.ReplicaID
	Members []protocol.Replica
}

// RecordVerified saves the members' latest tokens as the evidence for each of replicas.
func (t *Tracker) RecordVerified(replicas []Replica) {
	var hasChanged bool
	var tokens []heldToken
	var witnessTokens []witnessToken
	for _, replica := range replicas {
		tokens = tokens[:0]
		evidence := t.record.ensureEvidence(replica.Shard)
		for _, member := range replica.Members {
			held := t.getPeer(member.Node).receivedToken
			if held.token == 0 {
				held = evidence.findToken(replica.ID, member.Node) // the peer has been silent since the restart
			}
			tokens = append(tokens, held)
		}
		witnessTokens = t.appendWitnessTokens(witnessTokens[:0], evidence)
		if evidence.replica != replica.ID || !slices.Equal(evidence.tokens, tokens) || !slices.Equal(evidence.witnessTokens, witnessTokens) {
			evidence.replica, evidence.tokens, evidence.witnessTokens = replica.ID, slices.Clone(tokens), slices.Clone(witnessTokens)
			hasChanged = true
		}
	}
	if hasChanged {
		t.record.saveToMemory()
	}
}

// DiscardEvidence is for a replica that is damaged, removed or possibly old.
func (t *Tracker) DiscardEvidence(shard protocol.ShardID) {
	delete(t.inherited, shard)
	*t.record.ensureEvidence(shard) = shardEvidence{shard: shard}
	t.record.saveToMemory()
}

// HasCurrentToken reports whether the process that sent report has run, and has met no other
// lineage of this store, since replica was last recorded as verified.
func (t *Tracker) HasCurrentToken(replica protocol.ReplicaID, sender protocol.NodeID, report *protocol.ReplicaReport) bool {
	evidence := t.inherited[report.Query.Shard]
	return report.LineageToken != 0 && evidence.findToken(replica, sender) == heldToken{sender, report.Session, report.LineageToken}
}

// ExplainMissingProof says, for an operator, why the replica of shard has no proof.
func (t *Tracker) ExplainMissingProof(shard protocol.ShardID) string {
	switch {
	case t.startError != nil:
		return t.startError.Error()
	case len(t.record.ensureEvidence(shard).tokens) == 0:
		return "it was not verified before the restart either"
	}
	return "too few peers have kept running and can confirm that it has not run elsewhere"
}

func (t *Tracker) getPeer(id protocol.NodeID) *peer {
	if t.peers[id] == nil {
		t.peers[id] = &peer{}
	}
	return t.peers[id]
}

func (t *Tracker) drawToken() uint64 { return t.random.Uint64() | 1 }
