// Package witness remembers, in a controller, the events that supersede a store's disk: a process of
// another lineage, a forced recovery, and later commits. The peers of a restarted store may have missed them too.
//
// journal/restart-evidence.md has the safety argument.
package witness

import (
	"math/rand/v2"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// Witness is the memory of one controller process. The next process issues other tokens, and restores only shards and commits.
type Witness struct {
	random      *rand.Rand
	tokens      map[protocol.NodeID]issuedToken
	generations protocol.Generations
	durable     DurableState
	// syncedCommits are the commits on the controller's disk.
	syncedCommits protocol.CommitPositions
}

// DurableState is what the controller stores for its witness.
type DurableState struct {
	// Shards is indexed by shard. An element is zero until a leader of that shard has reported.
	Shards []protocol.ShardRecord
	// Commits and ReplicatedCommits are the highest of any [protocol.DiskHistory].
	Commits, ReplicatedCommits protocol.CommitPositions
}

// Clone shares only the lists of voters, which are immutable.
func (s DurableState) Clone() DurableState {
	return DurableState{Shards: slices.Clone(s.Shards), Commits: slices.Clone(s.Commits), ReplicatedCommits: slices.Clone(s.ReplicatedCommits)}
}

type issuedToken struct {
	// sessions is from the latest process that the witness has met.
	sessions []uint64
	token    uint64
}

// New returns a witness that has seen no store.
func New(random *rand.Rand) *Witness {
	return &Witness{random: random, tokens: map[protocol.NodeID]issuedToken{}}
}

// Restore returns a witness with a copy of what an earlier process had synced of [Witness.GetDurableState].
func Restore(random *rand.Rand, state DurableState) *Witness {
	w := New(random)
	w.durable, w.syncedCommits = state.Clone(), slices.Clone(state.Commits)
	return w
}

// GetDurableState returns what the controller must store. The result is valid until the next call of [Witness.Attest].
func (w *Witness) GetDurableState() DurableState { return w.durable }

// SetSyncedCommits takes the commits that the controller has stored. The caller must not modify them afterwards.
func (w *Witness) SetSyncedCommits(commits protocol.CommitPositions) { w.syncedCommits = commits }

// Attest records the history of a process of store, and returns the answer for it.
// A delayed call for an earlier process only invalidates evidence.
func (w *Witness) Attest(store protocol.NodeID, history protocol.DiskHistory) protocol.Attestation {
	switch issued := w.tokens[store]; {
	case isAncestor(issued.sessions, history.Sessions), issued.token != 0 && safeguard.IsRemoved(safeguard.LineageCheck):
		w.tokens[store] = issuedToken{history.Sessions, issued.token}
	case !isAncestor(history.Sessions, issued.sessions): // another lineage, or memory that was restored from a snapshot
		w.tokens[store] = issuedToken{history.Sessions, w.random.Uint64() | 1}
	}
	w.generations.Merge(history.Generations)
	w.durable.Commits.Merge(history.Commits)
	w.durable.ReplicatedCommits.Merge(history.ReplicatedCommits)
	for _, record := range history.LedShards {
		w.mergeRecord(record)
	}
	attestation := protocol.Attestation{LineageToken: w.tokens[store].token, Generations: slices.Clone(w.generations)}
	for _, shard := range history.RecoveringShards {
		if commit := w.durable.Commits.Get(shard); history.Commits.Get(shard).IsBehind(commit) {
			attestation.Commits.Raise(shard, commit)
		}
		attestation.ReplicatedCommits.Raise(shard, w.durable.ReplicatedCommits.Get(shard))
		if int(shard) < len(w.durable.Shards) && !w.durable.Shards[shard].IsZero() {
			attestation.Shards = append(attestation.Shards, w.durable.Shards[shard])
		}
	}
	for _, shard := range history.GrowingShards {
		attestation.SyncedCommits.Raise(shard, w.syncedCommits.Get(shard))
	}
	return attestation
}

func (w *Witness) mergeRecord(record protocol.ShardRecord) {
	w.durable.Shards = append(w.durable.Shards, make([]protocol.ShardRecord, max(int(record.Shard)+1-len(w.durable.Shards), 0))...)
	if w.durable.Shards[record.Shard].IsBehind(&record) {
		w.durable.Shards[record.Shard] = record
	}
}

// isAncestor reports whether the last session of ancestor is among sessions.
func isAncestor(ancestor, sessions []uint64) bool {
	return len(ancestor) > 0 && slices.Contains(sessions, ancestor[len(ancestor)-1])
}
