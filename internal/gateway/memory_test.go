package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestBlockedDownloadsStayWithinOutputLimitAndComplete(t *testing.T) {
	const workerLimit = 2 << 20
	c := startCluster(t, Config{OutputLimit: 2 * workerLimit})
	clients := c.openSockets(testRoom, 200)
	a, snapshot := c.host.getLastAttachment(), bytes.Repeat([]byte("0123456"), 40_000)
	for index, client := range clients {
		client.Conn().SetReadPaused(true)
		a.sendBlob(a.getSocket(index), snapshot)
	}
	c.RunFor(5 * time.Second)
	bufferedBytes := 0
	for _, s := range c.getStream(testRoom).sockets.sockets {
		bufferedBytes += s.conn.Buffered()
	}
	const bytesInFlight = maxBlobReads * fragmentsPerBlobChunk * maxFragmentSize
	assert.Less(t, bufferedBytes, workerLimit+bytesInFlight)
	assert.GreaterOrEqual(t, c.gateway.sumStatistics().outputBytes, bufferedBytes)

	for _, client := range clients {
		client.Conn().SetReadPaused(false)
	}
	c.RunFor(10 * time.Second)
	for _, client := range clients {
		require.True(t, len(client.messages) == 1 && client.messages[0] == string(snapshot), client.reason)
	}
}

func TestUnreadResponsesStayWithinOutputLimit(t *testing.T) {
	const workerLimit, responseSize, requestCount = 2 << 20, 1 << 20, 8
	c := startCluster(t, Config{OutputLimit: 2 * workerLimit})
	c.host.isHolding = true
	for range requestCount {
		c.sendRaw("GET /rooms/board/a HTTP/1.1\r\nHost: h\r\n\r\n").SetReadPaused(true)
	}
	for a := c.host.getLastAttachment(); a.committedCount < requestCount; {
		a.committedCount++
		a.sendOutputs(protocol.Output{Kind: protocol.OutputResponse, Socket: a.getSocket(a.committedCount - 1), Status: 200, Payload: make([]byte, responseSize)})
	}
	c.RunFor(time.Second)
	assert.InDelta(t, workerLimit, c.gateway.sumStatistics().outputBytes, responseSize)
}

func TestUnreadPongsCloseOnlyTheirSocket(t *testing.T) {
	const limit = 256 << 10
	c := startCluster(t, Config{SocketOutputLimit: limit})
	flooder, other := c.sendRaw(upgradeHead), c.openSocket(testRoom)
	flooder.SetReadPaused(true)
	flooder.Write(bytes.Repeat(websocket.AppendMaskedFrame(nil, websocket.OpPing, true, 1, make([]byte, 125)), 50_000))
	peakBytes := 0
	c.waitUntil(func() bool {
		peakBytes = max(peakBytes, c.getStream(testRoom).output.Used)
		return flooder.Buffered() == 0
	})
	assert.Less(t, peakBytes, 2*limit)
	assert.Equal(t, []string{"open", "open", "close 1013"}, c.host.getLastAttachment().describeEvents())
	assert.True(t, other.isOpen)
}

func TestEndlessFragmentsEndAtFrameSizeLimit(t *testing.T) {
	c := startCluster(t, Config{MaxFrameSize: 5000})
	alice := c.openSocket(testRoom)
	alice.sendRawFrame(websocket.OpText, false, "")
	for range 5000 {
		alice.sendRawFrame(websocket.OpContinuation, false, "")
		alice.sendRawFrame(websocket.OpContinuation, false, "x")
	}
	c.RunFor(time.Second)
	assert.True(t, alice.isOpen)
	alice.sendRawFrame(websocket.OpContinuation, false, "x")
	c.expectClose(alice, protocol.CloseFrameTooLarge, "5000 bytes")
}
