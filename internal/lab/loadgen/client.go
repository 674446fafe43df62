package loadgen

import (
	"math/rand/v2"
	"net/url"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	joinTimeout = 30 * time.Second
	// The backoff doubles with each close, until a socket has lasted for stableDuration.
	minBackoff     = 200 * time.Millisecond
	maxBackoff     = 4 * time.Second
	stableDuration = 5 * time.Second
	// maxDataAgeError is the longest tick of the kernel's clock for TCP.
	maxDataAgeError = 10 * time.Millisecond
)

// client is one user of a room, with one socket at a time. This file has its
// connection lifecycle. The first client of a room also preloads and audits it,
// and never leaves, so that the room is not released during the run.
type client struct {
	worker       *worker
	room         *room
	index        int
	knownUpdates knownUpdates // nil in a small room

	socket       Socket           // nil while disconnected
	gateway      *url.URL         // of socket
	session      *session         // nil unless the client speaks roomd.v1
	path         *pathMonitor     // of socket
	suspended    *suspendedSocket // or nil
	socketNumber int
	dialTime     time.Duration
	// joinTime is when the first snapshot of the current socket arrived, or never.
	joinTime     time.Duration
	routeUse     routeUse
	backoff      time.Duration
	isSetUp      bool
	isSlowReader bool
	isReadPaused bool
	omitsEcho    bool
	// isReplaying holds during the frames of a replay, and isReconnecting from a close until the next join.
	isReplaying, isReconnecting bool
	offersCompression           bool
	// isUnaffected says that socket leads to one of [Config.UnaffectedGateways].
	isUnaffected bool
	// sessionStart is the joinTime of the user's first socket. It survives
	// reconnects, and is never while a new user is joining.
	sessionStart time.Duration
	// stallTotal is the reading of the loop's stallMeter at the latest frame with a version.
	stallTotal time.Duration
	// checkedStallTotal is stallTotal at the latest such frame that the checker has seen. The room's mutex guards it.
	checkedStallTotal time.Duration

	// connectionTimer is the join timeout or the backoff, and behaviorTimer ends a
	// session or toggles a slow reader.
	connectionTimer, behaviorTimer, sendTimer, lossTimer env.Timer

	sender
	// The room's mutex guards these.
	version             uint64
	checkedSocketNumber int
	outage              *outage
	// closeTimes lists when the cluster closed a socket of the client.
	closeTimes []time.Duration
}

func newClient(w *worker, r *room, index int) *client {
	c := &client{worker: w, room: r, index: index, dialTime: never, joinTime: never, sessionStart: never, backoff: minBackoff}
	c.knownUpdates = w.getKnownUpdates(r)
	c.isSlowReader = index >= r.plan.SocketCount-r.plan.SlowReaderCount
	c.random, c.nextFrameTime = rand.New(rand.NewPCG(r.plan.Seed, uint64(index))), never
	// A separate source keeps the client's schedule independent of these shares.
	random := rand.New(rand.NewPCG(uint64(index), r.plan.Seed))
	if random.Float64() < r.plan.Class.SubprotocolShare {
		c.session = new(session)
	}
	if random.Float64() < r.plan.Class.HandledCursorShare {
		c.cursorFields = []byte(`,"id":0`)
	}
	c.omitsEcho = random.Float64() < r.plan.Class.NoEchoShare
	c.offersCompression = random.Float64() < r.plan.Class.CompressionShare
	if index == 0 {
		c.unloadedSize = r.plan.StateSize
	}
	return c
}

func (c *client) hasJoined() bool { return c.joinTime != never }

// observeRecord completes record and passes it to the room.
func (c *client) observeRecord(record *history.Record) {
	record.Time, record.Socket = c.worker.getTime(), c.socketNumber
	stallTotal := c.worker.stalls.getTotal(record.Time)
	record.RecorderStall = stallTotal - c.stallTotal
	record.ReadDelay = c.measureReadDelay(record)
	if record.HasVersion() {
		c.stallTotal = stallTotal
	}
	c.worker.queueRecord(c, record)
}

