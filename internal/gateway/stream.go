package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// streamLinger keeps a stream without clients attached, for the next request or reconnect.
const streamLinger = time.Second

// streamState is the stage of a stream's current attempt to reach its room's owner.
type streamState uint8

const (
	streamDetached       streamState = iota // waits for retryAt
	streamQueued                            // is in worker.attachQueue
	streamAwaitingPermit                    // is in worker.permits
	streamAttaching                         // Attach was sent to host
	streamAttached
	streamForgotten // its closed sockets may still be sending their last output
)

// stream is this gateway's attachment to one room. See package protocol for the conversation.
type stream struct {
	fanout
	route
	eventQueue
	requestQueue
	room protocol.RoomID
	id   protocol.StreamID

	finalSeq         uint64 // the event behind which the host ends the stream, or zero
	handledFrames    replayBuffer
	handoff          deadline.HandoffTracker
	linkWait         linkWait
	expiry           expiryScan
	reordering       reordering
	broadcasts       broadcastClock
	taggedBroadcasts tagClocks // nil while no event waits
	windowShare      flow.Share[*stream]
	creditBalance    flow.CreditBalance

	acks             ackTracker
	autoResponses    []protocol.AutoResponse
	provisionalOpens provisionalOpens
	readProgress     map[protocol.SocketID]readProgress // of the lagging sockets at the last survey

	input            inputBudget
	pausedSockets    []*socket
	isContended      bool // sockets wait in pausedSockets for the input budget
	hasDeferredInput bool // some input may have a deferred acceptance

	openSocketCount  int // sockets that can still get output
	waitingJoins     *deque.Deque[*httpConn]
	addressCounts    addressCounts
	pendingOpenCount int         // open events in events
	permit           *permit     // or nil
	shardPeers       *shardPeers // nil before its first permit
	lastUsed         env.Instant

	shard       protocol.ShardID // valid while host is set
	blockedRank blockedRank      // in host.blockedStreams
	// parkedSocketCount is the stream's part of [parkedStreams.socketCount], and zero unless it is parked.
	parkedSocketCount int32

	hasUnansweredPermit             bool // the room has answered nothing since a permit that lasted for permitTimeout
	isTicking, isBusy, isSendQueued bool
	isCloseQueued                   bool // it is in worker.closeQueue
	holdsPresence                   bool // relayed values can wait for the stream's next message
	hasLagChanged                   bool // the host does not have laggingCount
}

// openStream returns the stream for a new client of room.
func (w *worker) openStream(room protocol.RoomID) *stream {
	previous := w.streamsByRoom[room]
	if previous != nil && !previous.isEnding {
		return previous
	}
	st := &stream{fanout: newFanout(w), room: room, id: protocol.StreamID(w.gateway.lastID.Add(1))}
	st.input.setLimits(w.config, &w.input, &w.reassembly, &w.largeMessages)
	if previous != nil {
		// Attaching or ending the new stream also ends the previous one.
		st.epoch, st.owner, st.previousOwner = previous.epoch, previous.owner, previous.previousOwner
		st.hasPredecessor = true
		previous.removeFromWorker()
		st.hasUnansweredPermit = previous.hasUnansweredPermit
	}
	w.streamsByRoom[room], w.streamsByID[st.id] = st, st
	st.markUsed()
	st.queueAttach()
	return st
}

// endIdleDetachedStream makes openStream replace an idle stream of room that has lost its owner. A restore
// may have ended that stream, and handleEnd then fails its requests, whose outcome it cannot know.
func (w *worker) endIdleDetachedStream(room protocol.RoomID) {
	if st := w.streamsByRoom[room]; st != nil && st.isIdle() && st.wasEverAttached() && st.state != streamAttached {
		st.beginEnd()
	}
}

// isIdle reports whether the stream only lingers, so that no client would notice its end.
func (st *stream) isIdle() bool {
	return st.state != streamForgotten && !st.isEnding && len(st.events) == 0 && !st.hasClients()
}

func (st *stream) hasClients() bool {
	return st.openSocketCount > 0 || len(st.requests) > 0 || st.waitingJoins.Len() > 0
}

func (st *stream) markUsed() {
	st.lastUsed = st.worker.loop.Now()
	st.startTicking()
}

// appendEvent accepts event now, numbers it, and retains it until it has committed.
func (st *stream) appendEvent(event retainedEvent) {
	event.acceptance = newAcceptance(st.worker.loop.Now())
	st.appendWaitingEvent(event)
}

