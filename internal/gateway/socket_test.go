package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestEachCauseOfCloseGivesOneCloseEventAfterEarlierFrames(t *testing.T) {
	for name, test := range map[string]struct {
		act  func(*client)
		code protocol.CloseCode
	}{
		"close frame":     {func(c *client) { c.Close(4001, "bye") }, 4001},
		"empty close":     {func(c *client) { c.Close(protocol.CloseNoStatus, "") }, 1005},
		"reset":           {(*client).Abort, 1006},
		"invalid code":    {func(c *client) { c.Close(1006, "") }, 1002},
		"reserved opcode": {func(c *client) { c.sendRawFrame(3, true, "") }, 1002},
		"invalid UTF-8":   {func(c *client) { c.sendText("\xff", "later") }, 1007},
		"too large":       {func(c *client) { c.sendText("123456", "later") }, 1009},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{MaxFrameSize: 5})
			alice, bob := c.openSocket(testRoom), c.openSocket(testRoom)
			alice.sendText("12345")
			if test.act(alice); test.code != protocol.CloseAbnormal {
				c.expectClose(alice, test.code, "")
			}
			c.RunFor(time.Minute)
			assert.Equal(t, []string{"open", "open", "12345", fmt.Sprint("close ", test.code)}, c.host.attachments[0].describeEvents())
			assert.True(t, bob.isOpen)
		})
	}
}

func TestCloseIsEchoedOnlyAfterEarlierFramesCommit(t *testing.T) {
	c := startCluster(t, Config{})
	alice, bob := c.openSocket(testRoom), c.openSocket(testRoom)
	c.host.isHolding = true
	alice.sendText("edit")
	alice.Close(protocol.CloseNormal, "")
	c.RunFor(time.Second)
	require.False(t, alice.isClosed())
	a := c.host.getLastAttachment()
	a.commitEvents(newSend(a.getSocket(0), "ack"))
	c.expectClose(alice, protocol.CloseNormal, "")
	assert.Equal(t, []string{"ack"}, alice.messages)

	bob.sendText("never commits")
	bob.Close(protocol.CloseNormal, "")
	c.expectClose(bob, protocol.CloseTryAgainLater, "overload")
}

func TestHandlerFailureNamesFrameNumberOfItsSocket(t *testing.T) {
	c := startCluster(t, Config{})
	alice, bob := c.openSocket(testRoom), c.openSocket(testRoom)
	for index, sender := range []*client{alice, bob, alice, bob, alice, alice} {
		c.host.isHolding = index > 0
		sender.sendText("edit")
		c.RunFor(settleTime)
	}
	a := c.host.getLastAttachment()
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1011, EventSeq: 7, Payload: []byte("failed")})
	c.expectClose(alice, protocol.CloseHandlerFailed, "frame 3: failed")
	c.RunFor(time.Second)
	assert.Len(t, a.events, 8, "the room has already run the close event")
}

func TestFragmentsAreReassembledAroundControlFrames(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	large := strings.Repeat("x", 300_000)
	alice.sendRawFrame(websocket.OpText, false, large+"\xc3")
	alice.sendRawFrame(websocket.OpPing, true, "probe")
	alice.sendRawFrame(websocket.OpContinuation, true, "\xa9"+large)
	c.RunFor(time.Second)
	assert.Equal(t, []string{"open", large + "é" + large}, c.host.getLastAttachment().describeEvents())
}

func TestAutoResponseNeverReachesHostEvenBeforeAttached(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.onAttach, c.host.isHolding = ignoreAttach, true
	alice := c.openSocket(testRoom)
	alice.sendText("ping", "edit")
	c.RunFor(settleTime)
	c.host.acceptAttach(c.host.getLastAttachment())
	c.host.getLastAttachment().commitEvents()
	c.RunFor(settleTime)
	assert.Equal(t, []string{"pong"}, alice.messages)
	assert.Equal(t, []string{"open", "edit"}, c.host.getLastAttachment().describeEvents())
}