// measureReadDelay returns [history.Record.ReadDelay]. The stall meter misses that wait, because a loop
// with thousands of ready sockets still runs its timers. Only a frame that follows a long wait costs a system call.
func (c *client) measureReadDelay(record *history.Record) time.Duration {
	socket, isWhiteboard := c.socket.(*whiteboardSocket)
	if !isWhiteboard || !record.HasVersion() && record.Kind != history.KindClose || !c.path.hasSample {
		return 0
	}
	c.path.hasSample = false
	return max(socket.GetDataAge()-maxDataAgeError, 0)
}

func (c *client) dialGateway() {
	c.socketNumber, c.dialTime = int(c.room.dialCount.Add(1)), min(c.dialTime, c.worker.getTime())
	gateway := c.worker.selectGateway(c.room.name)
	c.gateway = gateway
	c.isUnaffected = c.worker.generator.isUnaffected[gateway]
	c.observeRecord(&history.Record{Kind: history.KindDial, IsSlowReader: c.isSlowReader, Detail: gateway.Host})
	settings := clientSettings{c.session, c, c.worker.getTimeWithoutStalls, c.omitsEcho, c.offersCompression, c}
	c.socket = c.worker.dialSocket(gateway, c.room.name, settings, c)
	c.path = c.newPathMonitor()
	c.connectionTimer = c.worker.startJoinTimer(c.socket, c)
}

func (c *client) newPathMonitor() *pathMonitor {
	return &pathMonitor{socket: c.socket, route: c.worker.generator.getRoute(c.gateway), observe: c.observeRecord}
}

// dialSocket applies settings only to the whiteboard's dialect.
func (w *worker) dialSocket(gateway *url.URL, roomName string, settings clientSettings, handler SocketHandler) Socket {
	if whiteboard, ok := w.dialect.(*whiteboardDialect); ok {
		return whiteboard.dialSession(gateway, roomName, settings, handler)
	}
	return w.dialect.Dial(gateway, roomName, handler)
}

func (w *worker) startJoinTimer(socket Socket, handler SocketHandler) env.Timer {
	return w.loop.AfterFunc(joinTimeout, func() {
		socket.Abort()
		handler.OnClose(protocol.CloseAbnormal, "no snapshot within "+joinTimeout.String(), 0)
	})
}

// OnFrame implements [SocketHandler].
func (c *client) OnFrame(record *history.Record) {
	if c.tryKnownUpdate(record) {
		return
	}
	c.observeRecord(record)
	switch {
	case record.Kind == history.KindSnapshot && !c.hasJoined():
		c.handleJoin(record.Time)
		c.sendDueFrames()
	case record.Kind == history.KindSnapshot || record.Kind == history.KindAck:
		c.unansweredCount--
		if (!c.isSetUp || c.isBlocked) && !c.isReplaying {
			c.sendDueFrames()
		}
	}
}

func (c *client) markJoined(now time.Duration) {
	c.joinTime = now
	c.routeUse.setRoute(c.path.route)
	c.connectionTimer.Stop()
	if c.worker.getInterval(c.dialTime) != nil {
		c.worker.result.Joins.Add(now - c.dialTime)
	}
}

func (c *client) handleJoin(now time.Duration) {
	c.markJoined(now)
	c.countReconnectBytes()
	if c.sessionStart == never {
		c.sessionStart = now
		// A user who replaces another has made no edits yet, unlike one who was disconnected.
		for c.isSetUp && c.nextFrameTime < now {
			c.scheduleNextFrame()
		}
	}
	if c.auditStart != 0 {
		c.sendAudit()
	}
}

// OnClose implements [SocketHandler].
func (c *client) OnClose(code protocol.CloseCode, reason string, retryAfter time.Duration) {
	c.connectionTimer.Stop()
	if c.worker.recordDialFailure(c.gateway, reason) {
		c.observeRecord(&history.Record{Kind: history.KindDisconnect, Detail: reason})
		c.dialGateway()
		return
	}
	c.recordClose(code, reason)
	switch {
	case !c.hasJoined():
		c.worker.countFailedDial(reason)
	case c.isSlowReader:
		c.worker.result.SlowReaderCloseCount++
	default:
		c.worker.countClose(code, reason, c.isUnaffected)
		if c.session != nil {
			c.worker.result.SessionCloseCount++
		}
	}
	if c.hasJoined() && c.worker.getTime()-c.joinTime > stableDuration {
		c.backoff = minBackoff
	}
	c.forgetSocket()
	if history.IsRetryable(code) {
		jitter := time.Duration(c.worker.loop.Rand().Int64N(int64(c.backoff)))
		c.connectionTimer = c.worker.loop.AfterFunc(retryAfter+jitter, c.dialGateway)
		c.backoff = min(2*c.backoff, maxBackoff)
	}
}

