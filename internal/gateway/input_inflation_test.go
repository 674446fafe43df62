package gateway

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// encodeBomb returns a frame that inflates to mebibyteCount MiB.
func encodeBomb(mebibyteCount int) []byte {
	payload := bytes.Repeat(deflate.CompressSegment(make([]byte, 1<<20), deflate.FullWindow), mebibyteCount)
	return websocket.AppendMaskedFrame(nil, websocket.MarkCompressed(websocket.OpBinary), true, 1, deflate.TrimSegment(payload))
}

func TestInflatedMessagesKeepTheirOrderAndPrecedeEveryEnd(t *testing.T) {
	for name, test := range map[string]struct {
		endSocket func(*cluster, *client)
		lastEvent string
	}{
		"close":           {func(_ *cluster, alice *client) { alice.Close(protocol.CloseNormal, "") }, "close 1000"},
		"lost connection": {func(_ *cluster, alice *client) { alice.Abort() }, "close 1006"},
		"drain":           {func(c *cluster, _ *client) { c.getStream(testRoom).sockets.sockets[0].beginDrain(closeDraining) }, "close 1012"},
	} {
		c := startCluster(t, Config{Compression: true})
		alice := c.openCompressingSocket(testRoom)
		c.process.ComputeLatency = simenv.Latency{Min: 200 * time.Millisecond, Max: 300 * time.Millisecond}
		messages := []string{"a", generateJSON(1, 100_000), "b", "", strings.Repeat("c", 1<<20), generateJSON(2, 5_000), generateJSON(3, 40_000)}
		alice.sendText(messages...)
		c.RunFor(150 * time.Millisecond)
		a := c.host.getLastAttachment()
		assert.Equal(t, []string{"open", "a"}, a.describeEvents(), name)
		test.endSocket(c, alice)
		c.RunFor(2 * time.Second)
		assert.True(t, slices.Equal(slices.Concat([]string{"open"}, messages, []string{test.lastEvent}), a.describeEvents()), name)
	}
}

func TestSizeLimitCountsInflatedBytes(t *testing.T) {
	for _, limit := range []int{100, 5_000, 200_000} {
		c := startCluster(t, Config{Compression: true, MaxFrameSize: limit})
		alice := c.openCompressingSocket(testRoom)
		alice.Send(generateRandomBytes(limit), true)
		alice.sendText(strings.Repeat("a", limit), strings.Repeat("a", limit+1), "later")
		c.expectClose(alice, protocol.CloseFrameTooLarge, "the limit is")
		c.RunFor(settleTime)
		expected := []string{"open", string(generateRandomBytes(limit)), strings.Repeat("a", limit), "close 1009"}
		assert.True(t, slices.Equal(expected, c.host.getLastAttachment().describeEvents()), "limit %d", limit)
	}
}

func TestInflatedTextMustBeUTF8(t *testing.T) {
	c := startCluster(t, Config{Compression: true})
	for _, size := range []int{10, 100_000} {
		alice := c.openCompressingSocket(testRoom)
		alice.sendText(generateJSON(1, size) + "\xff")
		c.expectClose(alice, protocol.CloseInvalidUTF8, "UTF-8")
	}
}

func TestCompressedMessageNeedsNegotiation(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openCompressingSocket(testRoom)
	alice.Conn().Write(encodeBomb(1))
	c.expectClose(alice, protocol.CloseProtocolError, "")
}

func TestBombDelaysNoOtherSocketAndReservesLittle(t *testing.T) {
	c := startCluster(t, Config{Compression: true})
	attacker, alice := c.openCompressingSocket("large/a"), c.openCompressingSocket("large/a")
	c.process.ComputeLatency = simenv.Latency{Min: time.Second, Max: time.Second}
	attacker.Conn().Write(encodeBomb(200))
	c.RunFor(200 * time.Millisecond)
	alice.sendText("edit")
	c.RunFor(settleTime)
	assert.Equal(t, []string{"open", "open", "edit"}, c.host.getLastAttachment().describeEvents())
	input := &c.getStream("large/a").input
	assert.Equal(t, DefaultConfig().MaxFrameSize, input.reassembly.Used+input.largeMessages.Used)
	c.expectClose(attacker, 4400, "the limit is")
}

func TestLargeInflatedMessagesWaitForTheirBudget(t *testing.T) {
	const mebibyteCount, socketCount = 5, 3
	c := startCluster(t, Config{Compression: true, LargeMessageLimit: 2 << 20, InputLimit: 1 << 30, RoomInputLimit: 100 << 20})
	var clients []*client
	for range socketCount {
		clients = append(clients, c.openCompressingSocket("large/a"))
	}
	c.host.isHolding = true
	for _, client := range clients {
		client.Conn().Write(encodeBomb(mebibyteCount))
	}
	a := c.host.getLastAttachment()
	for count := 1; count <= socketCount; count++ {
		c.RunFor(time.Second)
		assert.Equal(t, mebibyteCount<<20, c.gateway.sumStatistics().largeMessageBytes)
		require.Len(t, a.events, socketCount+count)
		assert.True(t, bytes.Equal(make([]byte, mebibyteCount<<20), a.events[len(a.events)-1].Payload))
		a.commitEvents()
	}
}

func TestInputLimitsCountInflatedBytes(t *testing.T) {
	const roomLimit, socketCount, messageCount = 100_000, 30, 4
	for _, size := range []int{15_000, 60_000} {
		c := startCluster(t, Config{Compression: true, MaxFrameSize: 60_000, RoomInputLimit: roomLimit, RoomReassemblyLimit: 100_000})
		var clients []*client
		for range socketCount {
			clients = append(clients, c.openCompressingSocket(testRoom))
		}
		c.host.isHolding = true
		for _, client := range clients {
			client.sendText(slices.Repeat([]string{strings.Repeat("a", size)}, messageCount)...)
		}
		c.RunFor(time.Second)
		assert.Less(t, c.gateway.sumStatistics().inputBytes, 3*roomLimit)
		a := c.host.getLastAttachment()
		c.host.isHolding = false
		a.commitEvents()
		c.RunFor(5 * time.Second)
		assert.Len(t, a.events, socketCount*(1+messageCount))
		assert.False(t, slices.ContainsFunc(clients, (*client).isClosed))
	}
}

func TestEarlyDecoderInflatesOnlyPrefixesUpToItsLimit(t *testing.T) {
	decoder, bomb := newEarlyDecoder(deflate.FullWindow), encodeBomb(1)
	messageCount := 0
	for ; messageCount < 1000; messageCount++ {
		message, _, err := decoder.Decode(bytes.Clone(bomb))
		if err != nil {
			break
		}
		require.Len(t, message.Payload, maxEarlyPrefixSize)
	}
	assert.Positive(t, messageCount)
	assert.Less(t, messageCount, maxEarlyInputSize/maxEarlyPrefixSize)
}
