package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStopDoesNotCountOnAVoterThatIsBehind(t *testing.T) {
	cluster, _, b, c := startTriple(t)
	isStopGranted := func() bool { return c.node.RequestStop() == nil }
	b.node.SetAppendsPaused(true)
	cluster.commitValues(0, 10)
	cluster.world.RunFor(time.Second)
	require.NoError(t, b.node.CheckReady())
	require.False(t, b.node.CanKeepQuorum())
	require.False(t, cluster.world.RunUntil(5*time.Second, isStopGranted))

	b.node.SetAppendsPaused(false)
	cluster.waitUntil(5*time.Second, "the stop is granted", isStopGranted)
	require.True(t, b.node.CanKeepQuorum())
}

func TestStopDoesNotCountOnAVoterWithCorruptState(t *testing.T) {
	cluster, _, b, c := startTriple(t)
	isStopGranted := func() bool { return c.node.RequestStop() == nil }
	b.node.SetStateCorrupt(true)
	require.ErrorContains(t, b.node.CheckReady(), "corrupt database")
	require.False(t, b.node.CanKeepQuorum())
	require.False(t, cluster.world.RunUntil(5*time.Second, isStopGranted))

	b.node.SetStateCorrupt(false)
	cluster.waitUntil(5*time.Second, "the stop is granted", isStopGranted)
}
