package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStatusPageNamesADeadHostAfterEveryControllerHasRestarted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	controllers := cluster.GetManifest().ListNodes(protocol.RoleController)
	require.NoError(t, cluster.KillNode("host-1"))
	cluster.waitForNodeState("host-1", "removed")
	for _, controller := range controllers {
		require.NoError(t, cluster.KillNode(controller.ID))
	}
	for _, controller := range controllers {
		require.NoError(t, cluster.StartNode(newContext(t), controller.ID, ""))
	}
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.IsActive && len(status.Problems) == 1 && status.hasProblem("host-1")
	})
	for _, controller := range controllers {
		waitUntil(t, func() error {
			page, err := getMonitoringPage(controller, "/")
			if err == nil && (!strings.Contains(page, "host-1") || strings.Contains(page, "No problems.")) {
				return fmt.Errorf("the page of %s does not name host-1 as a problem:\n%s", controller.ID, page)
			}
			return err
		})
	}
	require.NoError(t, cluster.StartNode(newContext(t), "host-1", ""))
	cluster.waitUntilHealthy()
}
