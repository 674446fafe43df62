package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/devcluster"
	"github.com/mabrook-studio/roomd/internal/history"
)

// setTemporaryDirectory sets TMPDIR to a directory that must be empty at the end of the test.
func setTemporaryDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	t.Cleanup(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
	return directory
}

func TestChaosExercisesEveryPromise(t *testing.T) {
	setTemporaryDirectory(t)
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	output := runCommand(t, "chaos", "--seed=1", "--duration=15s", "--json", "--history", historyPath).requireSuccess()
	var result struct{ Report history.Report }
	require.NoError(t, json.Unmarshal([]byte(output), &result))
	for index, verdict := range result.Report.Verdicts {
		require.Positive(t, verdict.EvidenceCount, "P%d", index+1)
	}
	require.NotContains(t, runCommand(t, "check", historyPath).requireSuccess(), "not exercised")
}

func TestInterruptedChaosLeavesNoProcessOrFile(t *testing.T) {
	directory := setTemporaryDirectory(t)
	chaos := startProcess(t, filepath.Join(t.TempDir(), "chaos.log"), binaryPath, "chaos", "--seed=1", "--faults=pause")
	chaos.waitForOutput("1 rounds")
	manifest, err := devcluster.ReadManifest(waitForFiles(t, filepath.Join(directory, "roomd-chaos-*"))[0])
	require.NoError(t, err)
	require.Equal(t, 1, chaos.endWithSignal(syscall.SIGINT))
	waitUntilPortsFree(t, manifest.Nodes...)
}

func TestChaosRefusesInvalidFlags(t *testing.T) {
	setTemporaryDirectory(t)
	runCommand(t, "chaos", "--duration=1s").requireFailure("--duration is 1s, expected 5s to")
	runCommand(t, "chaos", "--profile=other").requireFailure(`--profile is "other"`)
	runCommand(t, "chaos", "--profile=single", "--faults=old-disk").requireFailure(`--faults has "old-disk"`)
	runCommand(t, "chaos", "--history=absent/history.jsonl").requireFailure("--history: open absent/history.jsonl")
}
