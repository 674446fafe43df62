package benchcli

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

func TestRunFailsIfAnEventStartsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &schedule{
			target: &target{faultFilePath: filepath.Join(t.TempDir(), "faults.json")},
			config: &loadgen.Config{Workload: &workload.Workload{Duration: time.Minute}},
			events: []workload.Event{{At: 2 * time.Second, Action: workload.ActionSlowDisk}},
		}
		runAfter := func(delay time.Duration) error {
			result := runResult{Load: &loadgen.Result{}, Events: s.runEvents(t.Context(), time.Now().Add(-delay))}
			return result.getFailure()
		}
		require.NoError(t, runAfter(0))
		require.NoError(t, runAfter(3*time.Second))
		require.ErrorContains(t, runAfter(10*time.Second), `event "slow-disk" failed: it started 8s after its scheduled time`)
	})
}
