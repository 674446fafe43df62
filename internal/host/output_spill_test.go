package host

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/flow"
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

// requireAllOutput attaches late to target. count is the room's last.
func (f *lateFixture) requireAllOutput(count int) {
	f.late.attach.Epoch = f.getHeader().Epoch
	f.late.attachTo(f.target)
	f.late.waitForCommit()
	f.late.requireCounts(count)
	require.Empty(f.t, f.late.detaches)
}

func (f *lateFixture) countStoredBytes() (byteCount int) {
	for _, segment := range f.store.GetRoom(testRoom).Outbox {
		byteCount += len(segment.Data)
	}
	return byteCount
}

func TestLateStreamGetsSpilledOutputsInOrder(t *testing.T) {
	f := newLateFixture(t)
	f.late.send("add", "get", "close")
	f.moveRoom()
	f.overflowOutbox()
	require.Positive(t, f.target.spillBytes)
	require.Less(t, f.target.outboxBytes, 2*lateOutboxBytes)

	f.requireAllOutput(5)
	require.Len(t, f.late.listOutputs(protocol.OutputSend), 1)
	f.RunFor(protocol.HandoffDeadline)
	require.Empty(t, f.writer.listCursors(), "the attach restored the presence of a closed socket")
	require.Zero(t, f.target.spillBytes)
	require.Less(t, f.countStoredBytes(), maxStaleOutboxBytes)
}

// The host has sent the close, but the gateway has not read it, and the outbox no longer has it.
func TestSpilledCloseRejectsThePresenceThatItsGatewayStillOffers(t *testing.T) {
	f := newLateFixture(t)
	value := slices.Collect(maps.Values(f.writer.presence))[0]
	value.Version++
	f.late.send("close")
	f.overflowOutbox()
	require.Positive(t, f.owner.spillBytes)

	f.late.link.Send(&protocol.Events{Stream: f.late.attach.Stream, OutputAck: f.late.attach.OutputAck, Presence: []protocol.PresenceValue{value}})
	f.RunFor(time.Second)
	require.Empty(t, f.writer.listCursors())
}

func TestLateStreamGetsMoreThanTheOutboxLimitFromTwoOwners(t *testing.T) {
	for name, replaceOwner := range map[string]func(*lateFixture){
		"move": (*lateFixture).moveRoom, "crash": func(f *lateFixture) { f.killHost(f.owner) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newLateFixture(t)
			for range 5 {
				f.writer.commit("add 40000")
			}
			replaceOwner(f)
			for range 4 {
				f.writer.commit("add 40000")
				require.Less(t, f.target.outboxBytes, 2*lateOutboxBytes)
			}
			f.requireAllOutput(9)
			f.RunFor(time.Second)
			require.Equal(t, []string{"1"}, f.writer.listCursors())
		})
	}
}

func TestSpilledReplyIsReadFromTheCommitThatLoggedIt(t *testing.T) {
	f := newLateFixture(t)
	f.late.send("get")
	f.RunFor(20 * time.Millisecond)
	f.overflowOutbox()
	f.killHost(f.owner)
	f.writer.commit("add")
	f.requireAllOutput(5)
	require.Len(t, f.late.listOutputs(protocol.OutputSend), 1)
}

func TestStreamThatStaysAwayDelaysNoTurnAndLosesOutput(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	require.Less(t, f.measureDuration(f.overflowOutbox), flow.TargetDelay)
	f.RunFor(maxOutputWait + time.Second)
	require.Zero(t, f.target.spillBytes)
	require.Less(t, f.countStoredBytes(), 2*lateOutboxBytes)
	f.requireLostOutput()
}

func TestSpillIsBounded(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	for range 20 {
		f.writer.commit("add 50000")
		require.LessOrEqual(t, f.target.spillBytes+f.target.outboxBytes, storedOutboxFactor*lateOutboxBytes)
		require.Less(t, f.countStoredBytes(), (storedOutboxFactor+1)*lateOutboxBytes)
	}
	f.requireLostOutput()
}

func TestRoomSpillsNothingAtTheHostLimitOrBelowFormat6(t *testing.T) {
	for _, disableSpill := range []func(*testHost){
		func(h *testHost) { h.spillBytes += maxHostSpillBytes + 1 }, func(h *testHost) { h.storedFormat = protocol.Format6 - 1 },
	} {
		f := newLateFixture(t)
		f.moveRoom()
		disableSpill(f.target)
		f.overflowOutbox()
		require.Empty(t, f.target.roomsWithSpills.Items)
		f.requireLostOutput()
	}
}

func TestSpillMovesWithItsRoom(t *testing.T) {
	f := newLateFixture(t)
	f.moveRoom()
	f.overflowOutbox()
	f.owner, f.target = f.target, f.owner
	f.moveRoom()
	require.Zero(t, f.owner.spillBytes)
	f.late.gateway.links[f.target.agent.Incarnation()].SetReadPaused(false)
	f.requireAllOutput(4)
}

func TestSpillDoesNotHideALossOfThePreviousOwner(t *testing.T) {
	f := newLateFixture(t)
	for range 10 {
		f.writer.commit("add 50000")
	}
	f.moveRoom()
	f.overflowOutbox()
	f.requireLostOutput()
}

func TestSpillDoesNotHideAReplyThatTheLogOmitted(t *testing.T) {
	f := newLateFixture(t)
	f.late.send("get")
	f.RunFor(20 * time.Millisecond)
	f.killHost(f.owner)
	f.overflowOutbox()
	require.Positive(t, f.target.spillBytes)
	f.requireLostOutput()
	require.Empty(t, f.late.listOutputs(protocol.OutputBroadcast))
}

func TestLargeRepliesInTransitToSeveralGatewaysSurviveTheLossOfTheirHost(t *testing.T) {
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
