package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func (h *scriptedHost) addBlob(size int) *protocol.Blob {
	blob := &protocol.Blob{Host: h.Incarnation, Address: h.Address, ID: uint64(len(h.blobs) + 1), Size: uint64(size)}
	h.blobs[blob.ID] = make([]byte, size)
	return blob
}

func (a *attachment) sendBlobs(key protocol.SocketKey, sizes ...int) {
	for _, size := range sizes {
		a.sendOutputs(protocol.Output{Kind: protocol.OutputSend, Socket: key, Blob: a.host.addBlob(size)})
	}
}

// requestUnreadResponse returns a paused client, to whose request the room has answered with size bytes.
func (c *cluster) requestUnreadResponse(room protocol.RoomID, size int) *rawClient {
	c.host.isHolding = true
	defer func() { c.host.isHolding = false }()
	r := new(rawClient)
	r.Conn = c.clientProcess.Dial(gatewayAddress, r)
	c.conns = append(c.conns, r.Conn)
	r.Write(fmt.Appendf(nil, "GET /rooms/%s HTTP/1.1\r\nHost: h\r\n\r\n", room))
	c.RunFor(settleTime)
	r.SetReadPaused(true)
	a := c.host.byStream[c.getStream(room).id]
	require.True(c.t, a != nil && a.committedCount < len(a.events), "the request was refused: %s", r.received)
	a.committedCount++
	a.sendOutputs(protocol.Output{Kind: protocol.OutputResponse, Socket: a.getSocket(a.committedCount - 1), Status: 200, Payload: make([]byte, size)})
	c.RunFor(settleTime)
	return r
}

// readSlowly reads about one window every 5 s, until the client has over size bytes or is closed.
func (c *cluster) readSlowly(r *rawClient, size int) {
	for len(r.received) <= size && !r.isClosed {
		r.SetReadPaused(true)
		c.RunFor(5 * time.Second)
		r.SetReadPaused(false)
		expectedSize := min(size+1, len(r.received)+c.Network.WindowSize)
		c.waitUntil(func() bool { return len(r.received) >= expectedSize || r.isClosed })
	}
	c.RunFor(settleTime)
}

func (r *rawClient) getBodySize() int {
	_, body, _ := strings.Cut(r.received, "\r\n\r\n")
	return len(body)
}

func TestOpenWhoseSnapshotIsAlwaysLostCloses(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	for range 100 {
		if a.committedCount < len(a.events) && !alice.isClosed() {
			a.committedCount = len(a.events)
			key, blob := a.getSocket(a.committedCount-1), c.host.addBlob(1<<20)
			clear(c.host.blobs)
			repeatableAccept := protocol.Output{Kind: protocol.OutputAccept, Socket: key, Payload: []byte{1}}
			a.sendOutputs(repeatableAccept, protocol.Output{Kind: protocol.OutputSend, Socket: key, Blob: blob})
		}
		c.RunFor(settleTime)
	}
	assert.Equal(t, closePayloadLost.reason, alice.reason)
	assert.Len(t, a.events, 2*(1+maxOpenRepetitions))
}

func TestSocketWithUnreadBlobsIsPausedAndThenClosed(t *testing.T) {
	c := startCluster(t, Config{SocketOutputLimit: 1 << 20})
	clients, a := c.openSockets(testRoom, 1), c.host.getLastAttachment()
	alice := clients[0]
	alice.Conn().SetReadPaused(true)
	for _, message := range []string{"behind one blob", "behind two blobs"} {
		a.sendBlobs(a.getSocket(0), 2<<20)
		c.RunFor(time.Second)
		alice.sendText(message)
		c.RunFor(time.Second)
	}
	require.Equal(t, []string{"open", "behind one blob"}, a.describeEvents())
	alice.Conn().SetReadPaused(false)
	c.RunFor(time.Second)
	require.Len(t, a.events, 3)
	require.Len(t, alice.messages, 2)

	alice.Conn().SetReadPaused(true)
	a.sendBlobs(a.getSocket(0), 2<<20)
	for range 7 {
		alice.sendText("alive")
		c.RunFor(10 * time.Second)
	}
	assert.Contains(t, a.describeEvents(), "close 1013")
	assert.Zero(t, len(c.host.blobs))
}

func TestBlobIsRenewedWhileItWaitsBehindOtherOutput(t *testing.T) {
	const size = 2 << 20
	c := startCluster(t, Config{})
	r := c.sendRaw(upgradeHead)
	r.SetReadPaused(true)
	a, lastReadTime := c.host.getLastAttachment(), c.Now()
	var lengths []uint64
	c.host.editBlobData = func(read *protocol.BlobRead, _ *protocol.BlobData) {
		assert.Less(t, c.Now().Sub(lastReadTime), 2*protocol.BlobRenewalInterval)
		lastReadTime = c.Now()
		lengths = append(lengths, read.Length)
	}
	a.sendOutputs(newBroadcast(strings.Repeat("x", size)))
	a.sendBlobs(a.getSocket(0), 100)
	c.RunFor(10 * time.Second)
	c.readSlowly(r, size)
	assert.Subset(t, lengths, []uint64{0, 1, 100})
}

