package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startWithheldClose returns a client that its room has closed with 4001, and whose Close frame waits for unread input.
func startWithheldClose(t *testing.T, config Config) (*cluster, *client) {
	c := startCluster(t, config)
	alice := c.openSocket(testRoom)
	c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	alice.Conn().Write(encodeFrames(10_000, 200))
	c.RunFor(settleTime)
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 4001})
	c.RunFor(settleTime)
	require.True(t, alice.isOpen)
	return c, alice
}

func TestWithheldRoomCloseIsNotReplacedForLaterBroadcasts(t *testing.T) {
	c, alice := startWithheldClose(t, Config{SocketOutputLimit: 256 << 10})
	for range 20 {
		c.host.getLastAttachment().sendOutputs(newBroadcast(string(make([]byte, 32<<10))))
		c.RunFor(10 * time.Millisecond)
	}
	c.expectClose(alice, 4001, "")
	assert.Empty(t, alice.messages)
}

func TestHalfClosedClientGetsAWithheldRoomClose(t *testing.T) {
	for name, test := range map[string]struct{ clientCode, expectedCode protocol.CloseCode }{
		"without a Close frame":   {0, 4001},
		"different from the echo": {1000, 4001},
		"equal to the echo":       {4001, protocol.CloseTryAgainLater},
	} {
		t.Run(name, func(t *testing.T) {
			c, alice := startWithheldClose(t, Config{})
			if test.clientCode != 0 {
				alice.Close(test.clientCode, "")
			}
			alice.Conn().(interface{ CloseWrite() }).CloseWrite()
			c.expectClose(alice, test.expectedCode, "")
		})
	}
}

func TestEndOfADrainSendsACloseFrameInsteadOfAWithheldOne(t *testing.T) {
	c, alice := startWithheldClose(t, Config{})
	c.gateway.selectWorker(testRoom).abortRemainingOutput()
	c.expectClose(alice, protocol.CloseTryAgainLater, closePayloadLost.reason)
}

func TestRoomCloseWaitsForTheInputThatBackpressureHasLeftUnread(t *testing.T) {
	for name, test := range map[string]struct {
		isClosing, isReading bool
		expectedCode         protocol.CloseCode
	}{
		"client has closed":    {true, true, 1013},
		"client is silent":     {false, true, 1000},
		"client does not read": {false, false, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			c.host.isHolding = true
			alice.Conn().Write(encodeFrames(10_000, 200))
			if test.isClosing {
				alice.Close(1000, "")
			}
			c.RunFor(settleTime)
			alice.Conn().SetReadPaused(!test.isReading)
			a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1000})
			c.RunFor(500 * time.Millisecond)
			require.Equal(t, test.isReading, alice.isClosed())
			c.RunFor(time.Second)
			require.Zero(t, c.gateway.connectionCount.Load())
			alice.Conn().SetReadPaused(false)
			c.expectClose(alice, test.expectedCode, "")
		})
	}
}

func TestRoomCloseWaitsForTheInputOfASocketThatIsNotPaused(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	alice.Conn().Write(encodeFrames(10_000, 200))
	c.RunFor(settleTime)
	var s *socket
	for _, w := range c.gateway.workers {
		if found := w.socketsByID[a.getSocket(0).ID]; found != nil {
			s = found
		}
	}
	require.True(t, s.isPaused)
	for attempt := 0; s.isPaused; attempt++ {
		require.Less(t, attempt, 200)
		a.commitEvents()
		c.RunFor(settleTime)
	}
	require.True(t, s.hasUncommittedInput())
	// The gateway cannot tell this delay from a Close frame that waits in its kernel for the next read.
	alice.Conn().SetReadPaused(true)
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1000})
	c.RunFor(100 * time.Millisecond)
	alice.Close(1000, "")
	alice.Conn().SetReadPaused(false)
	c.expectClose(alice, protocol.CloseTryAgainLater, "")
}

// A client in the middle of a slow upload cannot write a pong, and may then never read the Close frame behind the ping.
func TestRoomCloseSendsNoPingToAnUploadWithoutBackpressure(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	alice.Conn().Write(encodeFrames(10_000, 1)[:5000])
	c.RunFor(settleTime)
	alice.Conn().SetReadPaused(true)
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 4001})
	c.RunFor(unreadInputTimeout / 2)
	require.Zero(t, c.gateway.connectionCount.Load(), "the Close frame waits for input")
	alice.Conn().SetReadPaused(false)
	c.expectClose(alice, 4001, "")
}

func TestRoomCloseSendsNoPingToAnUploadUnderBackpressure(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	frames := encodeFrames(10_000, 200)
	alice.Conn().Write(frames[:len(frames)-5000])
	c.RunFor(settleTime)
	s := c.getStream(testRoom).sockets.sockets[0]
	require.True(t, s.isPaused)
	conn := &writeRecordingConn{Conn: s.conn}
	s.conn = conn
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 4001})
	c.RunFor(unreadInputTimeout * 3 / 4)
	require.Empty(t, conn.written, "the gateway sent a frame")
	require.False(t, alice.isClosed(), "the Close frame must wait for the rest of the last frame")
	c.RunFor(unreadInputTimeout / 2)
	c.expectClose(alice, 4001, "")
}

// A busy gateway has unread input without any backpressure, because each read is limited.
func TestRoomCloseWaitsForInputThatKeepsArrivingWithoutBackpressure(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	alice.Conn().Write(encodeFrames(4, 2))
	c.RunFor(settleTime)
	alice.Conn().SetReadPaused(true)
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1000})
	for range 10 {
		alice.Conn().Write(encodeFrames(4, 1))
		c.RunFor(settleTime)
	}
	alice.Close(1000, "")
	alice.Conn().SetReadPaused(false)
	c.expectClose(alice, protocol.CloseTryAgainLater, "")
}
