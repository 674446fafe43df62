package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const lateOutboxBytes = 100_000

// lateFixture has a stream, late, whose gateway reads nothing from owner and attaches to target only on request.
type lateFixture struct {
	*testCluster
	owner, target *testHost
	late, writer  *testStream
}

func newLateFixture(t *testing.T) *lateFixture {
	f := &lateFixture{testCluster: newCluster(t)}
	f.owner, f.target = f.addHost(Config{MaxOutboxBytes: lateOutboxBytes}), f.addHost(Config{MaxOutboxBytes: lateOutboxBytes})
	f.late, f.writer = f.addGateway().join(testRoom, f.owner), f.addGateway().join(testRoom, f.owner)
	f.late.commit("cursor 1")
	f.late.isManual = true
	f.late.link.SetReadPaused(true)
	return f
}

func (f *lateFixture) moveRoom() {
	f.RunFor(20 * time.Millisecond)
	require.NoError(f.t, f.startMove(f.owner, f.target).wait())
	f.writer.waitForCommit()
}

// overflowOutbox commits four broadcasts, and replies to writer of twice lateOutboxBytes.
func (f *lateFixture) overflowOutbox() {
	for range 4 {
		f.writer.commit("add", "get "+strings.Repeat("x", lateOutboxBytes/2))
	}
}

func (f *lateFixture) requireLostOutput() {
	f.late.attach.Epoch = f.getHeader().Epoch
	f.late.attachTo(f.target)
	f.late.waitForDetach(protocol.DetachOutputLost)
}

func TestLateStreamGetsDisplacedOutputsInOrder(t *testing.T) {
	f := newLateFixture(t)
	f.late.send("add", "get", "close")
	f.moveRoom()
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	require.Less(t, f.target.displacedBytes, lateOutboxBytes/2, "the replies to writer are not retained")

	f.late.attachTo(f.target)
	f.late.waitForCommit()
	f.late.requireCounts(5)
	require.Len(t, f.late.listOutputs(protocol.OutputSend), 1)
	require.Empty(t, f.late.detaches)
	f.RunFor(protocol.HandoffDeadline)
	require.Empty(t, f.writer.listCursors(), "the attach restored the presence of a closed socket")
	require.Zero(t, f.target.displacedBytes)
}

func TestStreamThatMissesTheHandoffDeadlineDelaysNoTurnAndLosesOutput(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	require.Less(t, f.measureDuration(f.overflowOutbox), flow.TargetDelay)
	f.RunFor(protocol.HandoffDeadline)
	f.overflowOutbox()
	require.Zero(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestLateStreamThatLacksMoreThanTheOutboxLimitLosesOutput(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	for range 5 {
		f.writer.commit("add 40000")
		require.Zero(t, f.target.displacedBytes, "output that cannot be replayed is retained")
	}
	f.requireLostOutput()
}

func TestLateStreamThatLacksMoreThanTheOutboxLimitFromTwoOwnersLosesOutput(t *testing.T) {
	f := newLateFixture(t)
	f.writer.commit("add 40000", "add 40000")
	f.moveRoom()
	f.writer.commit("add 40000", "add 40000")
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestDisplacedOutputsAreFreedOnceTheyCannotBeReplayed(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	for range 3 {
		f.writer.commit("add 40000")
	}
	require.Zero(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestDisplacedOutputsStayWithinTheHostLimit(t *testing.T) {
	f := newLateFixture(t)
	f.target.config.MaxDisplacedBytes = 30_000
	f.moveRoom()
	f.writer.commit("add 20000")
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	f.writer.commit("add 20000")
	f.overflowOutbox()
	require.Zero(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestDisplacedOutputsAreBounded(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	for range 10 {
		f.writer.commit("add 50000")
		require.LessOrEqual(t, f.target.displacedBytes, displacedLimitFactor*lateOutboxBytes)
	}
	f.requireLostOutput()
}

func TestDisplacedOutputsAreFreedWithTheirRoom(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	f.overflowOutbox()
	f.owner, f.target = f.target, f.owner
	f.moveRoom()
	require.Zero(t, f.owner.displacedBytes)
	f.late.gateway.links[f.target.agent.Incarnation()].SetReadPaused(false)
	f.requireLostOutput()
}

func TestDisplacedOutputsDoNotHideATrimOfThePreviousOwner(t *testing.T) {
	f := newLateFixture(t)
	f.overflowOutbox()
	f.moveRoom()
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestDisplacedOutputsDoNotHideAReplyThatTheLogOmitted(t *testing.T) {
	f := newLateFixture(t)
	f.late.send("get")
	f.RunFor(20 * time.Millisecond)
	f.killHost(f.owner)
	f.overflowOutbox()
	require.Positive(t, f.target.displacedBytes)
	f.requireLostOutput()
}

func TestLargeRepliesInTransitToSeveralGatewaysSurviveTheLossOfTheirHost(t *testing.T) {
	if knownissue.ExpectFailure(t, `the stream has lost output`) {
		return
	}
	c := newCluster(t)
	owner, _ := c.addHost(Config{}), c.addHost(Config{})
	var streams []*testStream
	for range 4 {
		s := c.addGateway().join(testRoom, owner)
		c.Network.SetRouteBandwidth(owner.process.Machine(), string(s.gateway.id), simenv.Bandwidth{BytesPerSecond: 5e6})
		streams = append(streams, s)
	}
	for _, s := range streams {
		s.send("get "+strings.Repeat("x", 3<<20), "add")
	}
	c.RunFor(400 * time.Millisecond)
	c.killHost(owner)
	for _, s := range streams {
		hasLostOutput := func() bool { return slices.Contains(s.detaches, protocol.DetachOutputLost) }
		c.waitUntil("the stream is answered", func() bool { return hasLostOutput() || s.watermark == uint64(len(s.events)) })
		require.False(t, hasLostOutput(), "the stream has lost output")
		require.Len(t, s.listOutputs(protocol.OutputSend), 1)
	}
}
