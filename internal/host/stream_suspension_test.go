package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// laggingFixture has a reader whose frames produce twice the outbox's limit, and whose gateway reads nothing.
type laggingFixture struct {
	*testCluster
	owner, target  *testHost
	reader, writer *testStream
}

const laggingFrameCount = 16

func newLaggingFixture(t *testing.T) *laggingFixture {
	f := &laggingFixture{testCluster: newCluster(t)}
	f.owner, f.target = f.addHost(Config{}), f.addHost(Config{})
	f.reader, f.writer = f.addGateway().join(testRoom, f.owner), f.addGateway().join(testRoom, f.owner)
	f.reader.link.SetReadPaused(true)
	f.reader.send(slices.Repeat([]string{"add 1048576"}, laggingFrameCount)...)
	f.RunFor(300 * time.Millisecond)
	return f
}

func TestLargeRepliesOnASlowLinkAllArrive(t *testing.T) {
	for replyBytes, queryCount := range map[int]int{3 << 20: 10, 120 << 10: 250} {
		c := newCluster(t)
		h := c.addHost(Config{})
		s := c.addGateway().join(testRoom, h)
		c.Network.SetRouteBandwidth(h.process.Machine(), "gateway-1", simenv.Bandwidth{BytesPerSecond: 25e6})
		s.send(slices.Repeat([]string{"get " + strings.Repeat("x", replyBytes)}, queryCount)...)
		c.waitUntil("the stream is answered", func() bool { return len(s.detaches) > 0 || s.watermark == uint64(len(s.events)) })
		require.Empty(t, s.detaches)
		require.Len(t, s.listOutputs(protocol.OutputSend), queryCount)
	}
}

func TestGatewayThatIsBehindDelaysOnlyItsOwnEvents(t *testing.T) {
	f := newLaggingFixture(t)
	const editCount = 50
	for range editCount {
		require.Less(t, f.measureDuration(func() { f.writer.commit("add", "add") }), flow.TargetDelay/4)
		f.RunFor(10 * time.Millisecond)
	}
	require.Less(t, f.owner.outboxBytes, maxOutboxBytes)
	f.reader.link.SetReadPaused(false)
	f.reader.requireCounts(laggingFrameCount + 2*editCount)
	require.Empty(t, f.reader.detaches)
	require.Zero(t, f.writer.eventIntervalMilliseconds)
}

func TestGatewayThatIsBehindGetsTheOutputOfOtherGatewaysFromTheStore(t *testing.T) {
	f := newLaggingFixture(t)
	f.writer.commit(slices.Repeat([]string{"add 1048576"}, 4)...)
	f.writer.commit(slices.Repeat([]string{"add 1048576"}, 8)...)
	require.Less(t, f.owner.outboxBytes, 2*maxOutboxBytes)
	f.reader.link.SetReadPaused(false)
	f.reader.requireCounts(laggingFrameCount + 12)
	require.Empty(t, f.reader.detaches)
}

func TestGatewayThatIsBehindStillLosesTheOutputOfOtherGateways(t *testing.T) {
	f := newLaggingFixture(t)
	f.writer.commit(slices.Repeat([]string{"add 1048576"}, 2*laggingFrameCount)...)
	f.writer.requireCounts(3 * laggingFrameCount)
	require.Less(t, f.owner.outboxBytes, 2*maxOutboxBytes)
	for _, g := range f.owner.gatewayLinks.Items {
		require.Less(t, g.Backlog(), 3<<20)
	}
	f.reader.link.SetReadPaused(false)
	f.reader.waitForDetach(protocol.DetachOutputLost)
}

func TestEventsThatWaitForOutputRunAfterTheirLinkCloses(t *testing.T) {
	f := newLaggingFixture(t)
	f.reader.link.Close()
	f.writer.requireCounts(laggingFrameCount)
}

func TestEventsThatWaitForOutputRunOnceAfterAMove(t *testing.T) {
	f := newLaggingFixture(t)
	require.Less(t, f.measureDuration(func() { require.NoError(t, f.startMove(f.owner, f.target).wait()) }), 2*maxBacklogDelay)
	f.reader.link.SetReadPaused(false)
	f.reader.requireCounts(laggingFrameCount)
	f.writer.requireCounts(laggingFrameCount)
}

func TestLargeRepliesThroughSeveralGatewaysAllArrive(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	var streams []*testStream
	for _, bytesPerSecond := range []int{10e6, 25e6, 25e6, 25e6, 1e9} {
		s := c.addGateway().join(testRoom, h)
		c.Network.SetRouteBandwidth(h.process.Machine(), string(s.gateway.id), simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
		streams = append(streams, s)
	}
	const queryCount = 5
	for _, s := range streams {
		s.send(slices.Repeat([]string{"add", "get " + strings.Repeat("x", 3<<20)}, queryCount)...)
	}
	for _, s := range streams {
		c.waitUntil("the stream is answered", func() bool { return len(s.detaches) > 0 || s.watermark == uint64(len(s.events)) })
		require.Empty(t, s.detaches)
		require.Len(t, s.listOutputs(protocol.OutputSend), queryCount)
		s.requireCounts(queryCount * len(streams))
	}
}

func TestLargeRepliesThroughSeveralGatewaysAllArriveAfterAMove(t *testing.T) {
	c := newCluster(t)
	owner, target := c.addHost(Config{}), c.addHost(Config{})
	var streams []*testStream
	for _, bytesPerSecond := range []int{5e6, 25e6, 25e6, 25e6} {
		s := c.addGateway().join(testRoom, owner)
		for _, h := range []*testHost{owner, target} {
			c.Network.SetRouteBandwidth(h.process.Machine(), string(s.gateway.id), simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
		}
		streams = append(streams, s)
	}
	const queryCount = 5
	for _, s := range streams {
		s.send(slices.Repeat([]string{"add", "get " + strings.Repeat("x", 3<<20)}, queryCount)...)
	}
	c.RunFor(300 * time.Millisecond)
	require.NoError(t, c.startMove(owner, target).wait())
	for _, s := range streams {
		hasLostOutput := func() bool { return slices.Contains(s.detaches, protocol.DetachOutputLost) }
		c.waitUntil("the stream is answered", func() bool { return hasLostOutput() || s.watermark == uint64(len(s.events)) })
		require.False(t, hasLostOutput(), "the stream has lost output")
		require.Len(t, s.listOutputs(protocol.OutputSend), queryCount)
	}
}
