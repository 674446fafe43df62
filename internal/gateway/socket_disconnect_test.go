package gateway

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// startDisconnectedSender returns the attachment of a room that runs ten events per second, and whose only sender has reset its connection.
func startDisconnectedSender(t *testing.T, frameCount int) (*cluster, *attachment) {
	c := startCluster(t, Config{})
	sender := c.openSocket(testRoom)
	a := c.grantCredit(100, 1)
	sender.Conn().Write(encodeFrames(0, frameCount))
	c.RunFor(time.Second)
	sender.Conn().Abort()
	c.RunFor(settleTime)
	return c, a
}

func TestSeriesOfDisconnectedSendersKeepsTheInputLimitAndBlocksNoEditor(t *testing.T) {
	for name, disconnect := range map[string]func(*client){
		"FIN":   func(c *client) { c.Conn().Close() },
		"reset": func(c *client) { c.Conn().Abort() },
		"Close frame and FIN": func(c *client) {
			c.Close(protocol.CloseNormal, "")
			c.Conn().Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			editor := c.openSocket(testRoom)
			a := c.grantCredit(1, 1)
			for range 20 {
				sender := c.openSocket(testRoom)
				sender.Conn().Write(encodeFrames(16, 10_000))
				c.RunFor(300 * time.Millisecond)
				disconnect(sender)
				c.RunFor(settleTime)
				require.Less(t, c.getStream(testRoom).input.events.Used, DefaultConfig().RoomInputLimit+4*maxReadSize)

				eventCount := len(a.events)
				editor.sendText("edit")
				require.True(t, c.RunUntil(protocol.StallTimeout/2, func() bool {
					newEvents := a.events[eventCount:]
					eventCount = len(a.events)
					return slices.ContainsFunc(newEvents, func(event protocol.Event) bool { return string(event.Payload) == "edit" })
				}), "the edit has not reached the host")
			}
			c.grantCredit(0, 1)
		})
	}
}

func TestCloseEventFollowsTheBacklogOfALostConnection(t *testing.T) {
	const frameCount = 50
	for _, isDraining := range []bool{false, true} {
		c, a := startDisconnectedSender(t, frameCount)
		if isDraining {
			c.gateway.selectWorker(testRoom).startDrain(func() {})
		}
		c.RunFor(7 * time.Second)
		assert.Equal(t, slices.Concat([]string{"open"}, make([]string, frameCount), []string{"close 1006"}), a.describeEvents())
		assert.Zero(t, c.gateway.connectionCount.Load())
	}
}

func TestDeferredBacklogOfALostConnectionExpires(t *testing.T) {
	c := startCluster(t, Config{RoomInputLimit: 64 << 10, PeerTimeout: 4 * time.Second})
	sender := c.openSocket(testRoom)
	a := c.grantCredit(10, 1)
	sender.Conn().Write(slices.Concat(encodeFrames(1000, 200), encodeFrames(0, 8000)))
	c.waitUntil(func() bool { return len(a.events) > 200 })
	// Unlike Abort, this also reaches a paused reader, as a real reset does.
	c.Network.ResetConnections(func(dialer, _ *simenv.Process) bool { return dialer == c.clientProcess })
	c.RunFor(protocol.StallTimeout + time.Second)
	assert.Equal(t, "close 1006", a.describeEvents()[len(a.events)-1])
	assert.Zero(t, c.gateway.connectionCount.Load())
}

// A room closes the earlier socket of a session that resumes.
func TestRoomCloseDiscardsTheBacklogOfALostConnection(t *testing.T) {
	c, a := startDisconnectedSender(t, 1000)
	eventCount := len(a.events)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseNormal})
	c.RunFor(2 * time.Second)
	assert.LessOrEqual(t, len(a.events), eventCount+2*maxUnsentFrames)
	assert.Zero(t, c.gateway.connectionCount.Load())
}

func TestHalfClosedClientGetsTheEchoAfterABacklogThatOutlastsThePeerTimeout(t *testing.T) {
	const frameCount = 60
	c := startCluster(t, Config{PeerTimeout: 2 * time.Second})
	sender := c.openSocket(testRoom)
	c.grantCredit(100, 1)
	conn := &writeRecordingConn{Conn: c.getStream(testRoom).sockets.sockets[0].conn}
	c.getStream(testRoom).sockets.sockets[0].conn = conn
	closeStatus := websocket.EncodeClose(protocol.CloseNormal, "done")
	sender.Conn().Write(websocket.AppendMaskedFrame(encodeFrames(0, frameCount), websocket.OpClose, true, 1, closeStatus))
	sender.Conn().(interface{ CloseWrite() }).CloseWrite()
	c.RunFor(protocol.StallTimeout)
	assert.Equal(t, websocket.AppendFrame(nil, websocket.OpClose, closeStatus), conn.written)
}

