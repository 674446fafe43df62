package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func expectRetryAfter(t *testing.T, client *client) string {
	t.Helper()
	var refusal *websocket.RefusalError
	require.ErrorAs(t, client.err, &refusal)
	assert.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
	assert.NotEmpty(t, refusal.Header.Get("Retry-After"))
	return refusal.Header.Get("Retry-After")
}

func encodeFrames(payloadSize, count int) []byte {
	return bytes.Repeat(websocket.AppendMaskedFrame(nil, websocket.OpBinary, true, 1, make([]byte, payloadSize)), count)
}

func TestFloodStaysWithinRoomLimitAndIsServedFairly(t *testing.T) {
	const socketCount, frameCount, limit = 5000, 40, 512 << 10
	c := startCluster(t, Config{RoomInputLimit: limit})
	clients := c.openSockets(testRoom, socketCount)
	a, st := c.host.getLastAttachment(), c.getStream(testRoom)
	require.Len(t, a.events, socketCount)
	for _, client := range clients {
		client.Conn().Write(encodeFrames(128, frameCount))
	}
	peakBytes := 0
	c.waitUntil(func() bool {
		peakBytes = max(peakBytes, st.input.events.Used)
		return len(a.events) == socketCount*(1+frameCount)
	})
	assert.Less(t, peakBytes, limit+2*minReadSize)
	assert.Zero(t, countClosed(clients))

	isServed := map[protocol.SocketID]bool{}
	for _, event := range a.events[socketCount:][:socketCount*frameCount/2] {
		isServed[event.Socket] = true
	}
	assert.Equal(t, socketCount, len(isServed), "sockets that were served in the first half")
}

func TestFloodingSocketsDoNotBlockOthers(t *testing.T) {
	const inputLimit = 512 << 10
	c := startCluster(t, Config{SocketInputLimit: 64 << 10, InputLimit: inputLimit})
	flooder, neighbor, quiet := c.openSocket(testRoom), c.openSocket(testRoom), c.openSocket("board/quiet")
	var others []*client
	for index := range 40 {
		others = append(others, c.openSocket(fmt.Sprint("board/", index)))
	}
	c.host.isHolding = true
	flooder.Conn().Write(encodeFrames(500, 1000))
	c.RunFor(time.Second)
	assert.Positive(t, flooder.Conn().Buffered(), "TCP pushes back")
	neighbor.sendText("same room")
	c.RunFor(settleTime)
	assert.Contains(t, c.host.attachments[0].describeEvents(), "same room")

	for _, other := range others {
		other.Conn().Write(encodeFrames(500, 200))
	}
	c.RunFor(time.Second)
	assert.InEpsilon(t, inputLimit, c.gateway.sumStatistics().inputBytes, 0.1)
	quiet.sendText("other room")
	c.RunFor(settleTime)
	assert.Equal(t, []string{"open", "other room"}, c.host.attachments[1].describeEvents())
}

func TestPartialFramesAreBoundedAndDoNotDeadlock(t *testing.T) {
	const socketCount, frameSize, limit = 50, 200_000, 500_000
	c := startCluster(t, Config{RoomReassemblyLimit: limit})
	alice, uploaders := c.openSocket(testRoom), c.openSockets(testRoom, socketCount)
	frame := encodeFrames(frameSize, 1)
	for _, uploader := range uploaders {
		uploader.Conn().Write(frame[:frameSize])
	}
	c.RunFor(time.Second)
	bufferedBytes := 0
	for _, s := range c.getStream(testRoom).sockets.sockets {
		bufferedBytes += s.decoder.Buffered()
	}
	assert.Less(t, bufferedBytes, limit+frameSize+socketCount*maxReadSize)

	a := c.host.getLastAttachment()
	alice.sendText("small")
	c.RunFor(settleTime)
	assert.Contains(t, a.describeEvents(), "small")
	for _, uploader := range uploaders {
		uploader.Conn().Write(frame[frameSize:])
	}
	c.RunFor(2 * time.Second)
	assert.Equal(t, 2*(1+socketCount), len(a.events))
}

