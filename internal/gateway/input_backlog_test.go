package gateway

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// grantCredit limits the last attachment to one event per intervalMilliseconds.
func (c *cluster) grantCredit(intervalMilliseconds, streamCount uint32) *attachment {
	a := c.host.getLastAttachment()
	a.eventIntervalMilliseconds, a.streamCount = intervalMilliseconds, streamCount
	a.sendOutputs()
	c.RunFor(settleTime)
	return a
}

func TestEditsAndJoinsOvertakeTheBacklogOfAnotherSocket(t *testing.T) {
	c := startCluster(t, Config{})
	flooder, neighbor := c.openSocket(testRoom), c.openSocket(testRoom)
	a := c.grantCredit(100, 1)
	flooder.Conn().Write(encodeFrames(16, 2000))
	c.RunFor(time.Second)
	eventCount := len(a.events)
	neighbor.sendText("edit")
	c.dialSocket(testRoom, "")
	c.RunFor(500 * time.Millisecond)
	assert.Subset(t, a.describeEvents()[eventCount:], []string{"edit", "open"})
}

func TestRelayedValueFromTheBacklogDoesNotOverwriteOneBeingSent(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.grantCredit(0, 2)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}})})
	c.RunFor(settleTime)
	var input []byte
	for _, text := range []string{"cursor 111", "edit", "edit", "cursor 2"} {
		input = websocket.AppendMaskedFrame(input, websocket.OpText, true, 1, []byte(text))
	}
	alice.Conn().Write(input)
	c.RunFor(settleTime)
	var payloads []string
	for _, message := range a.messages {
		for _, value := range message.Presence {
			payloads = append(payloads, string(value.Payload))
		}
	}
	assert.Equal(t, []string{"cursor 2"}, payloads)
}

func TestDeadlineCountsTheWaitForAPostponedRead(t *testing.T) {
	const sendInterval = 50 * time.Millisecond
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.grantCredit(100, 1)
	var lag time.Duration
	for sentCount := 0; !alice.isClosed(); sentCount++ {
		lag = time.Duration(sentCount-len(a.events[1:])) * sendInterval
		require.LessOrEqual(t, lag, stallLimit+sendInterval)
		alice.sendText(strconv.Itoa(sentCount))
		c.RunFor(sendInterval)
	}
	assert.Equal(t, closeStalled.reason, alice.reason)
	assert.Greater(t, lag, stallLimit-stallLimit/readsPerWait)
	for index, payload := range a.describeEvents()[1 : len(a.events)-1] {
		require.Equal(t, strconv.Itoa(index), payload)
	}
}

func TestFloodOnManyGatewaysMeetsBackpressureAndClosesNoSocket(t *testing.T) {
	const streamCount = 40
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 125)
	a := c.grantCredit(20, streamCount)
	for range 256 {
		for _, client := range clients {
			client.Conn().Write(encodeFrames(128, 1))
		}
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(protocol.StallTimeout)
	c.grantCredit(400, streamCount) // the readers lag
	c.RunFor(2 * protocol.StallTimeout)
	assert.Zero(t, countClosed(clients))
	assert.Greater(t, len(a.events), len(clients)+550)
	assert.Less(t, c.getStream(testRoom).input.events.Used, DefaultConfig().RoomInputLimit/streamCount+2*maxReadSize)

	c.host.isHolding = true
	c.RunFor(stallLimit + settleTime)
	assert.Positive(t, countClosed(clients), "sockets with a frame in the stream")
	c.RunFor(protocol.StallTimeout - stallLimit)
	assert.Equal(t, len(clients), countClosed(clients), "backpressure does not excuse a stall")
}

func TestIdleSocketWaitsOneRoundWhenOthersUseUpTheGatewaysShare(t *testing.T) {
	const streamCount = 8
	c := startCluster(t, Config{})
	flooders, neighbor := c.openSockets(testRoom, 10), c.openSocket(testRoom)
	a := c.grantCredit(1, streamCount)
	for _, flooder := range flooders {
		flooder.Conn().Write(encodeFrames(128, 1000))
	}
	c.RunFor(time.Second)
	c.grantCredit(100, streamCount)
	for _, text := range []string{"first", "second"} {
		neighbor.sendText(text)
		c.RunFor(3 * time.Second)
		assert.True(t, slices.Contains(a.describeEvents(), text), text)
	}
	c.grantCredit(0, streamCount)
}

func TestJoinsAndRequestsDoNotUseAGatewaysShareOfTheInputLimit(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.grantCredit(0, 40)
	c.host.isHolding = true
	for range 2 {
		assert.Empty(t, c.sendRaw("POST /rooms/board/a HTTP/1.1\r\nHost: h\r\nContent-Length: 60000\r\n\r\n"+strings.Repeat("x", 60_000)).received)
	}
	alice.sendText("edit")
	c.RunFor(time.Second)
	assert.Equal(t, "edit", string(a.events[len(a.events)-1].Payload))
}

func TestBacklogPrecedesTheCloseOfItsConnection(t *testing.T) {
	const frameCount = 20
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.grantCredit(100, 1)
	alice.Conn().Write(websocket.AppendMaskedFrame(encodeFrames(0, frameCount), websocket.OpClose, true, 1, websocket.EncodeClose(protocol.CloseNormal, "")))
	alice.Conn().Close()
	c.RunFor(3 * time.Second)
	assert.Equal(t, slices.Concat([]string{"open"}, make([]string, frameCount), []string{"close 1000"}), a.describeEvents())
}

func TestPartialMessageAtTheEndOfABacklogIsReserved(t *testing.T) {
	const messageSize = 200_000
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a, message := c.grantCredit(100, 1), encodeFrames(messageSize, 1)
	alice.Conn().Write(append(encodeFrames(16, 20), message[:messageSize]...))
	c.RunFor(3 * time.Second)
	assert.Equal(t, messageSize, c.getStream(testRoom).input.reassembly.Used)
	alice.Conn().Write(message[messageSize:])
	c.RunFor(time.Second)
	assert.Len(t, a.events[len(a.events)-1].Payload, messageSize)
}

// The last message exceeds the socket's share of one read, so a postponed read leaves its end in the kernel.
func TestDeadlineCoversInputThatAPostponedReadLeavesBehind(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSockets(testRoom, 100)[0]
	a := c.grantCredit(500, 1)
	alice.Conn().Write(encodeFrames(16, 15))
	c.RunFor(5 * time.Second)
	alice.sendText("last small frame")
	c.RunFor(settleTime)
	alice.Conn().Write(encodeFrames(30_000, 1))
	sendTime := c.Now()
	require.True(t, c.RunUntil(protocol.StallTimeout, func() bool { return a.hasCommitted("last small frame") }))
	c.host.isHolding = true
	c.expectClose(alice, protocol.CloseTryAgainLater, closeStalled.reason)
	assert.LessOrEqual(t, c.Now().Sub(sendTime), protocol.StallTimeout)
}
