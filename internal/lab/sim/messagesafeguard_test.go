//go:build roomd_unsafe

package sim_test

import (
	"strings"
	"testing"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// TestRemovedSafeguardOfMessagesIsCaught shows that the rooms' logs alone reveal a receiver that ignores its receipts.
func TestRemovedSafeguardOfMessagesIsCaught(t *testing.T) {
	const maxSeedCount = 50
	t.Setenv("ROOMD_REMOVE_SAFEGUARD", string(safeguard.MessageDeduplication))
	for seed := range uint64(maxSeedCount) {
		if err := sim.RunMessages(t.Context(), seed+1, nil).Err; err != nil && strings.Contains(err.Error(), "messages were duplicated") {
			t.Logf("seed %d: %v", seed+1, err)
			return
		}
	}
	t.Errorf("none of %d seeds duplicates a message", maxSeedCount)
}
