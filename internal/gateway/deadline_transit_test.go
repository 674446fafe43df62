package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	c := startCluster(t, Config{})
	alice := c.openSession("")
	target := c.moveTestRoom()
	alice.sendText("p" + alice.messages[1])
	c.stallEdit(target, alice)
	assert.Empty(t, alice.reason)
}

func TestSessionFrameWithoutAnEchoBeforeItKeepsTheHandoffDeadline(t *testing.T) {
	for name, messages := range map[string][]string{
		"no echo":                  {"medit"},
		"ordinary ping":            {"p", "medit"},
		"echo of an earlier epoch": {"pe1", "medit"},
		"echo behind the frame":    {"medit", "pe2"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSession("")
			c.moveTestRoom().isHolding = true
			alice.sendText(messages...)
			c.RunFor(protocol.HandoffDeadline)
			assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
		})
	}
}

func TestEchoEndsNoLaterHandoff(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSession("")
	second, third := c.moveTestRoom(), c.addHost()
	third.onAttach = ignoreAttach
	third.isHolding = true
	second.getLastAttachment().sendRedirect(third)
	c.RunFor(settleTime)
	alice.sendText("pe2", "medit")
	c.RunFor(settleTime)
	third.acceptAttach(third.getLastAttachment())
	c.RunFor(protocol.HandoffDeadline - settleTime)
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
}

func TestTracingSocketGetsNoPingAfterAHandoff(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	s := c.getStream(testRoom).sockets.sockets[0]
	conn := &writeRecordingConn{Conn: s.conn}
	s.conn = conn
	s.tracesEpochs = true
	c.moveTestRoom()
	assert.Equal(t, websocket.AppendFrame(nil, websocket.OpPong, []byte("e2")), conn.written)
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

func TestEchoBehindAnUncommittedVolatileMessageAppliesOnlyToLaterFrames(t *testing.T) {
	for name, test := range map[string]struct {
		messages       []string
		expectedReason string
	}{
		"frame behind the echo":    {[]string{"vcursor", "pe2", "medit"}, ""},
		"frame before the echo":    {[]string{"vcursor", "medit", "pe2"}, closeHandoffTimeout.reason},
		"volatile before the echo": {[]string{"vcursor", "vcursor", "pe2", "medit"}, closeHandoffTimeout.reason},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSession("")
			target := c.moveTestRoom()
			target.isHolding = true
			alice.sendText(test.messages...)
			c.RunFor(settleTime)
			target.getLastAttachment().committedCount++
			target.getLastAttachment().sendOutputs()
			c.RunFor(protocol.HandoffDeadline - settleTime)
			assert.Equal(t, test.expectedReason, alice.reason)
		})
	}
}

func TestFrameBehindAnEchoHasTheDeadlineOfTheNextHandoff(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSession("")
	second, third := c.moveTestRoom(), c.addHost()
	second.isHolding = true
	third.isHolding = true
	alice.sendText("pe2", "medit")
	c.RunFor(settleTime)
	second.getLastAttachment().sendRedirect(third)
	c.RunFor(protocol.HandoffDeadline - settleTime)
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
}

func TestPlainFrameAfterAHandoffHasTheStallTimeoutBehindOneWithoutOutput(t *testing.T) {
	c := startCluster(t, Config{})
	alice, target := c.openSocket(testRoom), c.addHost()
	c.host.isHolding = true
	target.isHolding = true
	alice.sendText("cursor")
	c.RunFor(settleTime)
	c.host.getLastAttachment().sendRedirect(target)
	c.RunFor(settleTime)
	target.getLastAttachment().commitEvents()
	alice.sendText("edit")
	c.RunFor(protocol.HandoffDeadline)
	assert.Empty(t, alice.reason)
}