func TestAutoResponsesSurviveReplacementOfEndingStream(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.onAttach, c.host.isHolding = ignoreAttach, true
	c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
	c.expectClose(alice, protocol.CloseTryAgainLater, "handoff timeout")
	bob := c.openSocket(testRoom)
	bob.sendText("ping")
	c.RunFor(settleTime)
	c.host.acceptAttach(c.host.getLastAttachment())
	c.host.getLastAttachment().commitEvents()
	c.RunFor(settleTime)
	assert.Equal(t, []string{"pong"}, bob.messages)
}

func TestDeadPeerIsClosedAndIdlePeerIsNot(t *testing.T) {
	c := startCluster(t, Config{})
	idle, dead := c.openSocket(testRoom), c.openSocket(testRoom)
	dead.Conn().SetReadPaused(true)
	a := c.host.getLastAttachment()
	c.RunFor(59 * time.Second)
	assert.Len(t, a.events, 2)
	c.RunFor(25 * time.Second)
	assert.Equal(t, []string{"open", "open", "close 1006"}, a.describeEvents())
	c.RunFor(5 * time.Minute)
	assert.True(t, idle.isOpen)
}

func TestPermanentRefusalUpgradesAndClosesWithoutWakingRoom(t *testing.T) {
	c := startCluster(t, Config{Authorize: func(_ protocol.RoomID, request *http.Request, forwarded *protocol.Request) error {
		forwarded.Subject = request.URL.Query().Get("user")
		if forwarded.Subject == "" {
			return errors.New("no user")
		}
		return nil
	}})
	c.expectClose(c.openSocket(testRoom), protocol.ClosePolicyViolation, "not authorized: no user")
	c.expectClose(c.openSocket("chess/a?user=alice"), protocol.ClosePolicyViolation, "unknown room type")
	assert.Empty(t, c.host.attachments)

	c.openSocket(testRoom + "/doc-7/comments?user=alice")
	request := c.host.getLastAttachment().events[0].Request
	assert.Equal(t, "alice", request.Subject)
	assert.Equal(t, "doc-7/comments", request.Path)
}

func TestClusterWithoutHostsIsRetryable(t *testing.T) {
	c := startCluster(t, Config{})
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(settleTime)
	alice := c.openSocket(testRoom)
	c.RunFor(protocol.HandoffDeadline)
	expectRetryAfter(t, alice)
	c.addHost()
}

func countClosed(clients []*client) (count int) {
	for _, client := range clients {
		if client.isClosed() {
			count++
		}
	}
	return count
}

func TestShutdownClosesGraduallyAfterAcceptedFramesCommit(t *testing.T) {
	c := startCluster(t, Config{})
	idle := c.openSockets("board/idle", 1000)
	writer := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	writer.sendText("edit")
	c.RunFor(settleTime)

	isDone := false
	c.gateway.Shutdown(func(err error) { isDone = assert.NoError(t, err) })
	assert.Error(t, c.gateway.CheckReady())
	c.RunFor(200 * time.Millisecond)
	assert.InDelta(t, 200, countClosed(idle), 50)
	expectRetryAfter(t, c.openSocket(testRoom))
	c.RunFor(2 * time.Second)
	assert.Equal(t, len(idle), countClosed(idle))
	require.False(t, writer.isClosed() || isDone)

	c.host.isHolding = false
	c.host.attachments[0].commitEvents()
	a.commitEvents(newSend(a.getSocket(0), "ack"))
	c.expectClose(writer, protocol.CloseGatewayDraining, "draining")
	assert.Equal(t, []string{"ack"}, writer.messages)
	c.RunFor(time.Second)
	assert.True(t, isDone)
	assert.Nil(t, c.controller.View().FindByID("gateway"))
}

func TestInvalidConfigNamesParameterAndValue(t *testing.T) {
	for expected, config := range map[string]Config{
		"MaxFrameSize is 4194305":  {MaxFrameSize: protocol.MaxFrameSize + 1},
		"MaxSockets is 2147483647": {MaxSockets: 1<<31 - 1},
		"PeerTimeout is -1s":       {PeerTimeout: -time.Second},
		"FanoutDelay is 2s":        {FanoutDelay: 2 * time.Second},
	} {
		_, err := Start(nil, config)
		assert.ErrorContains(t, err, expected)
	}
}
