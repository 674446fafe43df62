package gateway

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// socketState only increases. A socket that leaves socketOpen for a reason of its own
// or its client's appends its one close event; otherwise the room closed it, or
// closes it when the stream ends.
type socketState uint8

const (
	socketOpen socketState = iota
	// socketCommitting discards input, and delays its Close frame until the frames
	// that it accepted have committed. It still gets output.
	socketCommitting
	// socketFlushing has its Close frame queued, and sends the output ahead of it.
	socketFlushing
	socketClosed
)

// socket is a client's WebSocket.
type socket struct {
	conn    env.Conn
	stream  *stream
	id      protocol.SocketID
	subject *subjectUsage // or nil
	token   *tokenState   // or nil
	permit  *permit       // nil once its snapshot has left

	// Output.
	logIndex                  uint64 // of the next broadcast, or notSubscribed
	firstUnicast, lastUnicast *unicast
	pongs                     *bytes.Buffer // encoded frames, or nil; counted in unicastBytes
	unicastBytes              int
	replyTime                 env.Instant // of the upgrade, or the room's last frame for this socket alone
	fragmentOffset            int         // bytes of the current message that were written
	presenceSerial            uint64
	session                   *session // nil without the subprotocol
	nextDirty                 *socket
	tags                      []string
	viewer                    viewer
	backlogBytes              int32 // in conn after the last write, until it has drained
	state                     socketState
	compression               socketCompression
	isLagging, isDirty        bool
	tracesEpochs              bool // its request had subprotocol.TraceHeader
	hasLeftRoom               bool // later broadcasts follow its close event

	// Input. Its small fields are next to those above, which saves padding.
	isPaused, isResumed bool
	isListedAsUploading bool // in worker.uploadingSockets
	isPinged            bool
	isHalfClosed        bool // its input has ended, and a Close frame is still due
	hasEndedTransit     bool // its next frames follow the stream's last handoff
	hasMetBackpressure  bool // it has been paused since a read last began without earlier input
	hasDeferredFrame    bool // it has had protocol.DeferredFrameTag, and its close event has not committed
	// If hasUnreadInput is set, a pause has left input in the kernel. isUnreadInputDeferred and unreadAcceptTime are
	// then the [acceptance] of the next read. A field of that type would move the socket to a larger size class.
	hasUnreadInput, isUnreadInputDeferred bool
	clientHash, addressHash               uint32
	unsentFrameCount                      int32
	unreadAcceptTime                      env.Instant
	relay                                 *protocol.Relay // or nil
	relayedSeq                            uint64          // the last event before its latest relayed value, or zero
	decoder                               websocket.Decoder
	backlog                               *inputBacklog       // or nil
	inputBytes                            int                 // of uncommitted frames, and the backlog
	frameCount                            uint64              // data messages, as the client counts them
	reservation                           *budget.Reservation // of its partial message, or nil
	rateDebtUntil                         env.Instant         // when the frames so far would have arrived at MaxFrameRate
	lastActive                            env.Instant

	download     *download // nil unless a blob is queued
	pendingClose *closure  // set in socketCommitting, and in socketOpen once a drain has begun
	ringIndexes  [ringCount]int32
}

// isOpenPending reports whether the room has not accepted the socket yet, or may have to do so again.
func (s *socket) isOpenPending() bool { return !s.isSubscribed() || s.download.hasRepeatableOpen() }

// hasQueuedClose reports whether the socket's Close frame is queued or written, so that its client waits for nothing else.
func (s *socket) hasQueuedClose() bool { return s.state >= socketFlushing }

// resumeInput follows the end of a reason not to read the socket.
func (s *socket) resumeInput() {
	if s.isPaused {
		s.stream.resumeSockets(s.stream.worker.loop.Now())
	}
}

