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

// Witness is the memory of one controller process. The next process issues other tokens.
type Witness struct {
	random      *rand.Rand
	tokens      map[protocol.NodeID]issuedToken
	generations protocol.Generations
	commits     protocol.CommitPositions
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
	attestation := protocol.Attestation{LineageToken: w.tokens[store].token, Generations: slices.Clone(w.generations)}
	for _, shard := range history.RecoveringShards {
		if commit := w.commits.Get(shard); history.Commits.Get(shard).IsBehind(commit) {
			attestation.Commits.Raise(shard, commit)
		}
	}
	return attestation
}

// isAncestor reports whether the last session of ancestor is among sessions.
func isAncestor(ancestor, sessions []uint64) bool {
	return len(ancestor) > 0 && slices.Contains(sessions, ancestor[len(ancestor)-1])
}
