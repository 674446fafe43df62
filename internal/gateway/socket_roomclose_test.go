package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// newRoomClose closes the first socket, with the reason that would confirm its messages.
func (a *attachment) newRoomClose(code protocol.CloseCode) protocol.Output {
	return protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: code, Payload: []byte(protocol.CloseReasonCommitted)}
}

func (c *cluster) expectUnconfirmedClose(client *client, code protocol.CloseCode) {
	c.expectClose(client, code, "")
	assert.False(c.t, strings.HasPrefix(client.reason, protocol.CloseReasonCommitted), "the room's close looks like a confirmation")
}

func TestEchoRepeatsTheCodeAndReasonOfTheClient(t *testing.T) {
	for _, test := range []struct {
		code   protocol.CloseCode
		reason string
	}{{1000, "client done"}, {4000, ""}, {1000, protocol.CloseReasonCommitted}, {protocol.CloseNoStatus, ""}} {
		c := startCluster(t, Config{})
		alice := c.openSocket(testRoom)
		alice.Close(test.code, test.reason)
		c.expectClose(alice, test.code, "")
		assert.Equal(t, test.reason, alice.reason)
	}
}

func TestRoomCannotProduceAConfirmation(t *testing.T) {
	const confirmation = protocol.CloseReasonCommitted
	for name, test := range map[string]struct {
		code, expectedCode protocol.CloseCode
		reason             string
	}{
		"the reason":                 {1000, 1000, confirmation},
		"with an invalid byte":       {1000, 1000, "\xff" + confirmation},
		"with a suffix that is cut":  {1000, 1000, confirmation + strings.Repeat("\xff", websocket.MaxCloseReasonSize) + "suffix"},
		"a Close frame without code": {protocol.CloseNoStatus, protocol.CloseTryAgainLater, ""},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: test.code, Payload: []byte(test.reason)})
			c.expectUnconfirmedClose(alice, test.expectedCode)
		})
	}
}

func TestRoomCloseThatCrossesTheClientsCloseConfirmsNothing(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	alice.Conn().SetReadPaused(true)
	a.sendOutputs(a.newRoomClose(1000))
	c.RunFor(settleTime)
	require.True(t, alice.isOpen)

	alice.sendText("edit")
	alice.Close(1000, protocol.CloseReasonCommitted)
	alice.Conn().SetReadPaused(false)
	c.expectUnconfirmedClose(alice, 1000)
	require.NotContains(t, a.describeEvents(), "edit")
}

func TestRoomCloseConfirmsNoDiscardedFrame(t *testing.T) {
	for name, test := range map[string]struct {
		frameSize, frameCount              int
		clientCode, roomCode, expectedCode protocol.CloseCode
	}{
		"equal to the client's code":       {4, 1, 1000, 1000, 1013},
		"application code":                 {4, 1, 4000, 4000, 1013},
		"Close frame in the backlog":       {4, 50, 1000, 1000, 1013},
		"Close frame unread":               {10_000, 200, 1000, 1000, 1013},
		"equal to the code of a drain":     {4, 1, 0, 1012, 1013},
		"code of a drain without frames":   {4, 0, 0, 1012, 1012},
		"different from the client's code": {4, 50, 1000, 4000, 4000},
		"client has not closed":            {4, 50, 0, 1000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.grantCredit(100, 1)
			c.host.isHolding = true
			input := encodeFrames(test.frameSize, test.frameCount)
			if test.clientCode != 0 {
				input = websocket.AppendMaskedFrame(input, websocket.OpClose, true, 1, websocket.EncodeClose(test.clientCode, ""))
			}
			alice.Conn().Write(input)
			c.RunFor(settleTime)
			a.commitEvents(a.newRoomClose(test.roomCode))
			c.expectUnconfirmedClose(alice, test.expectedCode)
		})
	}
}

type writeRecordingConn struct {
	env.Conn
	written []byte
}

func (c *writeRecordingConn) Write(data []byte) {
	c.written = append(c.written, data...)
	c.Conn.Write(data)
}

func TestHalfClosedClientGetsALargeReplyThatPrecedesTheRoomsClose(t *testing.T) {
	for name, isHalfClosed := range map[string]bool{"without FIN": false, "with FIN": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			alice.Conn().SetReadPaused(true)
			reply := strings.Repeat("x", 1<<20)
			a.sendBlob(a.getSocket(0), []byte(reply))
			a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 4001})
			c.RunFor(settleTime)
			alice.Close(protocol.CloseNormal, "")
			if isHalfClosed {
				alice.Conn().(interface{ CloseWrite() }).CloseWrite()
			}
			c.RunFor(settleTime)
			alice.Conn().SetReadPaused(false)
			c.waitUntil(alice.isClosed)
			require.True(t, slices.Equal(alice.messages, []string{reply}) && alice.code == 4001,
				"the client got %d messages and the code %d", len(alice.messages), alice.code)
		})
	}
}

func TestRoomCloseBehindOutputConfirmsNoLaterFrame(t *testing.T) {
	for name, test := range map[string]struct {
		frameCount               int
		clientCode, expectedCode protocol.CloseCode
	}{
		"equal to the echo":       {1, 1000, 1013},
		"different from the echo": {1, 4000, 1000},
		"no discarded frame":      {0, 1000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			alice.Conn().SetReadPaused(true)
			a.sendOutputs(newSend(a.getSocket(0), string(make([]byte, 1<<20))), protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1000})
			c.RunFor(5 * time.Second)
			alice.Conn().Write(encodeFrames(4, test.frameCount))
			alice.Close(test.clientCode, "")
			c.RunFor(settleTime)
			alice.Conn().SetReadPaused(false)
			c.expectClose(alice, test.expectedCode, "")
		})
	}
}
