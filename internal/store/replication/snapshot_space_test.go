package replication

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreRemembersThatAReplicaDidNotFit(t *testing.T) {
	cluster := startCluster(t, 4, 1, 3)
	s := cluster.stores
	cluster.commitValues(0, 100)
	s[3].checkChunk = func() error { return syscall.ENOSPC }
	cluster.setPlacement(0, s[0], s[1], s[3])
	cluster.waitUntil(5*time.Second, "the snapshot fails", s[3].node.LacksReplicaSpace)
	cluster.setPlacement(0, s[0], s[1], s[2])
	cluster.waitUntilSettled()

	s[3].node.SetSpaceMargins(SpaceMargins{BytesUntilLow: 1 << 30})
	require.False(t, s[3].node.LacksReplicaSpace(), "the disk has grown")
	s[3].node.SetSpaceMargins(SpaceMargins{})
	require.True(t, s[3].node.LacksReplicaSpace())
	cluster.world.RunFor(replicaShortageTimeout.toDuration())
	require.False(t, s[3].node.LacksReplicaSpace())
}
