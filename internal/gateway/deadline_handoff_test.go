package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stallDuration is above protocol.HandoffDeadline and below protocol.StallTimeout.
const stallDuration = 3 * time.Second

func (c *cluster) moveTestRoom() *scriptedHost {
	target := c.addHost()
	c.host.getLastAttachment().sendRedirect(target)
	c.RunFor(settleTime)
	return target
}

func (c *cluster) stallEdit(host *scriptedHost, sender *client) {
	host.isHolding = true
	sender.sendText("medit")
	c.RunFor(stallDuration)
	host.isHolding = false
}

func TestStallWithoutMoveClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.stallEdit(c.host, alice)
	assert.Empty(t, alice.reason)
}

func TestStalledJoinAfterMoveClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	target := c.moveTestRoom()
	target.isHolding = true
	bob := c.openSocket(testRoom)
	c.RunFor(stallDuration)
	target.isHolding = false
	assert.Empty(t, bob.reason)
}

func TestStallOneHourAfterMoveClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	target := c.moveTestRoom()
	c.RunFor(time.Hour)
	c.stallEdit(target, alice)
	assert.Empty(t, alice.reason)
}

func TestStallAfterRedialOfSameOwnerClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.getLastAttachment().link.Close()
	c.RunFor(time.Minute)
	require.EqualValues(t, 1, c.getStream(testRoom).epoch)
	c.stallEdit(c.host, alice)
	assert.Empty(t, alice.reason)
}

func TestStallAfterTaggedBroadcastsAndAcksOfNewOwnerClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSession("")
	first := c.host.getLastAttachment()
	first.sendOutputs(protocol.Output{Kind: protocol.OutputSetTags, Socket: first.getSocket(0), Tags: []string{"document"}})
	target := c.moveTestRoom()
	for range 100 {
		alice.sendText("medit")
		c.RunFor(settleTime)
		target.getLastAttachment().sendOutputs(newBroadcast("update", "document"))
		c.RunFor(settleTime)
	}
	require.Greater(t, len(alice.messages), 200)
	c.stallEdit(target, alice)
	assert.Empty(t, alice.reason)
}

func TestStallAfterReplyThatSharesAMessageWithACloseClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	key := c.host.getLastAttachment().getSocket(0)
	target := c.moveTestRoom()
	target.getLastAttachment().sendOutputs(newSend(key, "reply"), protocol.Output{Kind: protocol.OutputClearPresence, Socket: protocol.SocketKey{Gateway: 99, ID: 1}})
	c.RunFor(time.Minute)
	require.Equal(t, []string{"reply"}, alice.messages)
	c.stallEdit(target, alice)
	assert.Empty(t, alice.reason)
}

func TestStalledJoinDuringLastCloseWithoutMoveClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	alice.Close(protocol.CloseNormal, "")
	c.RunFor(settleTime)
	bob := c.openSocket(testRoom)
	a.link.Send(&protocol.Detach{StreamHeader: a.getHeader(), Reason: protocol.DetachEnded, Watermark: 2})
	c.RunFor(stallDuration)
	c.host.isHolding = false
	assert.Empty(t, bob.reason)
}

// The edit arrives before the handoff's end.
func TestBroadcastThatExcludesSocketKeepsItsDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	key := c.host.getLastAttachment().getSocket(0)
	target := c.addHost()
	c.host.isHolding, target.isHolding = true, true
	alice.sendText("edit")
	c.RunFor(settleTime)
	c.host.getLastAttachment().sendRedirect(target)
	c.RunFor(settleTime)
	target.getLastAttachment().sendOutputs(protocol.Output{Kind: protocol.OutputBroadcast, Socket: key, Payload: []byte("update")})
	c.RunFor(stallDuration)
	require.Empty(t, alice.messages)
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
}

func TestHandoffLastsUntilAnOwnerHasReplayedItsOutbox(t *testing.T) {
	const second = env.Instant(time.Second)
	tracker := deadline.HandoffTracker{State: deadline.OwnerConfirmed}
	tracker.RecordOwnerLoss(second)
	tracker.RecordAttachment(7)
	assert.False(t, tracker.RecordDelivery(6, 2*second))
	tracker.RecordOwnerLoss(2 * second)
	tracker.RecordAttachment(8)
	tracker.RecordLateConfirmation(2 * second)
	tracker.RecordTimelyConfirmation()
	assert.False(t, tracker.RecordDelivery(7, 2*second))
	assert.Equal(t, deadline.OwnerMissing, tracker.State)
	assert.Equal(t, second, tracker.ConfirmedTime)

	assert.True(t, tracker.RecordDelivery(8, 3*second))
	assert.Equal(t, deadline.OwnerConfirmed, tracker.State)
	assert.True(t, tracker.OverlapsHandoff(2*second, second))
	assert.False(t, tracker.OverlapsHandoff(4*second, second), "accepted after the end")
	assert.False(t, tracker.OverlapsHandoff(2*second, 4*second), "the socket has output of the new owner")
}

