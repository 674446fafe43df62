package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// newFailure returns the close that follows a failed handler of the frame at eventIndex.
func (a *attachment) newFailure(eventIndex int, frameCount uint64) protocol.Output {
	return protocol.Output{
		Kind: protocol.OutputClose, Socket: a.getSocket(eventIndex), Code: protocol.CloseHandlerFailed,
		EventSeq: a.firstSeq + uint64(eventIndex), FrameCount: frameCount,
	}
}

// reportHandled reports that all events have run without a durable effect, and have not committed.
func (a *attachment) reportHandled() {
	a.link.Send(&protocol.Outputs{
		StreamHeader: a.getHeader(), Watermark: a.firstSeq + uint64(a.committedCount) - 1, HandledSeq: a.firstSeq + uint64(len(a.events)) - 1,
	})
}

func TestCloseNamesNoFrameThatTheSessionHasCounted(t *testing.T) {
	for _, wasHandled := range []bool{false, true} {
		t.Run(fmt.Sprint("wasHandled=", wasHandled), func(t *testing.T) {
			q := startStalledQuery(t, Config{}, "mlarge")
			q.attachment.commitEvents(q.attachment.newLargeReply(1))
			next := q.removeHost()
			if wasHandled {
				next.reportHandled()
			}
			next.commitEvents(next.newFailure(0, 1))
			q.expectClose(q.client, protocol.CloseTryAgainLater, closePayloadLost.reason)
			assert.Equal(t, wasHandled, slices.Contains(q.client.messages, "a1"))
		})
	}
}

func TestFailureAfterARepeatedQueryFollowsItsReply(t *testing.T) {
	q := startStalledQuery(t, Config{}, "mlarge")
	q.attachment.commitEvents(q.attachment.newLargeReply(1))
	next := q.removeHost()
	q.client.sendText("minvalid")
	q.RunFor(settleTime)
	next.commitEvents(next.newReply(0, "reply"), next.newFailure(1, 1))
	q.expectClose(q.client, protocol.CloseHandlerFailed, "frame 2:")
	assert.Equal(t, []string{"e2", "mreply", "a1"}, q.client.messages)
}

func TestHandlerFailureDoesNotHideALostReply(t *testing.T) {
	q := startStalledQuery(t, Config{}, "medit", "minvalid")
	a := q.attachment
	a.commitEvents(protocol.Output{Socket: a.getSocket(1), Blob: &protocol.Blob{}}, a.newFailure(2, 1))
	q.expectClose(q.client, protocol.CloseTryAgainLater, closePayloadLost.reason)
	assert.Empty(t, q.client.messages)
}

func TestApplicationReasonIsNotTakenForAFrameNumber(t *testing.T) {
	for reason, expected := range map[string]string{"frame 7: no such shape": "room: frame 7: no such shape", "frame is locked": "frame is locked"} {
		c := startCluster(t, Config{})
		alice := c.openSession("")
		a := c.host.getLastAttachment()
		a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseHandlerFailed, Payload: []byte(reason)})
		c.expectClose(alice, protocol.CloseHandlerFailed, "")
		assert.Equal(t, expected, alice.reason)
	}
}

func TestRoomCloseConfirmsNoDiscardedFrame(t *testing.T) {
	for name, test := range map[string]struct {
		frameCount                         int
		clientCode, roomCode, expectedCode protocol.CloseCode
	}{
		"equal to the echo":              {1, 1000, 1000, 1013},
		"application code":               {1, 4000, 4000, 1013},
		"Close frame in the backlog":     {50, 1000, 1000, 1013},
		"equal to the code of a drain":   {1, 0, 1012, 1013},
		"code of a drain without frames": {0, 0, 1012, 1012},
		"different from the echo":        {50, 1000, 4000, 4000},
		"client has not closed":          {50, 0, 1000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.grantCredit(100, 1)
			c.host.isHolding = true
			input := encodeFrames(4, test.frameCount)
			if test.clientCode != 0 {
				input = websocket.AppendMaskedFrame(input, websocket.OpClose, true, 1, websocket.EncodeClose(test.clientCode, ""))
			}
			alice.Conn().Write(input)
			c.RunFor(settleTime)
			a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: test.roomCode})
			c.expectClose(alice, test.expectedCode, "")
		})
	}
}

func TestEchoRepeatsTheReasonOfTheClient(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	alice.Close(protocol.CloseNormal, "client done")
	c.expectClose(alice, protocol.CloseNormal, "client done")
}

