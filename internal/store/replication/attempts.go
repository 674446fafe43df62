package replication

import "slices"

// attemptSet identifies attempted forced recoveries of one shard by their generations, in order of insertion.
//
// The generations of attempts are compared only for equality. They come from wall clocks, and a controller that restarts
// forgets them, so a pending attempt can have a lower generation than one that failed before it began.
type attemptSet []uint64

// addGenerations ignores zero, which denotes no attempt.
func (s *attemptSet) addGenerations(generations ...uint64) {
	for _, generation := range generations {
		if generation != 0 && !slices.Contains(*s, generation) {
			*s = append(*s, generation)
		}
	}
}

// listMissingAttempts returns the elements of attested that exceed currentGeneration and are not in s.
func (s *attemptSet) listMissingAttempts(attested []uint64, currentGeneration uint64) (missing []uint64) {
	for _, generation := range attested {
		if generation > currentGeneration && !slices.Contains(*s, generation) {
			missing = append(missing, generation)
		}
	}
	return missing
}

// listUncheckedAttempts returns the attested attempts that could exclude the replica and are not in checkedAttempts.
func (g *group) listUncheckedAttempts() []uint64 {
	return g.checkedAttempts.listMissingAttempts(g.env.continuity.ListAttestedGenerations(g.shard), g.getOwnGeneration())
}

// hasUnresolvedAttempt reports whether a witness has attested an attempt above currentGeneration that is not known to have failed.
func (r *recoveryState) hasUnresolvedAttempt(evidence restartEvidence, currentGeneration uint64) bool {
	failed := r.listFailedAttempts()
	return len(failed.listMissingAttempts(evidence.ListAttestedGenerations(r.shard), currentGeneration)) > 0
}

// listFailedAttempts returns the attempts that this replica or a member knows to have failed.
// A witness remembers an attempt for as long as it runs, and a restarted replica has forgotten its outcome.
func (r *recoveryState) listFailedAttempts() attemptSet {
	failed := slices.Clone(r.failedAttempts)
	for _, member := range r.newest.Replicas {
		if report := r.getReport(member); isReportedIntact(member, report) {
			failed.addGenerations(report.FailedGeneration)
		}
	}
	return failed
}

// chooseFailedGeneration returns the failed attempt that the replica passes on, or zero.
// It prefers the one that was attested last, because the witnesses will state that one to a restarted peer.
func (g *group) chooseFailedGeneration() uint64 {
	failed := g.recovery.failedAttempts
	if len(failed) == 0 {
		return 0
	}
	for _, generation := range slices.Backward(g.env.continuity.ListAttestedGenerations(g.shard)) {
		if slices.Contains(failed, generation) {
			return generation
		}
	}
	return failed[len(failed)-1]
}
