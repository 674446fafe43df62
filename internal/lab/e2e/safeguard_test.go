//go:build roomd_unsafe

package e2e

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// TestChaosCatchesARemovedSafeguard shows that each verdict can fail on real processes.
func TestChaosCatchesARemovedSafeguard(t *testing.T) {
	t.Parallel()
	for name, test := range map[safeguard.Name]struct {
		promise history.Promise
		flags   string
	}{
		safeguard.OutputGate:       {history.Durability, "--faults=kill-role,isolation"},
		safeguard.TransferPresence: {history.Delivery, "--profile=gateway-deploy"},
		safeguard.ChildOwnership:   {history.CoOwnership, "--profile=single"},
		safeguard.HandoffDeadline:  {history.BoundedPause, "--profile=outage --faults=kill-role"},
		safeguard.ReplicaRecovery:  {history.StaleDisks, "--faults=stale-quorum"},
	} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			environment := []string{"ROOMD_REMOVE_SAFEGUARD=" + string(name), "TMPDIR=" + t.TempDir()}
			seeds := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}
			for _, seed := range seeds {
				report, err := runChaos(t, environment, append(strings.Fields(test.flags), "--duration=20s", "--seed", strconv.Itoa(seed))...)
				if violation := report.GetVerdict(test.promise).Counterexample; violation != nil {
					t.Logf("seed %d: %s", seed, violation.Message)
					require.Error(t, err, "a violation must make the exit status non-zero")
					return
				}
			}
			t.Errorf("none of %d runs violates %v", len(seeds), test.promise)
		})
	}
}

// TestTakeoverCatchesARemovedSafeguard needs no search for a seed, because the profile enforces the order of its steps.
// The first run with a complete takeover decides. Only a machine that is starved of CPU time needs a second run.
func TestTakeoverCatchesARemovedSafeguard(t *testing.T) {
	t.Parallel()
	runTakeovers := func(t *testing.T, removed safeguard.Name) (result chaosResult, err error) {
		const maxRunCount = 5
		environment := []string{"ROOMD_REMOVE_SAFEGUARD=" + string(removed), "TMPDIR=" + t.TempDir()}
		for range maxRunCount {
			result, err = runChaos(t, environment, "--profile=takeover", "--duration=12s", "--seed=1")
			if slices.ContainsFunc(result.Rounds, func(round chaosRound) bool { return !round.Faults[0].IsIncomplete }) {
				return result, err
			}
			if removed == "" {
				require.NoError(t, err)
			}
		}
		require.FailNow(t, "no takeover was complete", "in %d runs; the last error was %v", maxRunCount, err)
		return result, err
	}
	t.Run("none", func(t *testing.T) {
		_, err := runTakeovers(t, "")
		require.NoError(t, err)
	})
	for name, promise := range map[safeguard.Name]history.Promise{
		safeguard.Deduplication:  history.Delivery,
		safeguard.GatewayFencing: history.OutputFencing,
	} {
		t.Run(string(name), func(t *testing.T) {
			report, err := runTakeovers(t, name)
			require.NotNil(t, report.GetVerdict(promise).Counterexample, "the run does not violate %v", promise)
			require.Error(t, err, "a violation must make the exit status non-zero")
		})
	}
}