func TestTrickledMessageTimesOut(t *testing.T) {
	c := startCluster(t, Config{PeerTimeout: 6 * time.Second})
	alice := c.openSocket(testRoom)
	alice.sendRawFrame(websocket.OpText, false, strings.Repeat("x", 2*minReadSize))
	for range 8 {
		c.RunFor(time.Second)
		alice.sendRawFrame(websocket.OpContinuation, false, "x")
	}
	c.expectClose(alice, protocol.CloseTryAgainLater, "timeout while receiving")
}

func TestFrameRateSlowsSocketWithoutLoss(t *testing.T) {
	c := startCluster(t, Config{MaxFrameRate: 100})
	c.openSocket(testRoom).Conn().Write(encodeFrames(900, 500))
	c.RunFor(2 * time.Second)
	a := c.host.getLastAttachment()
	assert.InDelta(t, 300, len(a.events), 25)
	c.RunFor(3 * time.Second)
	assert.Equal(t, 501, len(a.events))
}

func TestSocketLimitsAdmitExactlyTheLimit(t *testing.T) {
	c := startCluster(t, Config{MaxSockets: 3, MaxRoomSockets: 2})
	admitted := c.openSockets(testRoom, 2)
	expectRetryAfter(t, c.openSocket(testRoom))
	admitted = append(admitted, c.openSocket("board/b"))
	expectRetryAfter(t, c.openSocket("board/b"))
	assert.Zero(t, countClosed(admitted))

	admitted[0].Abort()
	c.RunFor(settleTime)
	assert.True(t, c.openSocket(testRoom).isOpen)
}

func TestExcessUpgradesGetJitteredRetryAfter(t *testing.T) {
	for _, config := range []Config{{MaxJoinRate: 50}, {MaxPendingJoins: 50}} {
		c := startCluster(t, config)
		c.host.isHolding = true
		clients := c.openSockets(testRoom, 100)
		assert.Equal(t, 50, countClosed(clients))
		delays := map[string]bool{}
		for _, client := range clients {
			if client.isClosed() {
				delays[expectRetryAfter(t, client)] = true
			}
		}
		assert.Greater(t, len(delays), 2)
	}
}

func TestEditOvertakesWaitingJoins(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	joining := c.openSockets(testRoom, 1000)
	alice.sendText("edit")
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	assert.Equal(t, "edit", a.describeEvents()[1+flow.InitialEventLimit])

	c.host.isHolding = false
	a.commitEvents()
	c.RunFor(time.Second)
	assert.Len(t, a.events, 2+len(joining))
}

func TestExcessConnectionsCannotUseUpDescriptors(t *testing.T) {
	c := startCluster(t, Config{MaxSockets: 100})
	c.openSockets(testRoom, 100)
	resetCount := 0
	for _, client := range c.openSockets(testRoom, 100) {
		if errors.Is(client.err, syscall.ECONNRESET) {
			resetCount++
		}
	}
	assert.InDelta(t, 96, resetCount, 3)
}

func TestFloodIsSlowedInsteadOfClosingMostReaders(t *testing.T) {
	const socketCount, frameCount = 10, 2000
	c := startCluster(t, Config{SocketOutputLimit: 1 << 20})
	clients := c.openSockets(testRoom, socketCount)
	a, committedCount := c.host.getLastAttachment(), socketCount
	c.host.isHolding = true
	broadcastEvents := func(duration time.Duration) {
		for range duration / deadline.TickInterval {
			a.eventIntervalMilliseconds = 0
			if report := a.messages[len(a.messages)-1]; 2*report.LaggingSocketCount > report.SocketCount {
				a.eventIntervalMilliseconds = 10
			}
			a.commitEvents(slices.Repeat([]protocol.Output{newBroadcast(strings.Repeat("x", 200))}, len(a.events)-committedCount)...)
			committedCount = len(a.events)
			c.RunFor(deadline.TickInterval)
		}
	}
	for _, client := range clients {
		client.Conn().SetReadPaused(true)
		client.Conn().Write(encodeFrames(16, frameCount))
	}
	broadcastEvents(3 * time.Second)
	for _, client := range clients {
		client.Conn().SetReadPaused(false)
	}
	broadcastEvents(3 * time.Second)
	assert.Zero(t, countClosed(clients))
	assert.Equal(t, socketCount*(1+frameCount), committedCount)
}

func TestThrottledStreamMeetsHandoffDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice, target := c.openSocket(testRoom), c.addHost()
	source := c.host.getLastAttachment()
	source.eventIntervalMilliseconds = 1000
	source.sendOutputs()
	c.RunFor(settleTime)
	alice.Conn().Write(encodeFrames(16, 500))
	c.RunFor(2500 * time.Millisecond)
	require.Len(t, source.events, 1+3)

	target.epoch, target.isHolding = c.host.epoch+1, true
	source.sendOutputs(newBroadcast("delivery has not paused"))
	source.sendRedirect(target)
	c.RunFor(settleTime)
	a := target.getLastAttachment()
	a.eventIntervalMilliseconds, target.isHolding = 1000, false
	a.commitEvents(newBroadcast("from the new owner"))
	c.RunFor(2 * protocol.HandoffDeadline)
	assert.Len(t, a.events, 5)

	a.eventIntervalMilliseconds = 0
	c.RunFor(3 * time.Second)
	assert.Len(t, a.events, 500-3)
	assert.Zero(t, countClosed([]*client{alice}))
}

func TestEveryRoomReachesAnOverloadedHost(t *testing.T) {
	const roomCount = 500
	c := startCluster(t, Config{})
	var clients []*client
	for index := range roomCount {
		clients = append(clients, c.openSocket(fmt.Sprint("board/", index)))
	}
	c.host.isHolding = true
	for _, client := range clients {
		client.Conn().Write(encodeFrames(200, protocol.StreamWindowEvents))
	}
	c.RunFor(time.Second)
	eventCount := 0
	for _, a := range c.host.attachments {
		require.Greater(t, len(a.events), 1)
		eventCount += len(a.events)
	}
	assert.Less(t, eventCount, roomCount*protocol.StreamWindowEvents/3)
}

// answerAttachesSlowly makes the host answer one attach per interval, in order. It returns the host's backlog.
func (c *cluster) answerAttachesSlowly(interval time.Duration) *deque.Deque[*attachment] {
	backlog := new(deque.Deque[*attachment])
	c.host.isHolding, c.host.onAttach = true, backlog.PushBack
	env.Repeat(c.host.process, interval, func() {
		if backlog.Len() > 0 {
			a := backlog.PopFront()
			c.host.acceptAttach(a)
			a.commitEvents()
		}
	})
	return backlog
}

func (c *cluster) dialRooms(prefix string, count int) (clients []*client) {
	for index := range count {
		clients = append(clients, c.dialSocket(fmt.Sprint("board/", prefix, index), ""))
	}
	return clients
}

func TestJoinAdmissionFollowsCommitLatency(t *testing.T) {
	const roomCount, joinCost = 1500, 5 * time.Millisecond
	c := startCluster(t, Config{})
	backlog, clients := c.answerAttachesSlowly(joinCost), c.dialRooms("", roomCount)
	for range roomCount * 21 / 20 {
		c.RunFor(joinCost)
		require.Less(t, time.Duration(backlog.Len())*joinCost, protocol.HandoffDeadline/4)
	}
	assert.Zero(t, backlog.Len())
	assert.Len(t, c.host.attachments, roomCount, "the host was never idle")
	assert.Zero(t, countClosed(clients))
}

func TestStalledShardDoesNotBlockTheJoinsOfOthers(t *testing.T) {
	c := startCluster(t, Config{})
	isStalled := func(room protocol.RoomID) bool {
		return room.Shard(testShardCount) == protocol.RoomID(testRoom).Shard(testShardCount)
	}
	c.host.isHolding = true
	c.host.onAttach = func(a *attachment) {
		if !isStalled(a.Room) {
			c.host.acceptAttach(a)
			c.host.process.AfterFunc(time.Millisecond, func() { a.commitEvents() })
		}
	}
	healthyCount := 0
	for index := range 300 {
		room := protocol.RoomID(fmt.Sprint("board/", index))
		if client := c.openSocket(string(room)); !isStalled(room) && time.Duration(index)*settleTime > 2*permitTimeout {
			require.True(t, client.isOpen, room)
			healthyCount++
		}
	}
	assert.Greater(t, healthyCount, 100)
}

