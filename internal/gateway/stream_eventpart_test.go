package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const largeMessageSize = 2 * protocol.MaxFrameSize

var largeType = protocol.RoomType{Name: "large", Settings: (&protocol.TypeSettings{MaxMessageSize: largeMessageSize, RefusalCode: 4400}).Encode()}

func TestStalledLargeMessageDelaysOnlyOtherLargeMessages(t *testing.T) {
	c := startCluster(t, Config{MaxFrameSize: 100_000, LargeMessageLimit: 1})
	clients, a := c.openSockets("large/a", 3), c.host.getLastAttachment()
	large, medium := strings.Repeat("abcdefg", largeMessageSize/7), strings.Repeat("m", 90_000)
	clients[0].sendRawFrame(websocket.OpText, false, large[:200_000])
	c.RunFor(time.Second)
	clients[1].sendText(large, "next")
	c.RunFor(time.Second)
	clients[2].sendText(medium)
	c.RunFor(time.Second)
	assert.Len(t, a.events, 4)
	assert.Equal(t, largeMessageSize, c.gateway.sumStatistics().largeMessageBytes)

	c.expectClose(clients[0], protocol.CloseTryAgainLater, "timeout")
	c.waitUntil(func() bool { return len(a.events) == 7 })
	assert.True(t, string(a.events[5].Payload) == large)
	assert.Equal(t, "next", string(a.events[6].Payload))
	clients[1].sendText(large + "abcdefg")
	c.expectClose(clients[1], 4400, "too large")
}

func TestLargeResponseIsReadAtClientsPace(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	body := strings.Repeat("abcdefg", 100_000)
	sendRequest := func(method string) *rawClient {
		client := c.sendRaw(method + " /rooms/board/a HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n")
		c.RunFor(settleTime)
		a := c.host.getLastAttachment()
		c.host.blobs[1], a.committedCount = []byte(body), len(a.events)
		blob := &protocol.Blob{Host: c.host.Incarnation, Address: c.host.Address, ID: 1, Size: uint64(len(body))}
		a.sendOutputs(protocol.Output{Kind: protocol.OutputBlobResponse, Socket: a.getSocket(len(a.events) - 1), Status: 200, Blob: blob})
		return client
	}
	const head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 700000\r\n\r\n"
	for method, expected := range map[string]string{"GET": head + body, "HEAD": head} {
		client := sendRequest(method)
		client.SetReadPaused(true)
		c.RunFor(time.Second)
		assert.LessOrEqual(t, c.gateway.sumStatistics().outputBytes, fragmentsPerBlobChunk*maxFragmentSize)
		client.SetReadPaused(false)
		c.RunFor(time.Second)
		assert.True(t, client.isClosed && client.received == expected, "%.100q", client.received)
		assert.Empty(t, c.host.blobs)
	}
	client := sendRequest("GET")
	clear(c.host.blobs)
	c.RunFor(time.Second)
	assert.True(t, client.isClosed, "after the loss of the blob")
}
