package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
)

// newTemporaryDirectory returns a directory for TMPDIR that must be empty at the end of the test.
func newTemporaryDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	})
	return directory
}

type (
	chaosResult struct {
		*history.Report `json:"report"`
		Rounds          []chaosRound `json:"rounds"`
	}
	chaosRound struct {
		Faults []struct {
			IsIncomplete bool `json:"incomplete"`
		} `json:"faults"`
	}
)

// runChaos sets no timeout, because the command bounds each of its own waits.
func runChaos(t *testing.T, environment []string, flags ...string) (chaosResult, error) {
	t.Helper()
	var stderr bytes.Buffer
	command := exec.CommandContext(t.Context(), binaryPath, append([]string{"chaos", "--json"}, flags...)...)
	command.Env, command.Stderr = append(os.Environ(), environment...), &stderr
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w\n%s\n%s", err, &stderr, output)
	}
	var result chaosResult
	require.NoError(t, json.Unmarshal(output, &result), err)
	return result, err
}

func TestChaosExercisesEveryPromise(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	report, err := runChaos(t, []string{"TMPDIR=" + newTemporaryDirectory(t)}, "--seed=1", "--duration=15s", "--history", historyPath)
	require.NoError(t, err)
	for index, verdict := range report.Verdicts {
		require.Positive(t, verdict.EvidenceCount, "P%d", index+1)
	}
	require.NotContains(t, runCommand(t, "check", "--max-pause=10.5s", "--max-handoff-pause=2.5s", historyPath).requireSuccess(), "not exercised")
}

func TestChaosRestartsGatewaysWithoutClosingASession(t *testing.T) {
	t.Parallel()
	report, err := runChaos(t, []string{"TMPDIR=" + newTemporaryDirectory(t)}, "--profile=gateway-deploy", "--seed=1", "--duration=5s")
	require.NoError(t, err)
	require.Positive(t, report.TransferCount)
}

func TestRoomsServeWhileTwoZonesAreCutFromEachOther(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	_, err := runChaos(t, []string{"TMPDIR=" + newTemporaryDirectory(t)}, "--seed=1", "--duration=10s", "--profile=lasting", "--faults=zone-cut")
	require.NoError(t, err)
}

func TestInterruptedChaosLeavesNoProcessOrFile(t *testing.T) {
	t.Parallel()
	directory := newTemporaryDirectory(t)
	chaos := startProcess(t, filepath.Join(t.TempDir(), "chaos.log"), "env", "TMPDIR="+directory, binaryPath, "chaos", "--seed=1", "--faults=pause")
	chaos.waitForOutput("1 rounds")
	manifest, err := devcluster.ReadManifest(waitForFiles(t, filepath.Join(directory, "roomd-chaos-*"))[0])
	require.NoError(t, err)
	require.Equal(t, 1, chaos.endWithSignal(syscall.SIGINT))
	waitUntilPortsFree(t, manifest.Nodes...)
}

func TestChaosRefusesInvalidFlags(t *testing.T) {
	t.Setenv("TMPDIR", newTemporaryDirectory(t))
	runCommand(t, "chaos", "--duration=1s").requireFailure("--duration is 1s, expected 5s to")
	runCommand(t, "chaos", "--profile=other").requireFailure(`--profile is "other"`)
	runCommand(t, "chaos", "--profile=single", "--faults=old-disk").requireFailure(`--faults has "old-disk"`)
	runCommand(t, "chaos", "--history=absent/history.jsonl").requireFailure("--history: open absent/history.jsonl")
}
