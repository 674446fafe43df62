package monitor

import (
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

func TestOnlyAnExitOfTheHostsOwnCodeIsACrash(t *testing.T) {
	for script, expectedCause := range map[string]string{"exit 3": "exit status 3", "kill -9 $$": "", "exit 143": "", "exit 130": ""} {
		command := exec.Command("sh", "-c", script)
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		_, err = io.ReadAll(output)
		require.NoError(t, err)
		// The process has not been reaped, so no pidfd is needed.
		status, isKnown := exitReader{pid: command.Process.Pid, pidfd: -1}.readStatus()
		require.True(t, isKnown, script)
		require.Equal(t, expectedCause, describeExit(status, isKnown), script)
		require.Error(t, command.Wait())
	}
}

// Before Linux 6.15 a pidfd has no exit status, like the invalid one here. See journal/bugs/exit-on-another-goroutine-is-not-attributed.md.
func TestExitOfAReapedHostIsACrashWithoutAPidfdStatus(t *testing.T) {
	const failure = "the exit looks like a kill"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	command := exec.Command("sh", "-c", "exit 3")
	require.EqualError(t, command.Run(), "exit status 3")
	require.Equal(t, "exit status 3", describeExit(exitReader{pid: command.Process.Pid, pidfd: -1}.readStatus()), failure)
}
