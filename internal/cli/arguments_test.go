package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInvalidArgumentsAreUsageErrorsWithoutACluster(t *testing.T) {
	for arguments, expected := range map[string]string{
		"rebalance-gateways --close-rate 0": "--close-rate is 0",
		"rollout start --percent NaN":       "--percent is NaN",
		"rollout start --percent 200":       "--percent is 200",
		"init --stores 0":                   "store count is 0",
		"init --shards 1000000":             "shard count is 1000000",
	} {
		requireUsageError(t, expected, append(strings.Fields(arguments), "--controllers=127.0.0.1:1", "--timeout=1ms")...)
	}
	requireUsageError(t, "jwt-public-key-file", "gateway", "--jwt-secret-file=a", "--jwt-public-key-file=b")
}

func TestSectionOfACommandAppliesToItsSubcommands(t *testing.T) {
	path := writeConfigFile(t, "rollout: {timeout: 1ms, percent: 300}")
	requireUsageError(t, "--percent is 300", "rollout", "start", "--config", path, "--controllers=127.0.0.1:1")
	resolveSettings(t, "gateway", "--config", path)
}

func TestInvalidControllerTimeoutsAndShellsAreUsageErrors(t *testing.T) {
	for _, flag := range []string{"--host-timeout", "--gateway-timeout", "--store-replace-delay"} {
		requireUsageError(t, flag+" is 100ms", "controller", flag+"=100ms", "--listen=127.0.0.1:1", "--controllers=127.0.0.1:1", "--monitoring-listen=")
	}
	requireUsageError(t, "bogus", "completion", "bogus")
	output, exitCode := runCommand(t, "completion", "bash")
	require.Zero(t, exitCode)
	require.Contains(t, output, "bash completion")
}

func TestFalseFlagsDoNotConflict(t *testing.T) {
	path := writeConfigFile(t, "restore: {overwrite: true}")
	args := []string{"restore", "file", "--abort", "--config", path, "--controllers=127.0.0.1:1", "--timeout=1ms"}
	requireUsageError(t, "none of the others", args...)
	output, exitCode := runCommand(t, append(args, "--overwrite=false")...)
	require.NotContains(t, output, "none of the others")
	require.Equal(t, 1, exitCode, output)
}
