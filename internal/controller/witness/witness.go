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
	// shards is indexed by shard.
	shards []protocol.ShardRecord
	// syncedCommits are the commits on the controller's disk.
	commits, syncedCommits protocol.CommitPositions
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
func Restore(random *rand.Rand, shards []protocol.ShardRecord, commits protocol.CommitPositions) *Witness {
	w := New(random)
	w.shards, w.commits, w.syncedCommits = slices.Clone(shards), slices.Clone(commits), slices.Clone(commits)
	return w
}

// GetDurableState returns what the controller must store. The results are valid until the next call of [Witness.Attest].
func (w *Witness) GetDurableState() ([]protocol.ShardRecord, protocol.CommitPositions) {
	return w.shards, w.commits
}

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
	w.commits.Merge(history.Commits)
	for _, record := range history.LedShards {
		w.mergeRecord(record)
	}
	attestation := protocol.Attestation{LineageToken: w.tokens[store].token, Generations: slices.Clone(w.generations)}
	for _, shard := range history.RecoveringShards {
		if commit := w.commits.Get(shard); history.Commits.Get(shard).IsBehind(commit) {
			attestation.Commits.Raise(shard, commit)
		}
		if int(shard) < len(w.shards) && !w.shards[shard].IsZero() {
			attestation.Shards = append(attestation.Shards, w.shards[shard])
		}
	}
	for _, shard := range history.GrowingShards {
		attestation.SyncedCommits.Raise(shard, w.syncedCommits.Get(shard))
	}
	return attestation
}

func (w *Witness) mergeRecord(record protocol.ShardRecord) {
	w.shards = append(w.shards, make([]protocol.ShardRecord, max(int(record.Shard)+1-len(w.shards), 0))...)
	if w.shards[record.Shard].IsBehind(&record) {
		w.shards[record.Shard] = record
	}
}

// isAncestor reports whether the last session of ancestor is among sessions.
func isAncestor(ancestor, sessions []uint64) bool {
	return len(ancestor) > 0 && slices.Contains(sessions, ancestor[len(ancestor)-1])
}