func TestFrameThatOverlapsAHandoffClosesOnlyItsSender(t *testing.T) {
	c := startCluster(t, Config{})
	sender, viewer := c.openSocket(testRoom), c.openSocket(testRoom)
	c.host.isHolding = true
	sender.sendText("edit")
	c.RunFor(settleTime)
	c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
	c.RunFor(protocol.HandoffDeadline - settleTime)
	assert.Equal(t, closeHandoffTimeout.reason, sender.reason)
	c.RunFor(stallDuration)
	assert.True(t, viewer.isOpen)
}

func TestEpochMessageFollowsTheReplay(t *testing.T) {
	c := startCluster(t, Config{})
	alice, target := c.openSession(""), c.addHost()
	target.onAttach = func(a *attachment) {
		a.link.Send(&protocol.Attached{StreamHeader: a.getHeader(), ReplaySeq: a.OutputAck + 1})
	}
	c.host.getLastAttachment().sendRedirect(target)
	c.RunFor(settleTime)
	assert.Empty(t, alice.messages[1:])
	target.getLastAttachment().sendOutputs(newBroadcast("replayed"))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"mreplayed", "e2"}, alice.messages[1:])
}

func TestBroadcastClockOmitsTheBroadcastsThatExcludeASocket(t *testing.T) {
	const second = env.Instant(time.Second)
	var clock broadcastClock
	clock.recordBroadcast(2, second)
	clock.recordBroadcast(1, 2*second)
	clock.recordBroadcast(1, 3*second)
	assert.Equal(t, second, clock.getLastTime(1))
	assert.Equal(t, 3*second, clock.getLastTime(2))
}

// openSocketsBesideTestRoom opens one socket in each of roomCount rooms that share a link to host with testRoom once that moves there.
func (c *cluster) openSocketsBesideTestRoom(host *scriptedHost, roomCount int) (clients []*client) {
	w := c.gateway.selectWorker(testRoom)
	for index := 0; len(clients) < roomCount; index++ {
		room := protocol.RoomID(fmt.Sprint("board/", index))
		isInShard := room.Shard(testShardCount) == protocol.RoomID(testRoom).Shard(testShardCount)
		if isInShard && c.gateway.selectWorker(room) == w && w.view.PlaceRoomEvenly(room, 0, 0).ID == host.ID {
			clients = append(clients, c.dialSocket(string(room), ""))
		}
	}
	c.RunFor(time.Second)
	return clients
}

// In both cases, the target has held so many frames that further ones wait in the gateway. It then commits those of four rooms.
func TestFramesInAHandoffPrecedeTheFramesThatWaitForALink(t *testing.T) {
	for name, test := range map[string]struct{ senderCount, roomCount, frameCount, frameSize int }{
		"budget": {senderCount: 1, roomCount: 200, frameCount: 1, frameSize: 100 << 10},
		"window": {senderCount: 2, roomCount: 50, frameCount: 2, frameSize: 8 << 10}, // A stream's first batch bypasses it.
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			senders, target := c.openSockets(testRoom, test.senderCount), c.addHost()
			source, others := c.host.getLastAttachment(), c.openSocketsBesideTestRoom(target, test.roomCount)
			c.host.isHolding, target.isHolding = true, true
			for range test.frameCount {
				for _, other := range others {
					other.sendText(strings.Repeat("e", test.frameSize))
				}
				c.RunFor(time.Second)
			}
			target.onAttach = ignoreAttach
			source.sendRedirect(target)
			c.RunFor(settleTime)
			for _, sender := range senders {
				sender.sendText(strings.Repeat("e", 24<<10))
			}
			c.RunFor(settleTime)
			target.acceptAttach(target.getLastAttachment())
			for _, a := range target.attachments[:4] {
				a.commitEvents()
				c.RunFor(flow.TargetDelay)
			}

			frameCount := len(target.getLastAttachment().events)
			assert.Equal(t, len(senders), frameCount, "frames that the new owner has")
			for _, a := range target.attachments {
				hasFlag := slices.ContainsFunc(a.messages, func(m *protocol.Events) bool { return m.HasHandoffDeadline })
				assert.Equal(t, a.Room == testRoom, hasFlag, "HasHandoffDeadline of room %s", a.Room)
			}
			c.host.isHolding, target.isHolding = false, false
		})
	}
}
