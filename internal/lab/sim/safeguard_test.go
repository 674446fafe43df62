//go:build roomd_unsafe

package sim_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// TestRemovedSafeguardIsCaught shows that the checks can fail: without each
// safeguard, the clients' history alone must violate the promise that it protects.
// The safeguards that random schedules rarely need are in directedfault_test.go.
func TestRemovedSafeguardIsCaught(t *testing.T) {
	const maxSeedCount = 2000
	for name, promise := range map[safeguard.Name]string{
		safeguard.StoreEpochCheck:  "P1",
		safeguard.OutputGate:       "P1",
		safeguard.Deduplication:    "P2",
		safeguard.InputReplay:      "P2",
		safeguard.OutboxReplay:     "P2",
		safeguard.TransferOrder:    "P2",
		safeguard.TransferPresence: "P2",
		safeguard.ChildOwnership:   "P4",
		safeguard.HandoffDeadline:  "P5",
		safeguard.ReplicaRecovery:  "P6",
	} {
		t.Run(string(name), func(t *testing.T) {
			t.Setenv("ROOMD_REMOVE_SAFEGUARD", string(name))
			// Without its safeguard, a cluster can exchange messages for minutes, so the first violation cancels the other seeds.
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var isCaught atomic.Bool
			run := sim.Run
			if name == safeguard.TransferOrder || name == safeguard.TransferPresence {
				run = sim.RunTransfers
			}
			forEachSeed(1, maxSeedCount, func(seed uint64) {
				if isCaught.Load() || promise == "P6" && sim.GetProfileName(seed) != "disks" {
					return
				}
				if err := run(ctx, seed, nil).Err; err != nil && strings.Contains(err.Error(), promise+" ") && !isCaught.Swap(true) {
					t.Logf("seed %d violates %s", seed, promise)
					cancel()
				}
			})
			assert.True(t, isCaught.Load(), "none of %d seeds violates %s", maxSeedCount, promise)
		})
	}
}
