package monitor

import (
	"io"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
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
