package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRedirectReplaysOnlyUncommittedEventsWithoutWaitingForAttached(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	alice.sendText("1")
	c.RunFor(settleTime)
	c.host.isHolding = true
	alice.sendText("2", "3")
	c.RunFor(settleTime)

	target := c.startUnlistedHost()
	target.onAttach, target.isHolding = ignoreAttach, true
	c.host.getLastAttachment().sendRedirect(target)
	c.RunFor(settleTime)

	a := target.getLastAttachment()
	assert.Equal(t, []string{"2", "3"}, a.describeEvents())
	assert.EqualValues(t, 3, a.firstSeq)
	assert.EqualValues(t, 2, a.Attempt)
	assert.EqualValues(t, 1, a.OutputAck)
	assert.Equal(t, target.epoch, a.Epoch)
	assert.Equal(t, c.host.Incarnation, a.PreviousOwner)
}

func TestOldOwnerIsFenced(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	old, target := c.host.getLastAttachment(), c.addHost()
	target.isHolding = true
	old.sendOutputs(newBroadcast("before"))
	old.sendRedirect(target)
	c.RunFor(settleTime)
	alice.sendText("uncommitted")
	c.RunFor(settleTime)

	old.committedCount++
	old.sendOutputs(newBroadcast("stale"), protocol.Output{Kind: protocol.OutputClose, Socket: old.getSocket(0), Code: 4000})
	old.sendPresence(protocol.SocketKey{Gateway: 9, ID: 9}, 1, "stale")
	old.sendDetach(protocol.DetachEnded)
	c.RunFor(settleTime)
	target.getLastAttachment().sendOutputs(newBroadcast("after"))
	c.RunFor(settleTime)

	assert.Equal(t, []string{"before", "after"}, alice.messages)
	assert.True(t, alice.isOpen)
	assert.Len(t, c.getStream(testRoom).events, 1, "a stale watermark releases nothing")
}

func TestLowerEpochIsRefusedAlsoInCurrentAttempt(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.epoch = 5
	alice := c.openSocket(testRoom)
	stale := c.addHost()
	stale.onAttach = func(a *attachment) {
		stale.acceptAttach(a)
		a.sendOutputs(newBroadcast("stale"))
	}
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(time.Second)
	assert.NotEmpty(t, stale.attachments)
	assert.Empty(t, alice.messages)
}

func TestResentOutputIsDeliveredOnce(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.getLastAttachment().sendOutputs(newBroadcast("1"))
	c.RunFor(settleTime)
	c.Network.ResetConnections(func(_, listener *simenv.Process) bool { return listener == c.host.process })
	c.RunFor(settleTime)

	a := c.host.getLastAttachment()
	require.EqualValues(t, 2, a.Attempt)
	a.lastOutputSeq--
	a.sendOutputs(newBroadcast("1"), newBroadcast("2"))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"1", "2"}, alice.messages)
}

func TestRemovalOfStoppedHostReroutesAtOnceWithWaitingFramesFirst(t *testing.T) {
	c := startCluster(t, Config{})
	var clients []*client
	for index := range 1000 {
		clients = append(clients, c.dialSocket(fmt.Sprint("board/", index), ""))
	}
	c.RunFor(time.Second)
	next := c.addHost()
	c.host.process.Pause()
	clients[500].sendText("waiting")
	c.RunFor(500 * time.Millisecond)
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(deadline.TickInterval)

	require.Len(t, next.attachments, len(clients))
	waiting := next.byStream[c.getStream("board/500").id]
	assert.Equal(t, []string{"waiting"}, waiting.describeEvents())
	for _, a := range next.attachments {
		if a.link == waiting.link {
			assert.Equal(t, waiting.Room, a.Room, "the first attach on its link")
			break
		}
	}
	c.RunFor(time.Minute)
	for _, client := range clients {
		require.True(t, client.isOpen)
	}
}

func TestDeadOwnerCausesNoRetryStorm(t *testing.T) {
	c := startCluster(t, Config{})
	for index := range 1000 {
		c.dialSocket(fmt.Sprint("board/", index), "")
	}
	c.RunFor(time.Second)
	other := c.addHost()
	c.host.process.Kill()
	dialCount := 0
	_, err := c.NewProcess("host-1").Listen(c.host.Address, func(env.Conn) env.ConnHandler {
		dialCount++
		return nil
	})
	require.NoError(t, err)
	c.RunFor(750 * time.Millisecond)
	assert.Empty(t, other.attachments)
	assert.Less(t, dialCount, 40)
	c.RunFor(400 * time.Millisecond)
	assert.Equal(t, []protocol.Incarnation{c.host.Incarnation}, c.controller.Reports["gateway"].Gateway.UnreachableHosts)
}

