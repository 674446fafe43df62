package gateway

import (
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/time/rate"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// Joins rank below edits. A stream is first in, first out, so an upgrade waits
// outside it for a permit, and until few enough open events are ahead of the next edit. Their number follows
// the stream's event limit, because an open runs even if its socket has timed out, whereas a refused upgrade costs the room nothing.
const (
	maxPendingOpens = 32
	// joinTimeout covers the recovery from a zone's outage, because a refusal and its retry cost about as many packets as a join.
	joinTimeout = 20 * time.Second
	// retrySpread is the range of Retry-After for a refused request.
	retrySpread = 5 * time.Second
)

// queueJoin refuses an excess upgrade before it costs a host anything.
func (c *httpConn) queueJoin() {
	w, g := c.worker, c.worker.gateway
	if refusal, isRefused := w.checkTransfer(c.forwarded); isRefused {
		c.refuseRequest(refusal)
		return
	}
	if int(g.pendingJoinCount.Load()) >= w.config.MaxPendingJoins || !takeToken(g.joinLimiter, w.loop) {
		c.refuseRequest(refuseJoins)
		return
	}
	st := w.openStream(c.room)
	if st.openSocketCount+st.waitingJoins.Len() >= w.config.MaxRoomSockets {
		c.refuseRequest(refuseRoomFull)
		return
	}
	if st.isAddressFull(c.forwarded) {
		c.refuseRequest(refuseAddressFull)
		return
	}
	if st.waitingJoins == nil {
		st.waitingJoins = new(deque.Deque[*httpConn])
	}
	c.timer.Stop()
	c.state, c.queuedAt = httpWaiting, w.loop.Now()
	st.waitingJoins.PushBack(c)
	st.addressCounts.addSockets(hashAddress(c.forwarded), 1)
	g.pendingJoinCount.Add(1)
	st.markBusy()
	st.admitJoins(c.queuedAt)
}

// drawRetrySeconds returns the Retry-After of a refusal. A join that has waited in the queue may return sooner: the wait
// already limits its rate, and a further delay would only leave it without a socket after the queue has emptied.
func (c *httpConn) drawRetrySeconds() int {
	loop, spread := c.worker.loop, retrySpread
	if c.queuedAt != 0 {
		spread = max(time.Second, spread-loop.Now().Sub(c.queuedAt))
	}
	return 1 + loop.Rand().IntN(int(spread/time.Second))
}

// takeToken runs limiter on the clock of loop.
func takeToken(limiter *rate.Limiter, loop env.Loop) bool {
	return limiter.AllowN(time.Unix(0, int64(loop.Now())), 1)
}

func (st *stream) admitJoins(now env.Instant) {
	// An open waits behind the other events, so a busy room needs as many opens to keep admitting joins.
	openLimit := min(maxPendingOpens, max(st.eventLimit.GetLimit(), len(st.events)-st.pendingOpenCount))
	for st.waitingJoins.Len() > 0 {
		switch hasCapacity := st.pendingOpenCount < openLimit; {
		case hasCapacity && st.hasPermit():
			st.popJoin().openSocket(st)
		case now.Sub(st.waitingJoins.Front().queuedAt) >= st.worker.permits.getJoinTimeout():
			st.popJoin().refuseRequest(refuseJoins)
		case hasCapacity && st.host != nil:
			st.requestPermit(st.host)
			return
		default:
			return
		}
	}
	if !st.isEnding && st.pendingOpenCount == 0 {
		st.releasePermit() // its clients left or were refused while they waited
		if st.state == streamAwaitingPermit && len(st.events) == 0 {
			st.beginEnd()
		}
	}
}

func (st *stream) popJoin() *httpConn {
	c := st.waitingJoins.PopFront()
	st.addressCounts.addSockets(hashAddress(c.forwarded), -1)
	if st.worker.gateway.pendingJoinCount.Add(-1); st.waitingJoins.Len() == 0 {
		st.waitingJoins = nil
	}
	return c
}

func (c *httpConn) openSocket(st *stream) {
	if c.worker.isDraining {
		c.refuseRequest(refuseDraining)
	} else if c.state != httpClosed && c.isTransferLate() {
		c.refuseRequest(refuseLateTransfer)
	}
	if c.state == httpClosed {
		return
	}
	usage, isAdmitted := c.worker.gateway.subjects.addSocket(c.forwarded.Subject, c.worker.config.MaxSubjectSockets)
	if !isAdmitted {
		c.refuseRequest(refuseSubjectFull)
		return
	}
	c.state = httpClosed
	c.setEarlyInputBytes(0)
	c.conn.Write(c.encodeUpgrade())
	s := st.addSocket(c.conn, c.forwarded)
	s.subject = usage
	if c.forwarded.CanTransfer {
		s.session.transfer = transferPossible
	}
	st.permit.addSocket(s)
	s.tracesEpochs = c.request.Header.Get(subprotocol.TraceHeader) != ""
	c.applyCompression(s)
	c.applyToken(s)
	s.OnData(c.input)
}

// encodeUpgrade returns the response to the upgrade, unless that has been sent.
func (c *httpConn) encodeUpgrade() []byte {
	if c.decoder != nil {
		return nil
	}
	return websocket.AppendUpgradeResponse(nil, c.request.Header, c.subprotocol, c.negotiateCompression())
}