// appendWaitingEvent is like appendEvent, for an event that has its acceptance already.
func (st *stream) appendWaitingEvent(event retainedEvent) {
	now := st.worker.loop.Now()
	if acceptTime := cmp.Or(event.oldestTime, event.acceptance.getTimeOr(now)); acceptTime < now {
		st.expiry.recordWait(acceptTime)
	}
	st.pushEvent(event, now)
	st.accountEvent(&event, +1)
	st.markBusy()
	st.queueSend()
	if len(st.events) == 1 {
		st.promoteAttach()
	}
	if st.attempt == 0 {
		st.startTicking()
		st.queueAttach()
	}
}

// accountEvent counts event against the limits, or with sign -1, stops counting it.
func (st *stream) accountEvent(event *retainedEvent, sign int) {
	st.input.addEvent(&event.Event, sign, st.worker.config.MaxFrameSize)
	switch event.Kind {
	case protocol.EventFrame:
		event.socket.inputBytes += sign * event.Size()
	case protocol.EventOpen:
		st.pendingOpenCount += sign
		st.worker.gateway.pendingJoinCount.Add(int64(sign))
	}
}

// discountEvent stops counting an event that leaves the event queue.
func (st *stream) discountEvent(event *retainedEvent) {
	st.accountEvent(event, -1)
	if event.Kind == protocol.EventRequest && !event.wasSent {
		st.unsentRequestCount--
	}
}

// advanceWatermark releases the events up to watermark, whose outputs are already queued. now must be the time that was
// recorded for those outputs. With a later one, the acknowledgments of a replay would count as output that follows its handoff.
func (st *stream) advanceWatermark(watermark uint64, now env.Instant) {
	if watermark <= st.watermark {
		return
	}
	count := int(min(watermark-st.watermark, uint64(len(st.events))))
	committed := st.events[:count]
	for index := range committed {
		event := &committed[index]
		if event.Kind == protocol.EventFrame {
			event.socket.recordAnswer(event, st.watermark+uint64(index)+1, now)
		}
		if event.Kind == protocol.EventOpen {
			st.completePermit()
			event.socket.releasePermitIfServed()
		}
		if event.Kind == protocol.EventClose && event.Socket == event.socket.id {
			event.socket.hasDeferredFrame = false
		}
		if index < st.sentCount {
			st.host.window.RecordAnswer(event.batch, now)
		}
	}
	if count > 0 {
		st.worker.gateway.metrics.commitLatency.Observe(now.Sub(st.getAcceptTime(&committed[0])).Seconds())
	}
	if st.host != nil {
		st.recordPeerProgress(st.host)
	}
	senders := st.findSendersOfDeferredInput(committed)
	st.releaseEvents(count)
	st.markOldestFrames(senders, now)
	st.watermark, st.lastProgress = watermark, now
	st.admitJoins(st.lastProgress)
	if len(st.events) == 0 {
		st.taggedBroadcasts = nil
		st.resumeSockets(st.lastProgress)
	} else if st.canSendEvent() {
		st.queueSend()
	}
}

// releaseEvents removes the first count events.
func (st *stream) releaseEvents(count int) {
	for index := range count {
		event := &st.events[index]
		st.discountEvent(event)
		if event.socket != nil {
			event.socket.finishCloseIfCommitted()
		}
	}
	if releasedBytes := st.removeFirstEvents(count); releasedBytes > 0 {
		st.host.addSentBytes(st, -releasedBytes)
	}
}

func (st *stream) scheduleAck(delay time.Duration) {
	if st.acks.lowerDeadline(st.worker.loop.Now().Add(delay)) {
		st.markBusy()
		if delay < sweepInterval {
			st.startTicking()
		}
	}
}

func (st *stream) queueSend() {
	if st.host != nil && !st.isSendQueued {
		st.isSendQueued = true
		st.host.sendQueue.PushBack(st)
		st.host.sendJob.Schedule()
	}
}

// sendEvents sends the events that the windows allow, with the acknowledgments.
func (st *stream) sendEvents() {
	message := &st.worker.eventsMessage
	*message = protocol.Events{
		Stream: st.id, OutputAck: st.acks.outputSeq, PresenceAck: st.acks.presenceVersion, HasOneSocket: st.openSocketCount == 1,
		SocketCount: uint32(st.sockets.Len()), LaggingSocketCount: uint32(st.laggingCount), Clients: st.clientDigest,
		FirstSeq: st.getNextSeq(), Events: message.Events[:0], Presence: message.Presence[:0],
	}
	st.appendBatch(message)
	st.takeRelayedPresence(message) // after appendBatch, which can decode values that overwrite these
	message.IsFinal = len(message.Events) > 0 && st.markIfFinal()
	message.FillsWindow = len(message.Events) > 0 && st.sentCount >= min(st.eventLimit.GetLimit(), protocol.StreamWindowEvents)
	hasUrgentPresence := len(message.Presence) > 0 && !st.holdsPresence && !st.worker.overload.IsSavingPackets()
	if len(message.Events)+len(message.Departures) > 0 || st.acks.isUrgent() || st.hasLagChanged || hasUrgentPresence {
		st.host.link.Send(message)
	} else if len(message.Presence) > 0 || st.acks.isScheduled() {
		st.host.link.SendLazily(message)
	}
	st.acks.recordEventsSent()
	st.hasLagChanged = false
	clear(message.Events)
	clear(message.Presence)
	if st.isBlockedByLink() {
		st.host.blockedStreams.addStream(st)
		st.startTicking() // Its shard can release bytes while the link stays full.
	}
	if st.presence.hasUnsent() || st.presence.hasUnsentDepartures() {
		st.scheduleAck(presenceAckDelay) // the next attempt
	}
}