// addSocket takes over conn after its upgrade, and appends the open event.
func (st *stream) addSocket(conn env.Conn, request *protocol.Request) *socket {
	w := st.worker
	s := &socket{
		conn: conn, stream: st, id: protocol.SocketID(w.gateway.lastID.Add(1)), logIndex: notSubscribed,
		decoder: websocket.NewServerDecoder(w.getMaxMessageSize(st.room)), lastActive: w.loop.Now(), replyTime: w.loop.Now(),
	}
	if request.Session != "" {
		s.session = &session{id: request.Session, fallbackID: request.FallbackSession, hadOwnValue: request.Cursor != nil && request.Cursor.HasOwnValue}
		st.sessionCount++
	}
	w.sockets.addSocket(s)
	st.sockets.addSocket(s)
	s.clientHash, s.addressHash = hashClient(request), hashAddress(request)
	st.addressCounts.addSockets(s.addressHash, 1)
	st.clientDigest.AddSockets(s.clientHash, 1)
	st.extendRound()
	st.openSocketCount++
	conn.SetHandler(s)
	conn.SetReadPaused(false)
	s.appendOpenEvent(request, w.loop.Now())
	return s
}

// appendOpenEvent also discards what an earlier open has set, because a repeated open is a new socket to the room.
func (s *socket) appendOpenEvent(request *protocol.Request, acceptTime env.Instant) {
	s.tags = nil
	s.relay = nil
	s.relayedSeq = 0
	s.hasDeferredFrame = false
	s.presenceSerial = 0
	if request.Path != "" {
		s.presenceSerial = awaitingTags
	}
	s.stream.worker.socketsByID[s.id] = s
	event := protocol.Event{Kind: protocol.EventOpen, Socket: s.id, Request: request}
	s.stream.appendWaitingEvent(retainedEvent{Event: event, socket: s, acceptance: newAcceptance(acceptTime)})
}

// beginClose closes the socket in order: its frames commit, their output is sent,
// and then the Close frame. If the frames cannot commit, the code becomes 1013.
func (s *socket) beginClose(closeStatus closure) {
	if s.state == socketOpen {
		s.appendCloseEvent(closeStatus)
		s.pendingClose = &closeStatus
		s.finishCloseIfCommitted()
	}
}

func (s *socket) appendCloseEvent(closeStatus closure) {
	if s.state == socketOpen {
		s.stopInput()
		event := protocol.Event{Kind: protocol.EventClose, Socket: s.id, Code: closeStatus.code, Payload: []byte(closeStatus.reason)}
		event.HasNoPresence = s.stream.worker.view.Format >= protocol.Format6 && s.hasNoPresence()
		event.MayResume = s.mayResumeAfter(closeStatus)
		s.stream.appendEvent(retainedEvent{Event: event, socket: s})
	}
}

func (s *socket) stopInput() {
	s.state, s.decoder = socketCommitting, websocket.Decoder{}
	s.releaseReservation()
	s.discardBacklog()
	s.token.stopTimer()
}

// hasUncommittedInput reports whether the socket has a backlog, a frame that no watermark covers, or one that its room has deferred.
func (s *socket) hasUncommittedInput() bool {
	return s.inputBytes > 0 || s.hasDeferredFrame || s.stream.handledFrames.hasFrameOf(s.id)
}

func (s *socket) finishCloseIfCommitted() {
	if s.state != socketCommitting || s.hasUncommittedInput() {
		return
	}
	s.queueClose(*s.pendingClose)
}

// queueClose puts the Close frame behind the queued output, and admits no more.
func (s *socket) queueClose(closeStatus closure) {
	if s.hasQueuedClose() {
		return
	}
	st := s.stream
	s.stopInput()
	s.state = socketFlushing
	s.releasePermit()
	delete(st.worker.socketsByID, s.id)
	st.openSocketCount--
	st.addressCounts.addSockets(s.addressHash, -1)
	st.markUsed()
	st.worker.gateway.metrics.closes.WithLabelValues(closeStatus.cause).Inc()
	s.queueFrame(websocket.OpClose, closeStatus.encodePayload())
}

// abortOutput replaces the queued output with a Close frame. The accepted frames still commit.
func (s *socket) abortOutput(closeStatus closure) {
	if s.state == socketFlushing && !s.isSubscribed() && s.firstUnicast == s.lastUnicast && !s.getCloseWatch().isAwaitingInput() {
		return // at most its Close frame is left, and the next flush writes it
	}
	s.appendCloseEvent(closeStatus)
	s.queueClose(closeStatus)
	s.discardOutput()
	s.queueFrame(websocket.OpClose, closeStatus.encodePayload())
}

