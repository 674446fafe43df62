package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestFirewallThatRejectsTheHostsEvictsNone(t *testing.T) {
	for _, name := range []string{"controller-0", "gateway-0", "store-0", "store-1"} {
		t.Run(name, func(t *testing.T) {
			s := startRecoveryScenario(t)
			client := s.writeKey("before")
			getViewVersion := func() protocol.ViewVersion {
				status, err := callOperator(s, admin.GetStatus, struct{}{})
				require.NoError(t, err)
				return status.View
			}
			version := getViewVersion()
			for _, host := range s.listNodes(protocol.RoleHost) {
				s.world.Network.RejectConnections(name, host)
			}
			s.world.RunFor(3 * time.Second)
			s.putKey(t, client.recordingClient, "after")
			require.Equal(t, version, getViewVersion())
		})
	}
}
