package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// runSlowTurns makes h answer one event of its last attachment per turnDuration, and grant the credit that a real host would.
func (h *scriptedHost) runSlowTurns(turnDuration time.Duration) {
	var credit flow.Credit
	var arrivalTimes []env.Instant
	h.isHolding = true
	a := h.getLastAttachment()
	env.Repeat(h.process, turnDuration, func() {
		events, now := a.events, h.process.Now()
		for len(arrivalTimes) < len(events) {
			arrivalTimes = append(arrivalTimes, now.Add(-turnDuration))
		}
		if a.committedCount < len(events) {
			credit.AddSample(now.Sub(arrivalTimes[a.committedCount]), turnDuration, now)
			a.eventIntervalMilliseconds = uint32(credit.GetInterval().Milliseconds())
			a.events = events[:a.committedCount+1]
			a.commitEvents()
			a.events = events
		}
	})
}

func (c *cluster) postBody(body string) *rawClient {
	r := new(rawClient)
	r.Conn = c.clientProcess.Dial(gatewayAddress, r)
	r.Write(fmt.Appendf(nil, "POST /rooms/%s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", testRoom, len(body), body))
	c.conns = append(c.conns, r.Conn)
	return r
}

func (a *attachment) hasCommitted(description string) bool {
	return slices.Contains(a.describeEvents()[:a.committedCount], description)
}

func TestBurstOfCostlyFramesBarelyDelaysAnotherSocket(t *testing.T) {
	c := startCluster(t, Config{})
	sender, neighbor := c.openSocket(testRoom), c.openSocket(testRoom)
	c.host.runSlowTurns(50 * time.Millisecond)
	sender.Conn().Write(encodeFrames(16, 300))
	c.RunFor(200 * time.Millisecond)
	neighbor.sendText("edit")
	c.RunFor(1500 * time.Millisecond)
	assert.True(t, c.host.getLastAttachment().hasCommitted("edit"))
}

func TestJoinsOfASlowRoomAreNotAdmittedOnlyToTimeOut(t *testing.T) {
	const gatewayCount, openDuration = 16, 30 * time.Millisecond
	c := startCluster(t, Config{})
	editor := c.openSocket(testRoom)
	c.host.runSlowTurns(gatewayCount * openDuration)
	joining := c.openSockets(testRoom, 35)
	editor.sendText("edit")
	c.RunFor(joinTimeout)
	assert.Zero(t, countClosed(append(joining, editor)))
	assert.Equal(t, 2+len(joining), c.host.getLastAttachment().committedCount)
}

func TestEditsOvertakeABurstOfRequestsAndExpiredOnesNeverRun(t *testing.T) {
	c := startCluster(t, Config{})
	editor := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.runSlowTurns(50 * time.Millisecond)
	var requests []*rawClient
	for range 1000 {
		requests = append(requests, c.postBody("request"))
	}
	c.RunFor(time.Second)
	editor.sendText("edit")
	c.RunFor(1500 * time.Millisecond)
	assert.True(t, a.hasCommitted("edit"))

	c.RunFor(protocol.StallTimeout - 2500*time.Millisecond)
	countResponses := func(status string) int {
		return slicesx.Count(requests, func(r *rawClient) bool { return strings.HasPrefix(r.received, "HTTP/1.1 "+status) })
	}
	assert.Equal(t, len(requests), countResponses("200")+countResponses("504"))
	eventCount := len(a.events)
	c.RunFor(2 * time.Second)
	assert.Equal(t, eventCount, len(a.events), "events that the host has received")
	assert.Equal(t, eventCount, a.committedCount)
}

func TestUploadsAtTheirLimitDoNotPauseSockets(t *testing.T) {
	const limit = 64 << 10
	c := startCluster(t, Config{RoomInputLimit: limit})
	editor := c.openSocket(testRoom)
	c.host.isHolding = true
	c.postBody(strings.Repeat("x", limit))
	c.RunFor(time.Second)
	excess := c.postBody("x")
	editor.sendText("edit")
	c.RunFor(settleTime)
	assert.Contains(t, excess.received, "503")
	assert.True(t, slices.Contains(c.host.getLastAttachment().describeEvents(), "edit"))
}

func TestLargeFramesOfABlockedShardDelayNoOtherRoom(t *testing.T) {
	const frameSize = 1 << 20
	c := startCluster(t, Config{})
	clientsByShard, attachments := map[protocol.ShardID][]*client{}, map[*client]*attachment{}
	for index := range 200 {
		if room := protocol.RoomID(fmt.Sprint("board/", index)); c.gateway.selectWorker(room) == c.gateway.workers[0] {
			client, shard := c.openSocket(string(room)), room.Shard(testShardCount)
			clientsByShard[shard] = append(clientsByShard[shard], client)
			attachments[client] = c.host.getLastAttachment()
		}
	}
	shards := slices.Sorted(maps.Keys(clientsByShard))
	blocked, healthy := clientsByShard[shards[0]], clientsByShard[shards[1]]
	require.Greater(t, len(blocked), protocol.LinkWindowBytes/frameSize)
	c.host.isHolding = true
	for _, client := range blocked[1:] {
		client.Conn().Write(encodeFrames(frameSize, 1))
	}
	c.RunFor(4 * time.Second)
	healthy[0].Conn().Write(encodeFrames(frameSize, 1))
	blocked[0].sendText("edit")
	c.RunFor(time.Second)
	assert.Len(t, attachments[healthy[0]].events, 2, "a large frame in another shard")
	assert.Len(t, attachments[blocked[0]].events, 2, "a small frame in the same shard")
}