func TestEchoConfirmsNoHandledFrameThatFailsInItsReplay(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	nextHost := c.addHost()
	c.host.isHolding = true
	nextHost.isHolding = true
	alice.sendText("edit")
	c.RunFor(settleTime)
	c.host.getLastAttachment().reportHandled()
	c.RunFor(settleTime)
	alice.Close(protocol.CloseNormal, "")
	c.RunFor(settleTime)
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(settleTime)

	next := nextHost.getLastAttachment()
	require.Equal(t, []string{"edit", "close 1000"}, next.describeEvents())
	if slices.ContainsFunc(next.messages, func(message *protocol.Events) bool { return message.IsFinal }) {
		// A host sends no output to a stream that is ending.
		next.link.Send(&protocol.Detach{StreamHeader: next.getHeader(), Reason: protocol.DetachEnded, Watermark: next.firstSeq + 1})
	} else {
		next.commitEvents(next.newFailure(0, 0))
	}
	c.expectClose(alice, protocol.CloseHandlerFailed, "frame 1:")
}

func TestDrainCommitsEveryFrameThatItHasRead(t *testing.T) {
	const frameCount = 30
	for name, beginDrain := range map[string]func(*cluster){
		"shutdown": func(c *cluster) { c.gateway.Shutdown(func(error) {}) },
		"rebalance": func(c *cluster) {
			w, lastSocket := c.gateway.selectWorker(testRoom), protocol.SocketID(c.gateway.lastID.Load())
			assert.Equal(c.t, 1, w.closeSocketsThrough(lastSocket, 1))
			assert.Zero(c.t, w.closeSocketsThrough(lastSocket, 1), "a socket counts once")
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.grantCredit(100, 1)
			alice.Conn().Write(encodeFrames(0, frameCount))
			c.RunFor(settleTime)
			beginDrain(c)
			c.RunFor(settleTime)
			alice.Conn().Write(encodeFrames(1000, 200))
			c.RunFor(time.Second)
			assert.Positive(t, alice.Conn().Buffered(), "later frames stay unread")
			c.expectClose(alice, protocol.CloseGatewayDraining, "gateway is")
			c.RunFor(time.Second)
			assert.Equal(t, slices.Concat([]string{"open"}, make([]string, frameCount), []string{"close 1012"}), a.describeEvents())
		})
	}
}

func TestDrainReportsAnUnknownOutcomeIfFramesDoNotCommitInTime(t *testing.T) {
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 8)
	c.grantCredit(20, 40)
	for _, client := range clients { // The later ones meet backpressure, so their frames do not expire.
		client.Conn().Write(encodeFrames(0, 2000))
		c.RunFor(settleTime)
	}
	isDone := false
	c.gateway.Shutdown(func(error) { isDone = true })
	c.waitUntil(func() bool { return isDone })
	for _, client := range clients {
		assert.Equal(t, protocol.CloseTryAgainLater, client.code)
	}
}

func TestDrainConfirmsNoMessageThatPrecededAdmission(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	alice := c.openAndSend(tokenRoom, "edit")
	c.gateway.Shutdown(func(error) {})
	alice.sendText(signToken(t, tokenRoom))
	c.expectClose(alice, protocol.CloseTryAgainLater, "draining")
	assert.Empty(t, host.attachments)
}

func TestTypeIsNotUnknownToAClientWhoseEventAHostMayHaveRun(t *testing.T) {
	for name, removeType := range map[string]func(other *scriptedHost){
		"in the view": func(other *scriptedHost) { other.RoomTypes = []protocol.RoomType{largeType} },
		"in a refusal": func(other *scriptedHost) {
			other.onAttach = func(a *attachment) { a.sendDetach(protocol.DetachUnknownType) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			c.host.onAttach = ignoreAttach
			c.host.isHolding = true
			alice := c.dialSocket(testRoom, "")
			request := c.sendRaw("POST /rooms/board/a HTTP/1.1\r\nHost: h\r\nContent-Length: 4\r\n\r\nvote")
			require.ElementsMatch(t, []string{"open", "vote"}, c.host.getLastAttachment().describeEvents())
			other := c.startUnlistedHost()
			removeType(other)
			c.controller.AddMember(other.Member)
			c.controller.RemoveMember(c.host.ID)
			c.expectClose(alice, protocol.CloseTryAgainLater, "")
			c.waitUntil(func() bool { return request.isClosed })
			assert.Contains(t, request.received, "HTTP/1.1 504")

			other.onAttach = other.acceptAttach
			c.addHost()
			c.RunFor(time.Second)
			assert.True(t, slices.ContainsFunc(c.hosts, func(h *scriptedHost) bool {
				return len(h.attachments) > 0 && h.getLastAttachment().End
			}), "the room must close the socket that it may have accepted")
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

type writeRecordingConn struct {
	env.Conn
	written []byte
}

func (c *writeRecordingConn) Write(data []byte) {
	c.written = append(c.written, data...)
	c.Conn.Write(data)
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
