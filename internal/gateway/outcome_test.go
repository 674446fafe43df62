package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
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
	for reason, expected := range map[string]string{
		"frame 7: no such shape": "room: frame 7: no such shape", "frame is locked": "frame is locked",
		"fra\xffme 7:": "room: frame 7:",
	} {
		c := startCluster(t, Config{})
		alice := c.openSession("")
		a := c.host.getLastAttachment()
		a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseHandlerFailed, Payload: []byte(reason)})
		c.expectClose(alice, protocol.CloseHandlerFailed, "")
		assert.Equal(t, expected, alice.reason)
	}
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