func TestOnlyFrameOfASocketKeepsItsDeadlinesUnderBackpressure(t *testing.T) {
	for _, deadline := range []time.Duration{protocol.HandoffDeadline, protocol.StallTimeout} {
		c := startCluster(t, Config{RoomInputLimit: 4 << 10})
		uploaders, quiet, target := c.openSockets(testRoom, 150), c.openSocket(testRoom), c.addHost()
		owner := c.host
		owner.runSlowTurns(100 * time.Millisecond)
		for _, uploader := range uploaders {
			uploader.Conn().Write(encodeFrames(900, 1))
		}
		c.RunFor(settleTime)
		quiet.sendText("edit")
		if deadline == protocol.HandoffDeadline {
			target.isHolding = true
			owner.getLastAttachment().sendRedirect(target)
			owner = target
			c.RunFor(settleTime)
			owner.runSlowTurns(100 * time.Millisecond)
		}
		c.RunFor(deadline - settleTime)
		assert.True(t, quiet.code == protocol.CloseTryAgainLater || owner.attachments[0].hasCommitted("edit"), deadline)
	}
}

func TestHandoffDeadlineCountsFromTheLastTaggedBroadcast(t *testing.T) {
	c := startCluster(t, Config{})
	recipient, other := c.openSocket(testRoom), c.openSocket(testRoom)
	a, target := c.host.getLastAttachment(), c.addHost()
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetTags, Socket: a.getSocket(0), Tags: []string{"child"}})
	c.host.isHolding = true
	recipient.sendText("edit")
	other.sendText("edit")
	c.RunFor(3 * time.Second)
	a.sendOutputs(newBroadcast("output", "child"))
	a.sendRedirect(target)
	c.RunFor(time.Second)
	assert.True(t, recipient.isOpen)
	assert.Equal(t, protocol.CloseTryAgainLater, other.code)
}

func TestHandoffDeadlineCountsFromTheLastAcknowledgment(t *testing.T) {
	c := startCluster(t, Config{})
	editor := c.dialSocket(testRoom, subprotocol.Name)
	c.RunFor(settleTime)
	a, target := c.host.getLastAttachment(), c.addHost()
	c.host.isHolding = true
	editor.sendText("mfirst", "msecond")
	c.RunFor(3 * time.Second)
	a.committedCount++
	a.sendOutputs()
	a.sendRedirect(target)
	c.RunFor(time.Second)
	assert.True(t, editor.isOpen)
	assert.Contains(t, editor.messages, "a2")
}

func TestHalfClosedClientGetsItsResponse(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	request := c.postBody("body")
	request.Conn.(interface{ CloseWrite() }).CloseWrite()
	c.RunFor(settleTime)
	require.NotEmpty(t, c.host.attachments)
	c.host.getLastAttachment().commitEvents()
	c.RunFor(settleTime)
	assert.Contains(t, request.received, "200 OK")
	assert.True(t, request.isClosed)
}

// startBusyRoom queues a round of 40 frames, from 20 sockets.
func startBusyRoom(t *testing.T) *cluster {
	c := startCluster(t, Config{})
	editors := c.openSockets(testRoom, 20)
	for range 10 { // An unused event limit returns to its initial value.
		editors[0].sendText("edit")
		c.RunFor(settleTime)
	}
	c.host.isHolding = true
	for _, editor := range editors {
		editor.Conn().Write(encodeFrames(16, 50))
	}
	c.RunFor(time.Second)
	return c
}

func TestRequestsGetHalfOfARoundOfBusySockets(t *testing.T) {
	c := startBusyRoom(t)
	for range 100 {
		c.postBody("request")
	}
	c.RunFor(time.Second)
	assert.EqualValues(t, 40, c.getStream(testRoom).unsentRequestCount)
}

func TestBusySocketsDoNotReduceTheJoinsOfARound(t *testing.T) {
	joining := startBusyRoom(t).openSockets(testRoom, 100)
	assert.Equal(t, maxPendingOpens, slicesx.Count(joining, func(client *client) bool { return client.isOpen }))
}

func TestPingBehindUncommittedFramesIsAnsweredAtOnceAndOnlyOnce(t *testing.T) {
	c := startCluster(t, Config{})
	r := new(rawClient)
	r.Conn = c.clientProcess.Dial(gatewayAddress, r)
	c.conns = append(c.conns, r.Conn)
	r.Write(fmt.Appendf(nil, "GET /rooms/%s HTTP/1.1\r\nHost: h\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"+
		"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n", testRoom))
	c.RunFor(time.Second)
	c.host.isHolding = true
	r.Write(websocket.AppendMaskedFrame(encodeFrames(16, 20), websocket.OpPing, true, 1, []byte("payload")))
	c.RunFor(time.Second)
	assert.Contains(t, r.received, "payload")
	c.host.runSlowTurns(time.Millisecond)
	c.RunFor(time.Second)
	assert.Equal(t, 21, c.host.getLastAttachment().committedCount)
	assert.Equal(t, 1, strings.Count(r.received, "payload"))
}
