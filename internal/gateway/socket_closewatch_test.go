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