func TestRedirectToRemovedStoppedHostDoesNotUseUpDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	removed := c.startUnlistedHost()
	removed.process.Pause()
	c.host.getLastAttachment().sendRedirect(removed)
	c.host.epoch = removed.epoch + 1
	c.RunFor(250 * time.Millisecond)
	c.host.getLastAttachment().sendOutputs(newBroadcast("served"))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"served"}, alice.messages)
}

func TestStreamFindsAMovedRoomWithoutARedirectOrANewView(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	next := c.addHost()
	c.RunFor(settleTime)
	c.host.process.Kill()
	c.RunFor(ownerProbeDelay / 2)
	require.Empty(t, next.attachments)
	c.RunFor(protocol.HandoffDeadline)
	require.Len(t, next.attachments, 1)
	assert.False(t, alice.isClosed())
}

func TestNewViewDiscardsARedirectThatWaitsForItsBackoff(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	removed := c.addHost()
	removed.process.Pause()
	c.RunFor(settleTime)
	c.getStream(testRoom).failureCount = 4 * immediateRetryCount
	c.host.getLastAttachment().sendRedirect(removed)
	c.RunFor(settleTime)
	c.host.epoch = removed.epoch + 1
	c.controller.RemoveMember(removed.ID)
	c.RunFor(settleTime)
	assert.Len(t, c.host.attachments, 2)
}

func TestRefusedAttachTriesOtherHostsIncludingDrainingOnes(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.onAttach = refuseAttach
	owner := c.addHost()
	c.controller.SetMemberState(owner.ID, protocol.MemberDraining)
	c.RunFor(settleTime)
	c.openSocket(testRoom)
	assert.Len(t, c.host.attachments, 1)
	assert.Equal(t, []string{"open"}, owner.getLastAttachment().describeEvents())
}

func TestSilentLinkClosesReceiveOnlySocketWithinDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	c.RunFor(5 * time.Second)
	c.Network.SetBlocked("host-1", "gateway", true)
	start := c.Now()
	c.expectClose(viewer, protocol.CloseTryAgainLater, "handoff timeout")
	assert.LessOrEqual(t, c.Now().Sub(start), protocol.HandoffDeadline)
	assert.Greater(t, c.Now().Sub(start), 1500*time.Millisecond)

	c.RunFor(time.Minute)
	c.Network.Heal()
	c.waitUntil(func() bool { return c.host.getLastAttachment().End })
}

func TestAttachWithoutProgressDoesNotRestartDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	alice.sendText("edit")
	start := c.Now()
	for range 3 {
		c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
		c.RunFor(600 * time.Millisecond)
		c.host.getLastAttachment().sendOutputs(newBroadcast("from another gateway"))
	}
	c.expectClose(alice, protocol.CloseTryAgainLater, "handoff timeout")
	assert.LessOrEqual(t, c.Now().Sub(start), protocol.HandoffDeadline+time.Millisecond)
}

func TestClosingSocketGetsNoBroadcastAfterItsCloseEvent(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	alice.sendText("edit", "invalid UTF-8: \xff")
	c.RunFor(settleTime)
	c.host.isHolding = false
	owner := c.host.getLastAttachment()
	closed := protocol.Output{Kind: protocol.OutputClearPresence, Socket: owner.getSocket(0)}
	owner.commitEvents(newBroadcast("before"), closed, newBroadcast("after"))
	c.expectClose(alice, protocol.CloseInvalidUTF8, "UTF-8")
	assert.Equal(t, []string{"before"}, alice.messages)
}

func TestSlowAttachedOwnerGetsStallTimeoutInsteadOfDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.RunFor(15 * time.Second)
	c.host.isHolding = true
	alice.sendText("edit")
	c.RunFor(protocol.StallTimeout - time.Second)
	require.True(t, alice.isOpen)
	c.RunFor(time.Second + settleTime)
	require.True(t, alice.isClosed())
	c.expectClose(alice, protocol.CloseTryAgainLater, "overload")
}

