package gateway

import (
	"bytes"
	"container/list"
	"errors"
	"net/http"
	"net/netip"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// maxRoomRequests bounds the HTTP requests that wait for one room.
const maxRoomRequests = 4096

type httpState uint8

const (
	httpReadingHead httpState = iota
	httpReadingProxyHeader
	httpReadingBody
	httpReadingID
	httpReadingToken
	httpWaiting // for the room's worker, a turn to join, or the room's response
	httpWriting // until the response has drained
	httpIdle    // between requests
	httpClosed  // or upgraded
)

// httpConn is a client connection that is not yet a socket. It serves one request at a time.
type httpConn struct {
	worker        *worker
	conn          env.Conn
	timer         env.Timer
	state         httpState
	input         []byte
	scannedSize   int
	clientAddress netip.AddrPort
	needsTLS      bool
	handshake     *list.Element // in worker.pendingHandshakes
	exchange
}

// exchange is the state of one request.
type exchange struct {
	// decoder is set if the upgrade was answered before admission. What it reads has the same limits of time and number as a request head.
	decoder *earlyDecoder
	// earlyInputBytes is the memory for that input, if it exceeds the size of a request head.
	earlyInputBytes int
	tokenSearch     *tokenSearch
	head            []byte         // of the request, as it arrived
	record          *upgradeRecord // nil until ensureRecord
	request         *http.Request
	room            protocol.RoomID
	forwarded       *protocol.Request
	isUpgrade       bool
	window          deflate.Window // set with the response to the upgrade
	subprotocol     string
	settings        protocol.TypeSettings // set on admission
	authorizedAt    env.Instant           // the start of forwarded.TokenLifetime
	queuedAt        env.Instant           // in stream.waitingJoins
	body            httpwire.BodyDecoder
	bodyStartTime   env.Instant
	bodyReadTime    env.Instant    // of its latest bytes
	blob            *protocol.Blob // the body of a large response
	blobOffset      uint64
	stream          *stream        // set while it is in stream.requests
	waitingEvent    *retainedEvent // set until the request enters the event queue of stream
	id              protocol.SocketID
	// What it holds of the worker's reassembly and output budgets.
	reservation *budget.Reservation // or nil
	responseOutput
	// isKeptAlive says that the connection outlasts the response, and counts in Gateway.keepAliveCount.
	isKeptAlive bool
}

func (c *httpConn) bindToWorker(w *worker, conn env.Conn) {
	c.worker, c.conn = w, conn
	c.timer = w.loop.AfterFunc(w.config.HandshakeTimeout, c.handleTimeout)
}

// GetReadLimit implements env.ReadLimiter.
func (c *httpConn) GetReadLimit() int { return max(httpwire.MaxHeadSize, c.body.GetRemainingSize()) }

// OnData implements env.ConnHandler.
func (c *httpConn) OnData(data []byte) {
	c.input = append(c.input, data...)
	c.readInput()
}

func (c *httpConn) readInput() {
	if c.state == httpIdle || c.state == httpReadingHead {
		c.input = bytes.TrimLeft(c.input, "\r\n") // RFC 9112 section 2.2: empty lines may precede a request
	}
	switch {
	case len(c.input) == 0:
	case c.state == httpReadingProxyHeader:
		c.readProxyHeader()
	case c.needsTLS:
		c.startTLS()
	case c.state == httpIdle:
		c.beginNextRequest()
	case c.state == httpReadingHead:
		c.readHead()
	case c.state == httpReadingID:
		c.readIDMessage()
	case c.state == httpReadingToken:
		c.searchForToken()
	case c.state == httpReadingBody:
		c.readBody()
	default:
		c.conn.SetReadPaused(true)
	}
}

// OnClose implements env.ConnHandler.
func (c *httpConn) OnClose(err error) {
	if errors.Is(err, tlsconn.ErrHandshake) {
		c.worker.config.Logger.Debug("refused a client", "remote_address", c.clientAddress, "error", err)
		c.worker.gateway.metrics.refusals.WithLabelValues("tls_handshake").Inc()
	}
	c.closeConnection()
}

// OnDrained implements env.ConnHandler. It continues with the next request, which
// can move the connection to another loop, so nothing may use c after it.
func (c *httpConn) OnDrained() {
	if c.state != httpWriting || c.requestBlobChunk() {
		return
	}
	if !c.isKeptAlive {
		c.closeConnection()
		return
	}
	c.releaseExchange()
	c.state, c.exchange = httpIdle, exchange{isKeptAlive: true}
	c.timer.Reset(c.worker.config.KeepAliveTimeout)
	c.conn.SetReadPaused(false)
	c.readInput()
}

// beginKeepAlive decides before the response whether the connection stays open, so that the
// response can announce it. Idle connections may take a quarter of MaxSockets.
func (c *httpConn) beginKeepAlive() {
	w := c.worker
	c.isKeptAlive = !c.request.Close && c.request.ProtoAtLeast(1, 1) && !w.isDraining && !w.gateway.isReplaced.Load() &&
		4*int(w.gateway.keepAliveCount.Load()) < w.config.MaxSockets
	if c.isKeptAlive {
		w.gateway.keepAliveCount.Add(1)
	}
}

func (c *httpConn) endKeepAlive() {
	if c.isKeptAlive {
		c.isKeptAlive = false
		c.worker.gateway.keepAliveCount.Add(-1)
	}
}

func (c *httpConn) beginNextRequest() {
	c.endKeepAlive()
	c.state = httpReadingHead
	c.timer.Reset(c.worker.config.HandshakeTimeout)
	c.beginHandshake()
	c.readHead()
}

func (c *httpConn) readHead() {
	var err *httpwire.Error
	input := c.input
	c.request, c.input, err = httpwire.ParseHead(input, c.scannedSize)
	c.head = input[:len(input)-len(c.input)]
	if c.request != nil && !isTokenPreflight(c.request) {
		err = c.describeRequest()
	}
	if err != nil && err.Status == http.StatusNotFound && c.isUpgrade && c.awaitIDMessage() {
		return
	}
	if err != nil {
		c.rejectInvalidRequest(err)
		return
	}
	if c.request == nil {
		c.scannedSize = len(c.input)
		return
	}
	c.routeRequest()
}

// upgradeBeforeAdmission lets the client send the messages that the gateway reads in state.
func (c *httpConn) upgradeBeforeAdmission(state httpState) {
	c.conn.Write(c.encodeUpgrade())
	c.state, c.scannedSize, c.decoder = state, 0, newEarlyDecoder(c.window)
	c.conn.SetReadPaused(false)
	c.readInput()
}

// routeRequest continues on the worker of the request's room.
func (c *httpConn) routeRequest() {
	c.state, c.scannedSize = httpWaiting, 0
	if !c.isUpgrade {
		c.pauseUntilResponse()
	}
	if isTokenPreflight(c.request) { // it needs no token, so the connection still counts as a handshake
		c.answerPreflight()
		return
	}
	c.endHandshake()
	target := c.worker.gateway.selectWorker(c.room)
	if target == c.worker {
		c.serveRequest()
		return
	}
	c.timer.Stop()
	c.conn.MoveTo(target.loop, func(conn env.Conn) env.ConnHandler {
		c.bindToWorker(target, conn)
		// serveRequest can replace the handler, so it must run after this one is set.
		target.loop.Defer(c.serveRequest)
		return c
	})
}

// pauseUntilResponse stops reading while the request needs no input. The client may have closed its
// sending direction and still wait for the response, but reading the end of input would close the connection.
func (c *httpConn) pauseUntilResponse() { c.conn.SetReadPaused(true) }

func (c *httpConn) beginBody() {
	w, maxSize := c.worker, c.worker.getMaxMessageSize(c.room)
	if c.request.ContentLength > int64(maxSize) {
		c.rejectInvalidRequest(httpwire.NewBodySizeError(maxSize))
		return
	}
	c.body, c.bodyStartTime = httpwire.NewBodyDecoder(c.request.ContentLength, maxSize), w.loop.Now()
	if c.body.GetSizeLimit() > len(c.input) {
		size := c.body.GetSizeLimit()
		if c.reservation = w.getReassemblyBudget(size).TryReserve(size, len(c.input), w.loop.Now()); c.reservation == nil {
			c.refuseRequest(refuseBuffersFull)
			return
		}
		if c.request.Header.Get("Expect") != "" && c.request.ProtoAtLeast(1, 1) {
			c.conn.Write([]byte("HTTP/1.1 100 Continue\r\n\r\n"))
		}
	}
	c.state = httpReadingBody
	c.conn.SetReadPaused(false)
	c.readBody()
}

func (w *worker) getReassemblyBudget(bodySize int) *budget.Budget {
	if bodySize > w.config.MaxFrameSize {
		return &w.largeMessages
	}
	return &w.reassembly
}

func (c *httpConn) readBody() {
	var err *httpwire.Error
	if c.input, err = c.body.Decode(c.input); err != nil {
		c.rejectInvalidRequest(err)
	} else if c.body.IsComplete() {
		c.submitRequest()
	} else {
		c.bodyReadTime = c.worker.loop.Now()
		c.worker.uploadingRequests.Add(c)
		c.awaitBody()
	}
}

// awaitBody follows each read of an incomplete body, and each expiry of its timer.
func (c *httpConn) awaitBody() {
	now, receivedSize := c.worker.loop.Now(), c.body.GetBody().Size
	c.reservation.RecordProgress(receivedSize, now)
	switch remaining := c.worker.getMessageTimeout(receivedSize) - now.Sub(c.bodyStartTime); {
	case remaining <= 0 || c.reservation.IsBlockingOthers(now):
		c.rejectSlowRequest()
	case c.reservation != nil && !c.reservation.TryContinue(receivedSize, now):
		c.refuseRequest(refuseBuffersFull)
	default:
		c.timer.Reset(min(remaining, budget.UploadStallTimeout))
	}
}

func (c *httpConn) submitRequest() {
	w := c.worker
	if w.view == nil { // removed while the body arrived
		c.refuseRequest(closeNotMember)
		return
	}
	w.endIdleDetachedStream(c.room)
	st := w.openStream(c.room)
	isInputFull := st.input.requests.Used > 0 && st.input.requests.GetFreeBytes() <= 0
	if isInputFull || len(st.requests) >= maxRoomRequests {
		c.refuseRequest(refuseBuffersFull)
		return
	}
	c.releaseExchange()
	c.timer.Stop() // the stream's deadlines apply
	c.state, c.stream, c.id = httpWaiting, st, protocol.SocketID(w.gateway.lastID.Add(1))
	c.pauseUntilResponse()
	body := c.body.GetBody()
	st.addRequest(c, &retainedEvent{Event: protocol.Event{Kind: protocol.EventRequest, Socket: c.id, Request: c.forwarded, Payload: body.Payload, Tail: body.Tail}})
	c.body, c.input = httpwire.BodyDecoder{}, append([]byte(nil), c.input...)
}

// findRequest usually finds the first request, because a room answers in order.
func (st *stream) findRequest(key protocol.SocketKey) *httpConn {
	for _, c := range st.requests {
		if c.id == st.getLocalID(key) {
			return c
		}
	}
	return nil
}

// releaseExchange returns all that the current request holds.
func (c *httpConn) releaseExchange() {
	if c.blob != nil {
		c.worker.releaseBlob(c.blob)
	}
	c.reservation.ReleaseBytes()
	c.setEarlyInputBytes(0)
	c.releaseTransfer()
	if st := c.stream; st != nil {
		if c.waitingEvent != nil {
			st.takeWaitingEvent(c)
		}
		index := slices.Index(st.requests, c)
		st.requests = slices.Delete(st.requests, index, index+1)
		st.markUsed()
	}
	c.reservation, c.outputBytes, c.stream, c.blob = nil, 0, nil, nil
}

// resetConnection resets the connection, which frees its descriptor and its unsent output at once.
func (c *httpConn) resetConnection(cause string) {
	c.worker.gateway.metrics.refusals.WithLabelValues(cause).Inc()
	c.conn.Abort()
	c.closeConnection()
}

func (c *httpConn) closeConnection() { c.closeAfterWriting(nil) }

// closeAfterWriting stops counting the connection before the client can react to lastOutput.
func (c *httpConn) closeAfterWriting(lastOutput []byte) {
	if c.state != httpClosed {
		c.state = httpClosed
		c.endHandshake()
		c.endKeepAlive()
		c.releaseExchange()
		c.timer.Stop()
		c.worker.gateway.connectionCount.Add(-1)
		c.conn.Write(lastOutput)
		c.conn.Close()
	}
}
