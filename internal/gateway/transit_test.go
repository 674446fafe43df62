package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestFrameThatIsSentJustAfterAHandoffHasTheStallTimeout(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.stallEdit(c.moveTestRoom(), alice)
	assert.Empty(t, alice.reason)
}

func TestSessionFrameThatIsSentJustAfterAHandoffHasTheStallTimeout(t *testing.T) {
	if knownissue.ExpectFailure(t, closeHandoffTimeout.reason) {
		return
	}
	c := startCluster(t, Config{})
	alice := c.openSession("")
	c.stallEdit(c.moveTestRoom(), alice)
	assert.Empty(t, alice.reason)
}

func TestFrameThatCrossesTheEpochMessageKeepsTheHandoffDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	alice, target := c.openSession(""), c.addHost()
	target.isHolding = true
	c.host.getLastAttachment().sendRedirect(target)
	c.waitUntil(func() bool { return c.getStream(testRoom).announcedEpoch == 2 })
	require.Len(t, alice.messages, 1, "the epoch message must still be in transit")
	alice.sendText("medit")
	c.RunFor(protocol.HandoffDeadline)
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
}

func TestSessionGetsNoPingAfterAHandoff(t *testing.T) {
	for _, isSending := range []bool{false, true} {
		c := startCluster(t, Config{})
		alice := c.openSession("")
		if isSending {
			alice.sendRawFrame(websocket.OpText, false, "mpart")
		}
		c.RunFor(settleTime)
		s := c.getStream(testRoom).sockets.sockets[0]
		lastActive := s.lastActive
		c.moveTestRoom()
		require.Equal(t, "e2", alice.messages[1])
		assert.Equal(t, lastActive, s.lastActive, "the client sent a pong, isSending=%t", isSending)
	}
}