// appendBatch appends the events that the stream may send now, and counts them as sent. One batch takes all
// that an earlier window had admitted, because an owner that lacks a query's reply answers none before that query.
func (st *stream) appendBatch(message *protocol.Events) {
	if !st.canSendEvent() {
		return
	}
	h, now, byteCount, needsInput := st.host, st.worker.loop.Now(), 0, false
	demand := flow.Demand{
		PendingBytes: st.input.events.Used + st.input.requests.Used - st.sentBytes, ClientCount: st.openSocketCount,
		HasBatchInFlight: st.sentCount > 0, IsUrgent: st.hasUnsentEventInHandoff(),
	}
	maxBytes := h.window.RequestBatch(st, &st.windowShare, demand, now)
	for maxBytes > 0 && st.canSendEvent() && (byteCount < maxBytes || st.events[st.sentCount].wasSent) {
		if st.events[st.sentCount].IsLarge() {
			h.startTransfer(st)
			break
		}
		needsInput = st.markNextEventSent(now) || needsInput
		event := st.takeNextEvent()
		message.Events = append(message.Events, *event)
		byteCount += event.Size()
		h.addSentBytes(st, event.Size())
		st.creditBalance.RecordEvent(now)
	}
	if byteCount > 0 {
		st.events[st.sentCount-1].batch = h.window.RecordBatch(&st.windowShare, byteCount, now)
		message.HasHandoffDeadline = demand.IsUrgent
	}
	if needsInput && !st.isContended {
		st.resumeSockets(now)
	}
}

// markNextEventSent fixes the number of the next event to send, and admits the next request, or the next frame of its socket.
// It reports whether that socket has no backlog left, but unread input.
func (st *stream) markNextEventSent(now env.Instant) (needsInput bool) {
	event := &st.events[st.sentCount]
	isNewFrame := !event.wasSent && event.Kind == protocol.EventFrame
	isNewRequest := !event.wasSent && event.Kind == protocol.EventRequest
	event.wasSent = true
	event.acceptance.acceptIfDeferred(now)
	if isNewRequest {
		st.unsentRequestCount--
		st.admitRequests()
	}
	if !isNewFrame {
		return false
	}
	s := event.socket
	s.unsentFrameCount--
	s.decodeBacklog((*socket).needsFrame)
	return s.backlog == nil && s.isPaused
}

// closeClientsAndEnd closes the stream's clients and then ends it, so that the room runs their close events.
func (st *stream) closeClientsAndEnd(closeStatus closure) {
	st.closeClients(closeStatus)
	st.beginEnd()
}

// closeClientsAndRemove closes the clients of a stream that no room holds.
func (st *stream) closeClientsAndRemove(closeStatus closure) {
	st.closeClients(closeStatus)
	st.removeFromWorker()
}

// closeClients abandons the uncommitted events, and tells every client that could have sent one.
func (st *stream) closeClients(closeStatus closure) {
	for _, s := range st.sockets.sockets {
		s.queueClose(closeStatus)
	}
	for _, request := range slices.Clone(st.requests) {
		request.failRequest(closeStatus)
	}
	for st.waitingJoins.Len() > 0 {
		st.popJoin().refuseRequest(closeStatus)
	}
	st.releaseEvents(len(st.events))
	st.pausedSockets, st.handledFrames = nil, nil
}

func (st *stream) beginEnd() {
	if st.attempt == 0 && !st.hasPredecessor {
		st.removeFromWorker() // no room knows the stream
		return
	}
	st.releasePermit()
	st.isEnding, st.failureCount = true, 0
	st.detachFromHost()
	st.queueAttach()
}

func (st *stream) removeFromWorker() {
	st.releasePermit()
	st.leaveHost()
	st.state = streamForgotten
	st.clearParking()
	delete(st.worker.streamsByRoom, st.room)
	delete(st.worker.streamsByID, st.id)
}
