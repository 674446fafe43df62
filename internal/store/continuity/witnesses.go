package continuity

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// OnAttestation takes the answer of the controller at address.
func (t *Tracker) OnAttestation(address string, attestation *protocol.Attestation) {
	t.attestations[address] = *attestation
	t.generations.Merge(attestation.Generations)
	if !MustIgnoreRemoteCommits() {
		t.AddKnownCommits(attestation.Commits)
		t.replicatedCommits.Merge(attestation.ReplicatedCommits)
	}
}

// MustIgnoreRemoteCommits reports whether the commits that other nodes know of would hide the removal of a safeguard from the test that must notice it.
func MustIgnoreRemoteCommits() bool {
	return safeguard.IsRemoved(safeguard.Fsync) || safeguard.IsRemoved(safeguard.LineageCheck) ||
		safeguard.IsRemoved(LogMarkCheck) || safeguard.IsRemoved(safeguard.ReplicaRecovery)
}

// AddKnownCommits takes commits that were recorded outside the disk.
func (t *Tracker) AddKnownCommits(commits protocol.CommitPositions) { t.knownCommits.Merge(commits) }

// GetKnownCommit returns the highest commit of shard from a controller or from [Tracker.AddKnownCommits].
func (t *Tracker) GetKnownCommit(shard protocol.ShardID) protocol.LogPosition {
	return t.knownCommits.Get(shard)
}

// GetReplicatedCommit returns the highest commit of shard that, according to a controller, every member had synced.
func (t *Tracker) GetReplicatedCommit(shard protocol.ShardID) protocol.LogPosition {
	return t.replicatedCommits.Get(shard)
}

// HasUnlistedWitness reports whether a controller knows of more controllers than this store.
func (t *Tracker) HasUnlistedWitness() bool {
	return slices.ContainsFunc(t.witnesses, func(address string) bool { return t.attestations[address].IsListIncomplete })
}

// GetAttestedGeneration returns the highest generation of shard that a controller has stated.
func (t *Tracker) GetAttestedGeneration(shard protocol.ShardID) uint64 {
	return t.generations.Get(shard)
}

// ListWitnessesWithoutGeneration returns the addresses of the controllers that have not recorded exactly generation for shard.
func (t *Tracker) ListWitnessesWithoutGeneration(shard protocol.ShardID, generation uint64) []string {
	return slicesx.Filter(t.witnesses, func(address string) bool {
		attestation := t.attestations[address]
		return attestation.IsRecordFailing || attestation.Generations.Get(shard) != generation
	})
}

// ListFailingWitnesses returns the addresses of the controllers that cannot write their records.
func (t *Tracker) ListFailingWitnesses() []string {
	return slicesx.Filter(t.witnesses, func(address string) bool { return t.attestations[address].IsRecordFailing })
}

// IsWitnessed reports whether a majority of the controllers confirm that they have run, and have met no other process of this
// store, since an earlier one last recorded the replica of shard as verified. Any two proofs therefore share a controller.
func (t *Tracker) IsWitnessed(shard protocol.ShardID) bool {
	return 2*slicesx.Count(t.inherited[shard].witnessTokens, func(held witnessToken) bool {
		return held.token != 0 && held.token == t.attestations[held.address].LineageToken
	}) > len(t.witnesses)
}

// appendWitnessTokens appends each controller's latest token. That is the one in evidence if it has been silent since the restart.
func (t *Tracker) appendWitnessTokens(tokens []witnessToken, evidence *shardEvidence) []witnessToken {
	for _, address := range t.witnesses {
		tokens = append(tokens, witnessToken{address, cmp.Or(t.attestations[address].LineageToken, evidence.findWitnessToken(address))})
	}
	return tokens
}