func TestSeriesOfNewFastSendersClosesNoEditor(t *testing.T) {
	c := startCluster(t, Config{RoomInputLimit: 1 << 20})
	editor := c.openSocket(testRoom)
	c.grantCredit(1, 1)
	defer c.grantCredit(0, 1)
	for range 100 {
		c.openSocket(testRoom).Conn().Write(encodeFrames(3, 10_000))
		if c.getStream(testRoom).sockets.sockets[0].inputBytes == 0 {
			editor.sendText("edit")
		}
		c.RunFor(300 * time.Millisecond)
		require.False(t, editor.isClosed(), editor.reason)
	}
}

func TestOutputDoesNotDropTheBacklogOfALostConnection(t *testing.T) {
	const frameCount = 50
	sendLostBlob := func(a *attachment) {
		a.sendOutputs(protocol.Output{Kind: protocol.OutputSend, Socket: a.getSocket(0), Blob: &protocol.Blob{Size: 1 << 20}})
	}
	payload := make([]byte, 32<<10)
	for name, test := range map[string]struct{ sendBeforeLoss, sendAfterLoss func(*attachment) }{
		"download in progress": {sendBeforeLoss: func(a *attachment) { a.sendBlob(a.getSocket(0), make([]byte, 1<<20)) }},
		"lost blob":            {sendAfterLoss: sendLostBlob},
		"replies above the output limit": {sendAfterLoss: func(a *attachment) {
			a.sendOutputs(protocol.Output{Kind: protocol.OutputSend, Socket: a.getSocket(0), Payload: payload})
		}},
		"broadcasts above the output limit": {sendAfterLoss: func(a *attachment) {
			a.sendOutputs(protocol.Output{Kind: protocol.OutputBroadcast, Payload: payload})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{SocketOutputLimit: 8 << 10, RoomOutputLimit: 16 << 10})
			c.host.servesOnlyFirstChunks = true
			sender := c.openSocket(testRoom)
			a := c.grantCredit(100, 1)
			sender.Conn().Write(encodeFrames(0, frameCount))
			if test.sendBeforeLoss != nil {
				test.sendBeforeLoss(a)
			}
			c.RunFor(time.Second)
			sender.Conn().Abort()
			c.RunFor(settleTime)
			if test.sendAfterLoss != nil {
				test.sendAfterLoss(a)
			}
			c.RunFor(settleTime)
			assert.Empty(t, slices.DeleteFunc(slices.Clone(c.getStream(testRoom).sockets.sockets), func(s *socket) bool { return s.download == nil }))
			c.RunFor(7 * time.Second)
			assert.Equal(t, slices.Concat([]string{"open"}, make([]string, frameCount), []string{"close 1006"}), a.describeEvents())
		})
	}
}

func TestDisconnectedSocketCountsAgainstTheSubjectLimitUntilItsBacklogEnds(t *testing.T) {
	c := startCluster(t, Config{MaxSubjectSockets: 1, Authorize: func(_ protocol.RoomID, _ *http.Request, forwarded *protocol.Request) error {
		forwarded.Subject = "alice"
		return nil
	}})
	sender := c.openSocket(testRoom)
	c.grantCredit(100, 1)
	sender.Conn().Write(encodeFrames(0, 50))
	c.RunFor(time.Second)
	sender.Conn().Abort()
	c.RunFor(settleTime)
	assert.False(t, c.openSocket(testRoom).isOpen)
	c.RunFor(7 * time.Second)
	assert.True(t, c.openSocket(testRoom).isOpen)
}

func TestExpiredBacklogOfAHalfClosedClientClosesWith1013(t *testing.T) {
	c := startCluster(t, Config{})
	sender := c.openSocket(testRoom)
	a := c.grantCredit(100, 1)
	sender.Conn().Write(websocket.AppendMaskedFrame(encodeFrames(0, 1000), websocket.OpClose, true, 1, websocket.EncodeClose(protocol.CloseNormal, "")))
	sender.Conn().(interface{ CloseWrite() }).CloseWrite()
	c.RunFor(protocol.StallTimeout + time.Second)
	assert.Contains(t, a.describeEvents()[len(a.events)-1], "close 1013")
}