func TestOnlyJoinsBeyondTheGatewaysRateAreRefusedEarly(t *testing.T) {
	const joinCost = 10 * time.Millisecond
	for roomCount, isRefusalExpected := range map[int]bool{1500: false, 2500: true} {
		c := startCluster(t, Config{})
		c.answerAttachesSlowly(joinCost)
		clients := c.dialRooms("", roomCount)
		c.RunFor(joinTimeout/2 + time.Second)
		refusedCount := slicesx.Count(clients, func(client *client) bool { return client.err != nil })
		assert.Equal(t, isRefusalExpected, refusedCount > 0, roomCount)
		assert.Less(t, refusedCount, roomCount/3)
		c.RunFor(joinTimeout / 2)
		assert.Equal(t, roomCount-refusedCount, slicesx.Count(clients, func(client *client) bool { return client.isOpen }), roomCount)
	}
}

// The admission rate during a stall says nothing about the rate after it.
func TestJoinsOutlastAStallOfTheirHost(t *testing.T) {
	const roomCount, joinCost = 1000, 2 * time.Millisecond
	for stall := joinTimeout/2 + time.Second; stall < joinTimeout*3/4; stall += 730 * time.Millisecond {
		c := startCluster(t, Config{})
		backlog := new(deque.Deque[*attachment])
		c.host.isHolding, c.host.onAttach = true, backlog.PushBack
		clients := c.dialRooms("", roomCount)
		c.RunFor(stall)
		c.answerAttachesSlowly(joinCost).CopyInSlice(slices.Collect(backlog.Iter()))
		c.RunFor(joinTimeout - stall)
		assert.Zero(t, slicesx.Count(clients, func(client *client) bool { return client.err != nil }), stall)
		// The few joins that had a permit during the stall have exceeded the stall timeout.
		assert.Greater(t, slicesx.Count(clients, func(client *client) bool { return client.isOpen }), roomCount*98/100, stall)
	}
}

func TestJoinsThatTimeOutCostTheHostNothing(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	clients := c.dialRooms("", 100)
	c.RunFor(joinTimeout + time.Second)
	refusedCount := 0
	for _, client := range clients {
		if client.err != nil {
			expectRetryAfter(t, client)
			refusedCount++
		}
	}
	assert.Greater(t, refusedCount, len(clients)*3/4)
	assert.Less(t, len(c.host.byStream), len(clients)/4)
}

func TestFailedEndsAreRetriedGraduallyAndBehindJoins(t *testing.T) {
	const roomCount, joinCount, attachCost = 1000, 100, 5 * time.Millisecond
	c := startCluster(t, Config{})
	c.dialRooms("", roomCount)
	c.RunFor(time.Second)
	c.Network.SetBlocked("host-1", "gateway", true)
	c.RunFor(protocol.HandoffDeadline + time.Second)
	backlog := c.answerAttachesSlowly(attachCost)
	c.Network.Heal()
	runWithShortBacklog := func(duration time.Duration) {
		for range duration / attachCost {
			c.RunFor(attachCost)
			require.Less(t, time.Duration(backlog.Len())*attachCost, protocol.HandoffDeadline/4)
		}
	}
	runWithShortBacklog(time.Second)
	joining := c.dialRooms("new", joinCount)
	runWithShortBacklog(time.Second)
	for _, client := range joining {
		require.True(t, client.isOpen)
	}
	assert.Less(t, len(c.host.attachments), roomCount+joinCount+roomCount/2)
	runWithShortBacklog(6 * time.Second)
	assert.Len(t, c.host.attachments, roomCount+joinCount+roomCount)
}

func TestStalledRoomsLeavePartOfTheirLinkToOthers(t *testing.T) {
	const frameSize = 8 << 10
	c := startCluster(t, Config{})
	quiet, stalled := c.openSocket(testRoom), c.dialRooms("stalled", 2*protocol.LinkWindowBytes/protocol.StreamWindowBytes)
	c.RunFor(time.Second)
	c.host.isHolding = true
	for _, client := range stalled {
		client.Conn().Write(encodeFrames(frameSize, protocol.StreamWindowBytes/frameSize))
	}
	a := c.host.attachments[0]
	for index := range 1000 {
		quiet.sendText("edit")
		require.True(t, c.RunUntil(time.Second, func() bool { return len(a.events) == 2+index }))
		a.commitEvents()
	}
}
