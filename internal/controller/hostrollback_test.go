package controller

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStatusReportsThatOnlyHostsOfVersionOneRemain(t *testing.T) {
	c := startCluster(t, 1, 2)
	cluster := c.findActive().cluster
	cluster.findMember("host-0").protocolVersion = 1
	require.Empty(t, cluster.listHostRollbackProblems(), "an upgraded host is active")
	cluster.findMember("host-1").protocolVersion = 1
	require.Len(t, cluster.listHostRollbackProblems(), 1)
	cluster.hasSeenUpgradedHost = false
	require.Empty(t, cluster.listHostRollbackProblems(), "the upgrade has not reached the hosts")
}