// releaseConn closes the connection of a socket in socketFlushing.
func (s *socket) releaseConn() {
	st := s.stream
	s.state = socketClosed
	s.discardOutput()
	if s.conn.Buffered() > 0 {
		s.conn.Abort() // Close would keep the buffer
	}
	s.conn.Close()
	s.setBacklogBytes(0)
	s.updateLag()
	st.sockets.removeSocket(s)
	st.clientDigest.AddSockets(s.clientHash, -1)
	st.extendRound()
	st.worker.sockets.removeSocket(s)
	st.worker.gateway.connectionCount.Add(-1)
	st.worker.gateway.subjects.removeSocket(s.subject)
	if s.session != nil {
		st.sessionCount--
	}
}

// checkLiveness pings an idle client, and closes the socket if no answer arrives within half of PeerTimeout.
func (s *socket) checkLiveness(now env.Instant) {
	timeout := s.stream.worker.config.PeerTimeout
	switch idleDuration := now.Sub(s.lastActive); {
	case s.isDisconnected() && !s.hasQueuedClose(): // its frames expire instead
	case (s.isPaused || s.isHalfClosed) && s.state == socketOpen:
		s.lastActive = now // it has unread or undecoded input
	case idleDuration >= timeout && s.state == socketFlushing:
		s.releaseConn()
	case idleDuration >= timeout && s.isPinged:
		s.appendCloseEvent(closure{code: protocol.CloseAbnormal, reason: closePeerTimeout.reason})
		s.abortOutput(closePeerTimeout)
	case s.reservation != nil && now.Sub(s.reservation.StartTime) >= s.stream.worker.getMessageTimeout(s.decoder.Buffered()):
		s.beginClose(closeMessageTimeout)
	case idleDuration >= s.stream.worker.getPingDelay() && !s.isPinged && s.state == socketOpen:
		// The client gets half the timeout to answer, even if this process was paused.
		s.isPinged, s.lastActive = true, now.Add(-timeout/2)
		s.writePing()
	}
}

// writePing bypasses the queue, where a blob that arrives slowly could delay the ping
// beyond the timeout. Every write ends at the end of a fragment, so a ping can follow it.
func (s *socket) writePing() {
	w := s.stream.worker
	w.writeBuffer = websocket.AppendFrame(w.writeBuffer[:0], websocket.OpPing, nil)
	s.writeBuffer()
}

// OnDrained implements env.ConnHandler. A client that reads is alive, although a
// ping may be queued behind its output.
func (s *socket) OnDrained() {
	s.lastActive = s.stream.worker.loop.Now()
	s.setBacklogBytes(0)
	s.markDirty()
}

// OnInputEnd implements env.InputEndHandler. A half-closed client can still read the room's Close frame, or the answer to its own.
func (s *socket) OnInputEnd() {
	hasSentClose := s.backlog != nil && s.hasCloseFrameInBacklog() || s.pendingClose != nil && s.pendingClose.cause == causeClient
	if hasSentClose || s.hasQueuedClose() {
		s.isHalfClosed = true
		s.conn.SetReadPaused(true)
	}
	s.endInputWait(s.getCloseWatch()) // All input has been scanned.
}

// OnClose implements env.ConnHandler.
func (s *socket) OnClose(error) {
	if s.backlog != nil {
		s.detachConn() // The client need not have waited for an answer to its last frames.
		return
	}
	endsStream := s.isLastUseOfStream()
	if !endsStream {
		s.appendCloseEvent(closeConnectionLost)
	}
	s.queueClose(closeConnectionLost)
	s.releaseConn()
	if endsStream {
		s.stream.beginEnd()
	}
}

// isLastUseOfStream reports whether the end of the stream can replace the close event of a lost connection. The room
// sees the same close either way. But an end waits for a permit, so a load balancer that drops all its connections floods no host.
//
// All frames must have committed, and the last relayed value must have been sent, because a host accepts neither from a stream that is ending.
func (s *socket) isLastUseOfStream() bool {
	st := s.stream
	return s.state == socketOpen && st.state == streamAttached && st.openSocketCount == 1 &&
		len(st.events)+len(st.handledFrames)+len(st.requests)+st.waitingJoins.Len() == 0 && !st.presence.hasUnsent()
}