func (c *client) recordClose(code protocol.CloseCode, reason string) {
	c.isReconnecting = c.isReconnecting || c.hasJoined()
	if record := (history.Record{Kind: history.KindClose, Code: code, Detail: reason}); !c.trySuspendSocket(record) {
		c.observeRecord(&record)
	}
}

func (w *worker) countFailedDial(reason string) {
	w.result.FailedDialCount++
	w.generator.lastDialFailure.Store(reason)
}

func (w *worker) countClose(code protocol.CloseCode, reason string, isUnaffected bool) {
	w.closeCount.Add(1)
	w.result.addCloses(code, Closes{Count: 1, ExampleReason: reason})
	w.result.addCloseReason(reason, 1)
	if interval := w.getInterval(w.getTime()); interval != nil {
		interval.CloseCount++
		if isUnaffected {
			interval.UnaffectedCloseCount++
		}
	}
}

func (c *client) forgetSocket() {
	if c.hasJoined() {
		c.dialTime = never // otherwise the next join also counts the failed attempts
	}
	c.routeUse.setRoute(nil)
	c.socket, c.joinTime, c.unansweredCount, c.isReadPaused = nil, never, 0, false
}

func (c *client) beginLoad(startTime time.Duration) {
	class, delay := c.room.plan.Class, startTime-c.worker.getTime()
	if c.isSlowReader {
		phase := time.Duration(c.random.Int64N(int64(2 * class.SlowReaders.Pause)))
		c.behaviorTimer = c.worker.loop.AfterFunc(delay+phase, c.toggleReading)
		return
	}
	if class.ConnectionLosses.Interval > 0 {
		c.scheduleConnectionLoss(delay)
	}
	if class.SessionDuration > 0 && c.index > 0 {
		c.behaviorTimer = c.worker.loop.AfterFunc(delay+c.drawSessionDuration(), c.replaceSession)
	}
	if c.room.plan.EditRate > 0 {
		c.nextFrameTime = startTime
		c.scheduleNextFrame()
		c.sendDueFrames()
	}
}

func (c *client) toggleReading() {
	remaining := c.worker.loadEnd - c.worker.getTime()
	if c.hasJoined() {
		c.isReadPaused = !c.isReadPaused && remaining > 0
		c.socket.Conn().SetReadPaused(c.isReadPaused)
	}
	if remaining > 0 {
		c.behaviorTimer.Reset(min(c.room.plan.Class.SlowReaders.Pause, remaining))
	}
}

func (c *client) drawSessionDuration() time.Duration {
	return time.Duration(c.random.ExpFloat64() * float64(c.room.plan.Class.SessionDuration))
}

// replaceSession leaves the room, and joins again as a new user.
func (c *client) replaceSession() {
	if c.worker.getTime() >= c.worker.loadEnd {
		return
	}
	c.behaviorTimer.Reset(c.drawSessionDuration())
	socket, isWhiteboard := c.socket.(*whiteboardSocket)
	mayResend := isWhiteboard && socket.transfer != nil && c.unansweredCount > 0
	if c.hasJoined() && !c.isBlocked && !mayResend { // leaving would hide the frames that are late
		c.observeRecord(&history.Record{Kind: history.KindDisconnect})
		c.socket.Close()
		c.forgetSocket()
		c.sessionStart = never
		if c.session != nil {
			c.session = new(session)
		}
		c.dialGateway()
	}
}

func (c *client) stopActivity() {
	for _, timer := range []env.Timer{c.connectionTimer, c.behaviorTimer, c.sendTimer, c.lossTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	if c.socket != nil {
		c.socket.Abort()
	}
}
