package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestBroadcastsAndPresenceWaitForTheRequestedIntervalButAnswersDoNot(t *testing.T) {
	const interval = 200 * time.Millisecond
	c := newCluster(t)
	owner := c.addHost(Config{})
	sender, viewer := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
	countBroadcasts := func() int { return len(viewer.listOutputs(protocol.OutputBroadcast)) }
	milliseconds := uint32(interval.Milliseconds())
	viewer.link.Send(&protocol.WriteIntervals{PresenceMilliseconds: milliseconds, BroadcastMilliseconds: milliseconds})
	require.Less(t, c.measureDuration(func() { viewer.commit("add") }), unpacedLatency)

	previousCount := countBroadcasts()
	sender.send("add")
	sender.send("cursor 1")
	c.RunFor(interval / 2)
	require.Equal(t, previousCount, countBroadcasts())
	require.Empty(t, viewer.listCursors())
	c.RunFor(interval/2 + unpacedLatency)
	require.Equal(t, previousCount+1, countBroadcasts())
	require.Equal(t, []string{"1"}, viewer.listCursors())

	viewer.link.Send(&protocol.WriteIntervals{})
	sender.send("add")
	c.RunFor(unpacedLatency)
	require.Equal(t, previousCount+2, countBroadcasts())
}
