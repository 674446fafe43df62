package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The probe checks only the Close frames that are echoed, so a gateway that echoed none would pass all its other runs.
func TestProbeVerifiesEchoedCloseFrames(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	client := probe.Start(c.world.NewProcess("probe"), c.cluster.listAddresses(protocol.RoleGateway))
	c.world.RunFor(10 * time.Second)
	client.Finish()
	require.True(t, c.world.RunUntil(recoveryTimeout, client.IsDone))
	require.NoError(t, client.Verify())
	require.Positive(t, client.GetConfirmedCloseCount())
}
