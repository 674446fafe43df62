package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The joint configuration lists three voters, and its outgoing half has only the first.
func TestReplicaIsNotRedundantWhileItIsTheOnlyOutgoingVoter(t *testing.T) {
	cluster := startCluster(t, 3, 1, 1)
	first, second, third := cluster.stores[0], cluster.stores[1], cluster.stores[2]
	cluster.changePlacement(0, first, second, third)
	cluster.publishView()
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return first.node.groups[0].configuration.isJoint() }))
	require.False(t, first.node.AreAllReplicasRedundant())
	cluster.waitUntilSettled()
	require.True(t, first.node.AreAllReplicasRedundant())
}
