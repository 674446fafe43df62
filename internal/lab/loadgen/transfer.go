package loadgen

import (
	"bytes"
	"fmt"
	"net/url"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

var transferBackoff = flow.Backoff{Min: subprotocol.MinTransferBackoff, Max: subprotocol.MaxTransferBackoff}

// transferRouter is the part of a client that decides where its socket moves.
type transferRouter interface {
	selectTransferTarget() *url.URL
	// recordTransferFailure and recordTransfer take a result of selectTransferTarget.
	recordTransferFailure(gateway *url.URL, reason string)
	recordTransfer(gateway *url.URL)
}

// resendBuffer holds what a session's next connection may have to send again.
type resendBuffer struct {
	// frames has the last numbered frames, from the first that is not acknowledged.
	frames [][]byte
	// lastCursor, unless empty, was sent after the frame lastCursorNumber.
	lastCursor       []byte
	lastCursorNumber uint64
}

// addFrame follows the numbering of frame.
func (b *resendBuffer) addFrame(frame []byte, s *session) {
	if subprotocol.Kind(frame[0]) == subprotocol.KindVolatile {
		b.lastCursor, b.lastCursorNumber = append(b.lastCursor[:0], frame...), s.sentCount
	} else {
		b.frames = append(b.frames, bytes.Clone(frame))
	}
}

func (b *resendBuffer) dropAcknowledged(s *session) {
	if unacknowledgedCount := s.sentCount - s.acknowledgedCount; unacknowledgedCount < uint64(len(b.frames)) {
		b.frames = slicesx.ReleasePrefix(b.frames, len(b.frames)-int(unacknowledgedCount))
	}
}

func (b *resendBuffer) resendFrames(conn *websocket.Client, s *session) {
	b.dropAcknowledged(s)
	for index := 0; index <= len(b.frames); index++ {
		if len(b.lastCursor) > 0 && b.lastCursorNumber == s.acknowledgedCount+uint64(index) {
			conn.Queue(b.lastCursor, false)
		}
		if index < len(b.frames) {
			conn.Queue(b.frames[index], false)
		}
	}
}

// transfer moves a socket to another gateway, as the Go and TypeScript clients do. The history has one socket for both
// connections, so the checker finds any frame that a transfer loses, repeats or reorders, and any leave or snapshot that it causes.
type transfer struct {
	socket       *whiteboardSocket
	ticket       string
	deadline     env.Instant
	failureCount int
	attempt      *transferAttempt // nil between attempts
	// endPayload is that of the old connection's last message, if hasEnded is set.
	endPayload []byte
	hasEnded   bool
	// timer limits the current attempt, the delay before the next, or the wait for the switch.
	timer env.Timer
}

// transferAttempt is the handler of a second connection.
type transferAttempt struct {
	socket *whiteboardSocket
	// transfer is nil once the connection has become that of socket.
	transfer *transfer
	gateway  *url.URL
	conn     *websocket.Client
	welcome  *subprotocol.Welcome
	// heldEvents are those between the welcome and the switch.
	heldEvents []func()
}

func (s *whiteboardSocket) ensureTransfer() *transfer {
	if s.transfer == nil {
		s.transfer = &transfer{socket: s}
	}
	return s.transfer
}

func (t *transfer) setTimer(delay time.Duration, callback func()) {
	t.stopTimer()
	t.timer = t.socket.dialect.loop.AfterFunc(delay, callback)
}

func (t *transfer) stopTimer() {
	if t.timer != nil {
		t.timer.Stop()
	}
}

func (t *transfer) handleRequest(request *subprotocol.TransferRequest) {
	t.ticket, t.deadline, t.failureCount = request.Ticket, t.socket.dialect.loop.Now().Add(request.GetTimeout()), 0
	if t.attempt == nil {
		t.beginAttempt()
	}
}

func (t *transfer) beginAttempt() {
	s := t.socket
	if s.dialect.loop.Now() >= t.deadline {
		s.transfer = nil
		return
	}
	t.attempt = &transferAttempt{socket: s, transfer: t, gateway: s.router.selectTransferTarget()}
	t.attempt.conn = s.dialConnection(t.attempt.gateway, t.ticket, t.attempt)
	t.setTimer(subprotocol.TransferUpgradeTimeout, func() { t.failAttempt("no upgrade") })
}

func (t *transfer) failAttempt(reason string) {
	t.socket.router.recordTransferFailure(t.attempt.gateway, reason)
	t.attempt.conn.Abort()
	t.attempt = nil
	if t.hasEnded {
		t.fallBack()
		return
	}
	t.failureCount++
	t.setTimer(transferBackoff.DrawDelay(t.failureCount, t.socket.dialect.loop.Rand()), t.beginAttempt)
}

func (t *transfer) handleEnd(payload []byte) {
	t.endPayload, t.hasEnded = bytes.Clone(payload), true
	t.socket.Client.Abort()
	t.socket.reportRecord(&history.Record{Kind: history.KindConnectionEnd})
	if t.attempt == nil {
		t.fallBack()
	} else {
		t.switchIfComplete()
	}
}

// livenessTimeout stands for the silence after which a client gives up its old connection.
const livenessTimeout = 30 * time.Second

// switchIfComplete follows the old connection's last message, and the new one's welcome.
func (t *transfer) switchIfComplete() {
	if !t.hasEnded {
		t.setTimer(livenessTimeout, t.fallBack)
		return
	}
	if t.attempt.welcome == nil {
		t.setTimer(subprotocol.SwitchTimeout, t.fallBack)
		return
	}
	s, next := t.socket, t.attempt
	t.stopTimer()
	s.Client, s.transfer, next.transfer = next.conn, nil, nil
	s.reportError(s.session.verifyTransfer(next.welcome))
	s.unechoedEpoch, s.cursor = 0, subprotocol.NewCursor(next.welcome)
	s.reportRecord(&history.Record{Kind: history.KindHandoffEnd, Epoch: protocol.Epoch(next.welcome.Epoch)})
	s.router.recordTransfer(next.gateway)
	s.Queue(subprotocol.EncodeSwitch(t.endPayload, next.welcome), false)
	s.resend.resendFrames(s.Client, s.session)
	s.Flush()
	for _, event := range next.heldEvents {
		if s.Client == next.conn && s.handler != nil {
			event()
		}
	}
	next.heldEvents = nil
}

// fallBack reports a lost connection, after which the client resumes its session.
func (t *transfer) fallBack() {
	t.socket.Client.Abort()
	t.socket.OnClose(protocol.CloseAbnormal, "the transfer failed after its rebind", nil)
}

// abandonTransfer ends the connection of any attempt with closeConn.
func (s *whiteboardSocket) abandonTransfer(closeConn func(*websocket.Client)) {
	if t := s.transfer; t != nil {
		t.stopTimer()
		s.transfer = nil
		if t.attempt != nil {
			t.attempt.transfer = nil
			closeConn(t.attempt.conn)
		}
	}
}

func (a *transferAttempt) OnOpen() {
	if t := a.transfer; t != nil && !t.hasEnded {
		t.setTimer(joinTimeout, func() { t.failAttempt("no welcome") })
	}
}

func (a *transferAttempt) OnMessage(payload []byte, isBinary bool) {
	switch {
	case a.transfer == nil:
		a.socket.OnMessage(payload, isBinary)
	case a.welcome != nil:
		payload := bytes.Clone(payload)
		a.heldEvents = append(a.heldEvents, func() { a.socket.OnMessage(payload, isBinary) })
	default:
		if message, _ := subprotocol.Decode(payload, isBinary); message.Kind == subprotocol.KindWelcome && message.Welcome.Transferred {
			a.welcome = message.Welcome
			a.transfer.switchIfComplete()
		} else {
			a.transfer.failAttempt(fmt.Sprintf("the first message is %.100q", payload))
		}
	}
}

func (a *transferAttempt) OnClose(code protocol.CloseCode, reason string, err error) {
	switch {
	case a.transfer == nil:
		a.socket.OnClose(code, reason, err)
	case a.welcome != nil:
		a.heldEvents = append(a.heldEvents, func() { a.socket.OnClose(code, reason, err) })
	default:
		_, reason, _ = describeClose(code, reason, err)
		a.transfer.failAttempt(reason)
	}
}

func (c *client) selectTransferTarget() *url.URL { return c.worker.selectGateway(c.room.name) }

func (c *client) recordTransferFailure(gateway *url.URL, reason string) {
	c.worker.recordDialFailure(gateway, reason)
}

func (c *client) recordTransfer(gateway *url.URL) {
	c.path.recordState(0)
	c.path.endInputDelay()
	c.observeRecord(&history.Record{Kind: history.KindTransfer, Detail: gateway.Host})
	c.gateway, c.isUnaffected = gateway, false
	c.path = c.newPathMonitor()
	if c.hasJoined() {
		c.routeUse.setRoute(c.path.route)
	}
	c.socket.Conn().SetReadPaused(c.isReadPaused)
}
