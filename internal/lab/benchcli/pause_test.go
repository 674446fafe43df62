package benchcli_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The pause exceeds --max-pause, and both generators have sockets on the gateway.
func TestEveryGeneratorAllowsForAScheduledGatewayPause(t *testing.T) {
	workloadPath := writeFile(t, `
duration: 5s
classes:
  - {rooms: 8, sockets: 4, edit_rate: 80}
schedule:
  - {at: 500ms, action: pause, node: gateway-0, duration: 4s}
`)
	t.Setenv("TMPDIR", t.TempDir())
	output, err := runCommand(t, "bench", "--workload", workloadPath, "--processes=2", "--max-pause=3s")
	require.NoError(t, err, output)
}