func TestUnreadResponsesDoNotFailTheRequestsOfOtherRooms(t *testing.T) {
	const workerLimit, size = 4 << 20, 1 << 20
	c := startCluster(t, Config{OutputLimit: 2 * workerLimit})
	w, otherRoom := c.gateway.selectWorker(testRoom), protocol.RoomID("board/b")
	for c.gateway.selectWorker(otherRoom) != w {
		otherRoom += "c"
	}
	for range 6 {
		c.requestUnreadResponse(testRoom, size)
	}
	other := c.requestUnreadResponse(otherRoom, size)
	c.requestUnreadResponse(testRoom, size)
	assert.LessOrEqual(t, w.output.Used, workerLimit)
	other.SetReadPaused(false)
	c.RunFor(time.Second)
	assert.Equal(t, size, other.getBodySize())
}

func TestStalledResponsesAreResetAtTheRoomOutputLimit(t *testing.T) {
	c := startCluster(t, Config{RoomOutputLimit: 2 << 20})
	var clients []*rawClient
	for range 4 {
		clients = append(clients, c.requestUnreadResponse(testRoom, 1<<20))
	}
	c.RunFor(responseStallTimeout + time.Second)
	for _, r := range clients {
		r.SetReadPaused(false)
	}
	c.RunFor(time.Second)
	assert.Equal(t, 2, slicesx.Count(clients, func(r *rawClient) bool { return r.isClosed }))
}

func TestResponseTimesOutOnlyWithoutProgress(t *testing.T) {
	const size = 2 << 20
	c := startCluster(t, Config{})
	stalled, steady, start := c.requestUnreadResponse(testRoom, size), c.requestUnreadResponse(testRoom, size), c.Now()
	c.readSlowly(steady, size)
	require.Greater(t, c.Now().Sub(start), c.gateway.config.PeerTimeout)
	assert.Equal(t, size, steady.getBodySize())
	stalled.SetReadPaused(false)
	c.RunFor(time.Second)
	assert.True(t, stalled.isClosed)
}

// expectBeforeExit starts a shutdown, and expects check to hold when that ends.
func (c *cluster) expectBeforeExit(check func() bool) (waitForExit func()) {
	isDone := false
	c.gateway.Shutdown(func(error) {
		isDone = true
		assert.True(c.t, check(), "the transfer was cut off")
	})
	return func() { require.True(c.t, c.RunUntil(30*time.Second, func() bool { return isDone })) }
}

func TestDrainWaitsForTransfersThatMakeProgress(t *testing.T) {
	const size = 2 << 20
	t.Run("socket", func(t *testing.T) {
		c := startCluster(t, Config{})
		r := c.sendRaw(upgradeHead)
		r.SetReadPaused(true)
		a := c.host.getLastAttachment()
		a.sendBlobs(a.getSocket(0), size)
		c.RunFor(settleTime)
		waitForExit := c.expectBeforeExit(func() bool { return len(r.received) > size && strings.HasSuffix(r.received, closeDraining.reason) })
		c.readSlowly(r, size)
		waitForExit()
	})
	t.Run("response", func(t *testing.T) {
		c := startCluster(t, Config{})
		r := c.requestUnreadResponse(testRoom, size)
		waitForExit := c.expectBeforeExit(func() bool { return r.getBodySize() >= size-c.Network.WindowSize }) // The kernel sends the rest.
		c.readSlowly(r, size)
		waitForExit()
		assert.Equal(t, size, r.getBodySize())
	})
	t.Run("request body", func(t *testing.T) {
		c := startCluster(t, Config{})
		r := c.sendRaw("POST /rooms/board/a HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\n")
		waitForExit := c.expectBeforeExit(func() bool { return strings.HasSuffix(r.received, "xxxx") })
		for range 4 {
			c.RunFor(10 * time.Second)
			r.Write([]byte("x"))
		}
		waitForExit()
	})
}

func TestDrainEndsDespiteStalledTransfers(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom).Conn().SetReadPaused(true)
	a := c.host.getLastAttachment()
	a.sendBlobs(a.getSocket(0), 1<<20)
	c.requestUnreadResponse(testRoom, 1<<20)
	upload := c.sendRaw("POST /rooms/board/a HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\n")
	c.expectBeforeExit(func() bool { return strings.HasPrefix(upload.received, "HTTP/1.1 503") && len(c.host.blobs) == 0 })()
}

func TestRepeatedOpenDiscardsTheRelayOfTheFirst(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	key, blob := a.getSocket(0), c.host.addBlob(1<<20)
	clear(c.host.blobs)
	a.committedCount = 1
	accept := protocol.Output{Kind: protocol.OutputAccept, Socket: key}
	accept.MarkRepeatable(2, false)
	relay := protocol.Output{Kind: protocol.OutputSetRelay, Socket: key, Payload: wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}})}
	a.sendOutputs(accept, relay, protocol.Output{Kind: protocol.OutputSend, Socket: key, Blob: blob})
	c.RunFor(settleTime)
	c.host.isHolding = false
	a.commitEvents()
	alice.sendText("cursor")
	c.RunFor(settleTime)
	require.Equal(t, []string{"open", "close 1006", "open", "cursor"}, a.describeEvents())
}