func TestDetachReasonsCloseSockets(t *testing.T) {
	for reason, expected := range map[protocol.DetachReason]closure{
		protocol.DetachEnded:       closeStreamEnded,
		protocol.DetachOutputLost:  closeOutputLost,
		protocol.DetachUnknownType: closeUnknownType,
	} {
		c := startCluster(t, Config{})
		alice := c.openSocket(testRoom)
		first := c.host.getLastAttachment()
		first.sendOutputs(newBroadcast("committed"))
		first.sendDetach(reason)
		c.expectClose(alice, expected.code, expected.reason)
		assert.Equal(t, []string{"committed"}, alice.messages)
		c.RunFor(settleTime)
		assert.Equal(t, reason == protocol.DetachOutputLost, c.host.getLastAttachment().End)

		assert.True(t, c.openSocket(testRoom).isOpen)
		assert.Greater(t, c.host.getLastAttachment().Stream, first.Stream, "a stream ID is never reused")
	}
}

func TestNewStreamReplacesEndingOneAndKeepsItsEpoch(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom).Abort()
	c.host.onAttach = ignoreAttach
	c.waitUntil(func() bool { return c.host.getLastAttachment().End })
	ending := c.host.getLastAttachment()
	c.host.onAttach = c.host.acceptAttach
	alice := c.openSocket(testRoom)
	ending.sendDetach(protocol.DetachEnded)
	c.RunFor(time.Minute)
	assert.True(t, alice.isOpen)
	assert.Equal(t, c.host.epoch, c.host.getLastAttachment().Epoch)
}

func TestOutputIsAcknowledgedLazilyInOneMessage(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	c.RunFor(time.Second)
	a := c.host.getLastAttachment()
	a.messages = nil
	for range 10 {
		a.sendOutputs(newBroadcast("edit"))
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(time.Second)
	require.Len(t, a.messages, 1)
	assert.Equal(t, a.lastOutputSeq, a.messages[0].OutputAck)
}

func TestStreamWindowBoundsEventsInFlight(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	expected := []string{"open"}
	for index := range 1000 {
		expected = append(expected, fmt.Sprint(index))
	}
	alice.sendText(expected[1:]...)
	c.RunFor(time.Second)
	a := c.host.getLastAttachment()
	for _, expectedCount := range []int{8, 32, 128, protocol.StreamWindowEvents, protocol.StreamWindowEvents} {
		assert.Len(t, a.events[a.committedCount:], expectedCount)
		a.commitEvents()
		c.RunFor(time.Second)
	}
	c.host.isHolding = false
	a.commitEvents()
	c.RunFor(time.Second)
	assert.Equal(t, expected, a.describeEvents())
}

func TestLinkWindowBoundsBytesInFlight(t *testing.T) {
	const roomCount, frameSize = 48, 1 << 20
	c := startCluster(t, Config{})
	var clients []*client
	for index := range roomCount {
		clients = append(clients, c.openSocket(fmt.Sprint("board/", index)))
	}
	c.host.isHolding = true
	for _, client := range clients {
		client.sendText(strings.Repeat("x", frameSize))
	}
	countFrames := func() (count int) {
		for _, a := range c.host.attachments {
			count += len(a.events) - 1
		}
		return count
	}
	c.RunFor(2 * time.Second)
	assert.LessOrEqual(t, countFrames(), c.host.linkCount*protocol.LinkWindowBytes/frameSize)
	for _, a := range c.host.attachments {
		a.commitEvents()
	}
	c.RunFor(2 * time.Second)
	assert.Equal(t, roomCount, countFrames())
}

func TestPausedGatewayKeepsSockets(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.process.Pause()
	c.RunFor(600 * time.Millisecond)
	c.process.Resume()
	c.RunFor(time.Minute)
	assert.True(t, alice.isOpen)
}

func TestRemovedGatewayClosesSocketsAndRejoinsAsNewIncarnation(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	first := c.host.getLastAttachment().getSocket(0).Gateway
	c.controller.RemoveMember("gateway")
	c.expectClose(alice, protocol.CloseTryAgainLater, "removed")
	c.RunFor(time.Second)
	assert.True(t, c.openSocket(testRoom).isOpen)
	assert.NotEqual(t, first, c.host.getLastAttachment().getSocket(0).Gateway)
}

func TestSuspendedGatewayDoesNotBlameTheRoom(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		c := startCluster(t, Config{})
		alice := c.openSocket(testRoom)
		c.host.isHolding = true
		alice.sendText("edit")
		c.RunFor(settleTime)
		c.process.Pause()
		c.RunFor(3 * protocol.StallTimeout)
		if isRemoved {
			c.controller.RemoveMember("gateway")
		}
		c.process.Resume()
		c.expectClose(alice, protocol.CloseTryAgainLater, "gateway was suspended")

		c.RunFor(time.Second)
		bob := c.openSocket(testRoom)
		bob.sendText("edit")
		c.expectClose(bob, protocol.CloseTryAgainLater, "the room stopped committing")
	}
}
