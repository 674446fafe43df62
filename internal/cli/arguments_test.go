package cli_test

import (
	"strings"
	"testing"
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
