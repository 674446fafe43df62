package loadgen

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// A client with a cursor keeps its socket in the history when a connection ends. Each later dial has a number of its
// own, until its welcome says whether it continues that socket or begins another.

// suspendedSocket is a socket that a later connection may continue.
type suspendedSocket struct {
	number          int
	cursor          string
	resend          resendBuffer
	unansweredCount int
}

// resumer is the part of a client that follows a suspended socket.
type resumer interface {
	// getSuspendedSocket returns nil unless the client has one.
	getSuspendedSocket() *suspendedSocket
	endSuspendedSocket()
	// continueSuspendedSocket precedes the replayed frames.
	continueSuspendedSocket(resendsCursor bool)
	// resumeSending follows the frames that the client has sent again.
	resumeSending()
}

func (s *whiteboardSocket) findSuspendedSocket() *suspendedSocket {
	if s.resumer == nil {
		return nil
	}
	return s.resumer.getSuspendedSocket()
}

// handleWelcome takes that of the socket's first connection.
func (s *whiteboardSocket) handleWelcome(message subprotocol.Message) error {
	s.cursor = subprotocol.NewCursor(message.Welcome)
	switch suspended := s.findSuspendedSocket(); {
	case message.Welcome.Replayed && suspended == nil:
		return fmt.Errorf("the welcome %+v continues a socket without a cursor", message.Welcome)
	case message.Welcome.Replayed:
		s.replayWelcome = message.Welcome
		return nil
	case suspended != nil:
		s.resumer.endSuspendedSocket()
	}
	return s.session.verifyMessage(message)
}

// handleReplay takes the message after replayWelcome.
func (s *whiteboardSocket) handleReplay(payload []byte) error {
	welcome := s.replayWelcome
	frames, err := subprotocol.DecodeReplay(payload)
	s.replayWelcome, s.resend = nil, s.findSuspendedSocket().resend
	s.resumer.continueSuspendedSocket(len(s.resend.lastCursor) > 0 && s.resend.lastCursorNumber >= welcome.Committed)
	for _, frame := range frames {
		s.handleFrame(frame.Payload)
	}
	if err == nil {
		err = s.session.verifyTransfer(welcome)
	}
	s.reportRecord(&history.Record{Kind: history.KindHandoffEnd, Epoch: protocol.Epoch(welcome.Epoch)})
	s.resend.resendFrames(s.Client, s.session)
	s.resumer.resumeSending()
	return err
}

func (c *client) getSuspendedSocket() *suspendedSocket { return c.suspended }

// trySuspendSocket takes the record of a close, and reports whether it has recorded a suspension instead.
func (c *client) trySuspendSocket(record history.Record) bool {
	socket, isWhiteboard := c.socket.(*whiteboardSocket)
	if !isWhiteboard || !c.hasJoined() || !socket.cursor.IsValid() || !history.IsRetryable(record.Code) {
		return false
	}
	c.suspended = &suspendedSocket{c.socketNumber, socket.cursor.Encode(), socket.resend, c.unansweredCount}
	record.Kind = history.KindSuspend
	c.observeRecord(&record)
	return true
}

func (c *client) endSuspendedSocket() {
	dialNumber := c.socketNumber
	c.socketNumber = c.suspended.number
	c.observeRecord(&history.Record{Kind: history.KindDisconnect, Detail: "no replay"})
	c.socketNumber, c.suspended = dialNumber, nil
	c.worker.result.RefusedReplayCount++
}

func (c *client) continueSuspendedSocket(resendsCursor bool) {
	c.observeRecord(&history.Record{Kind: history.KindDisconnect, Detail: "replay"})
	c.socketNumber, c.unansweredCount, c.suspended = c.suspended.number, c.suspended.unansweredCount, nil
	record := &history.Record{Kind: history.KindResume, Detail: c.gateway.Host}
	if resendsCursor {
		record.ID = c.lastCursor
	}
	c.observeRecord(record)
	c.isReplaying = true
	c.markJoined(record.Time)
}

func (c *client) resumeSending() {
	c.isReplaying = false
	c.countReconnectBytes()
	if c.auditStart != 0 {
		c.sendAudit()
	}
	c.sendDueFrames()
}

// countReconnectBytes follows the snapshot or the replay of a join that the client did not choose.
func (c *client) countReconnectBytes() {
	if socket, isWhiteboard := c.socket.(*whiteboardSocket); isWhiteboard && c.isReconnecting {
		c.worker.result.ReconnectBytes += socket.GetReceivedBytes()
		c.worker.result.ReconnectCount++
	}
	c.isReconnecting = false
}

// scheduleConnectionLoss draws from the loop's source, so that the client's frames do not depend on it.
func (c *client) scheduleConnectionLoss(delay time.Duration) {
	mean := c.room.plan.Class.ConnectionLosses.Interval
	c.lossTimer = c.worker.loop.AfterFunc(delay+time.Duration(c.worker.loop.Rand().ExpFloat64()*float64(mean)), c.loseConnection)
}

// loseConnection imitates a network that fails. The gateway keeps writing, and notices the loss before or after the next dial.
func (c *client) loseConnection() {
	w := c.worker
	if w.getTime() >= w.loadEnd {
		return
	}
	c.scheduleConnectionLoss(0)
	socket, isWhiteboard := c.socket.(*whiteboardSocket)
	if !isWhiteboard || !c.hasJoined() {
		return
	}
	drawDelay := func() time.Duration {
		return time.Duration(w.loop.Rand().Int64N(1 + 2*int64(c.room.plan.Class.ConnectionLosses.Duration)))
	}
	socket.handler = nil
	socket.Conn().SetReadPaused(true)
	w.loop.AfterFunc(drawDelay(), socket.Abort)
	if socket.transfer != nil {
		socket.Abort()
	}
	c.recordClose(protocol.CloseAbnormal, "the workload dropped the connection")
	w.result.LostConnectionCount++
	c.forgetSocket()
	c.connectionTimer = w.loop.AfterFunc(drawDelay(), c.dialGateway)
}
