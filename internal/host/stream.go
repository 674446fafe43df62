package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/host/watermark"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// handoffOverlapDuration is the 500 ms after a handoff in which a gateway applies the handoff deadline to new frames, plus
// their transit. Frames of that period rank first. A longer one would make them share that rank with frames that have 10 s.
// Such a frame can wait in its gateway for longer, so [protocol.Events.HasHandoffDeadline] restarts the period.
const handoffOverlapDuration = 600 * time.Millisecond

// stream is one gateway incarnation's attachment to a room.
type stream struct {
	room     *room
	link     *gatewayLink // nil while the stream is detached
	progress watermark.Progress
	cursor   outbox.Cursor
	// sender is nil until the stream's first event since the room's wake. The streams of one gateway share it.
	sender *eventSender
	flood  *floodAccount // nil until most of the room's sockets lag
	pacer  *outputPacer  // nil until the first round of this attachment

	eventParts                [][]byte             // of a large event
	unsentPresence            []protocol.SocketKey // the values that sendAllPresence has postponed
	repeatedSeq               uint64               // the last query that was queued again
	presenceAck               uint64
	socketCount, laggingCount uint32 // as the gateway last reported
	clientDigest              protocol.ClientDigest
	// handoffOverlapEnd is zero unless the stream came from another owner. Frames that arrive before it may have the handoff deadline.
	handoffOverlapEnd env.Instant
	// turnTimeSinceRecall is the time that its turns have used since it last returned events to its gateway.
	turnTimeSinceRecall time.Duration

	// spilledSeq is the last output for the stream that was spilled. spillReader is nil unless the attachment has been behind that.
	spilledSeq  uint64
	spillReader *spillReader
	// sentClears has, by socket, the Seq of each OutputClearPresence that is sent, unacknowledged and no longer in the outbox.
	sentClears map[protocol.SocketKey]uint64

	attempt           uint32
	isBulkFlushQueued bool // it is in host.bulkFlushes
	isEnding          bool // its EventStreamEnd is queued or has run
	isBlocked         bool // it is in link.blockedStreams
	isSuspended       bool // its events wait until its link has taken its output
	needsPresence     bool // it must be sent all presence values
	wasOnlyStream     bool // in the last Outputs
	hasOneSocket      bool
}

func newStream(r *room, state protocol.StreamState) *stream {
	return &stream{room: r, progress: watermark.NewProgress(state)}
}

func (s *stream) getState() *protocol.StreamState { return s.progress.GetState() }

func (s *stream) isAttached() bool { return s.link != nil }

// needsOutput reports whether the stream can have sockets in the room.
func (s *stream) needsOutput() bool { return s.getState().Watermark > 0 && !s.getState().Ended }

func (s *stream) buildHeader() protocol.StreamHeader {
	return protocol.StreamHeader{Stream: s.getState().ID, Attempt: s.attempt, Epoch: s.room.header.Epoch}
}

func (r *room) attachStream(g *gatewayLink, attach *protocol.Attach) {
	s := r.streams.findStream(g.gateway, attach.Stream)
	refusal := protocol.Detach{StreamHeader: protocol.StreamHeader{Epoch: r.header.Epoch}}
	switch {
	case s != nil:
		if s.attempt == 0 { // it was last attached to another owner
			r.traceMove(r.header.Epoch, false)
		}
		if attach.Attempt >= s.attempt {
			r.observeArrival()
			s.attachLink(g, attach)
		}
	case r.streams.hasStreamEnded(g.gateway, attach.Stream, &r.header, r.host.tombstones.getTombstone(r.getShard())):
		refusal.Reason = protocol.DetachEnded
		for _, state := range r.header.Streams {
			if state.Gateway == g.gateway && state.ID == attach.Stream {
				refusal.Watermark = state.Watermark
			}
		}
		g.refuseAttach(attach, refusal)
	case max(attach.View, r.host.agent.View().Version) < r.getPrunedView():
		r.host.agent.NoteVersion(r.getPrunedView())
		refusal.Reason = protocol.DetachRetry
		g.refuseAttach(attach, refusal)
	default:
		r.addStream(g.gateway, attach).attachLink(g, attach)
	}
	r.runTurns()
}

// addStream creates a stream and ends the gateway's earlier ones. Their close
// events are ahead of its events in the queue, so they have run by the time that
// its state replaces theirs in the header.
func (r *room) addStream(gateway protocol.Incarnation, attach *protocol.Attach) *stream {
	s := newStream(r, protocol.StreamState{Gateway: gateway, GatewayView: attach.View, ID: attach.Stream})
	for _, earlier := range r.streams {
		if earlier.getState().Gateway == gateway {
			earlier.endStream()
			s.sender = earlier.sender
		}
	}
	r.streams = append(r.streams, s)
	r.host.gatewayViews[gateway] = attach.View
	return s
}

func (s *stream) attachLink(g *gatewayLink, attach *protocol.Attach) {
	r := s.room
	s.clearLink()
	s.link, s.attempt, g.streams[attach.Stream] = g, attach.Attempt, s
	if attach.End {
		s.endStream()
	}
	if s.isEnding {
		return // DetachEnded follows the commit
	}
	if attach.OutputAck < s.getState().TrimmedSeq || s.hasLostHistory(attach) {
		s.reportLostOutput()
		return
	}
	s.progress.RecordAttach()
	s.needsPresence = true
	if attach.PreviousOwner != 0 {
		s.handoffOverlapEnd = r.host.loop.Now().Add(handoffOverlapDuration)
	}
	r.outbox.RewindCursor(&s.cursor, attach.OutputAck)
	if attach.OutputAck >= s.cursor.GetAcknowledgedSeq() {
		s.acceptPresence(attach.Presence, attach.OutputAck)
	}
	if attach.Epoch < r.header.Epoch && len(s.listLostReplies()) > 0 {
		// Until the gateway has seen this epoch, it can still get those replies from their owner.
		s.detachLink(protocol.Detach{Reason: protocol.DetachRetry})
		return
	}
	attached := &protocol.Attached{StreamHeader: s.buildHeader(), AutoResponses: r.host.config.Application.AutoResponses(r.id.Type()), AnswersRecalls: true}
	if s.isSubscribed() {
		attached.ReplaySeq = r.outbox.FindLastUrgentSeq(&s.cursor, s.getState().Gateway)
	}
	if s.isBehindOutbox() {
		attached.ReplaySeq = max(attached.ReplaySeq, s.spilledSeq)
	}
	g.SetMinWriteInterval(g.getAnswerInterval(attach))
	s.sendAttached(attached)
	s.flushOutputsNow()
	g.SetMinWriteInterval(0)
	s.resetPacer() // the replay must not delay the first new output after a handoff
	r.trimOutbox()
	s.endReplyWaitIfAcknowledged()
}

// sendAttached lets the answer to a new stream's first event carry message, which saves a packet per join.
// That event arrives with the attach, unless it is so large that the gateway waits for message.
func (s *stream) sendAttached(message *protocol.Attached) {
	g := s.link
	if s.progress.IsStored() {
		g.Send(message)
		return
	}
	g.SendLazily(message)
	g.host.loop.Defer(func() {
		if !s.progress.HasReceived(1) {
			g.Flush()
		}
	})
}

// detachLink ends the attachment, if there is one, and tells the gateway why.
func (s *stream) detachLink(message protocol.Detach) {
	if s.link != nil {
		message.Stream, message.Attempt = s.getState().ID, s.attempt
		message.Epoch = max(message.Epoch, s.room.header.Epoch)
		message.IsGatewayRemoved = s.room.host.isGatewayRemoved(*s.getState())
		s.link.Send(&message)
		s.clearLink()
	}
}

func (s *stream) clearLink() {
	if s.link != nil {
		delete(s.link.streams, s.getState().ID)
		s.resetPacer()
		s.resumeEvents()
		s.link, s.isBlocked, s.eventParts, s.spillReader = nil, false, nil, nil
	}
}

func (s *stream) reportLostOutput() {
	s.room.host.metrics.lostOutputStreams.Inc()
	s.detachLink(protocol.Detach{Reason: protocol.DetachOutputLost})
}

// endStream queues the close events of the stream's sockets.
func (s *stream) endStream() {
	if !s.isEnding {
		s.isEnding = true
		s.resumeEvents()
		s.room.queueEvent(s, app.Event{Kind: app.EventStreamEnd, Gateway: s.getState().Gateway, Stream: s.getState().ID})
	}
}

func (s *stream) receiveEvents(message *protocol.Events) {
	r := s.room
	s.presenceAck = max(s.presenceAck, message.PresenceAck)
	s.hasOneSocket = message.HasOneSocket
	s.recordReaderLag(message)
	if s.cursor.RecordAck(message.OutputAck) {
		s.pruneSentClears()
		r.trimOutbox()
		s.endReplyWaitIfAcknowledged()
	}
	if s.isEnding || r.phase != phaseServing {
		return
	}
	s.acceptPresence(message.Presence, message.OutputAck)
	if len(message.Events) > 0 {
		s.queueInputs(message)
	}
	if len(message.Departures) > 0 && r.phase == phaseServing {
		s.queueRequestedDepartures(message.Departures, message.OutputAck)
		r.runTurns()
	}
}

func (s *stream) queueInputs(message *protocol.Events) {
	r := s.room
	if !s.progress.CanReceive(message.FirstSeq, len(message.Events)) {
		s.detachLink(protocol.Detach{Reason: protocol.DetachRetry})
		return
	}
	r.host.loop.CountSource(r.id.Hash())
	if !s.progress.IsReplaying() { // events that follow an attach may have waited for a move
		r.host.turnDelayer.delayRoom(r)
	}
	if message.HasHandoffDeadline {
		s.handoffOverlapEnd = r.host.loop.Now().Add(handoffOverlapDuration)
	}
	// If an earlier owner committed the close alone, its watermark has told the gateway that the stream continues.
	isFinal := message.IsFinal && !s.progress.HasReceived(message.FirstSeq+uint64(len(message.Events))-1)
	for index, input := range message.Events {
		seq := message.FirstSeq + uint64(index)
		if s.progress.HasReceived(seq) && !safeguard.IsRemoved(safeguard.Deduplication) {
			r.host.metrics.duplicateEvents.Inc()
			s.repeatQuery(seq, input)
			continue
		}
		s.progress.RecordReceipt(seq)
		s.queueInput(seq, input)
	}
	if message.FillsWindow {
		s.progress.RecordFullWindow()
		s.sender.RecordFullWindow()
	}
	if isFinal {
		s.endStream()
	}
	r.runTurns()
}

func (s *stream) queueInput(seq uint64, input protocol.Event) {
	s.room.queueEvent(s, app.Event{Kind: app.EventInput, Gateway: s.getState().Gateway, Stream: s.getState().ID, Seq: seq, Input: input})
}

// recordTurn notes that event has run. Its outputs have not been numbered yet.
func (s *stream) recordTurn(event *app.Event) {
	if r := s.room; event.Kind != app.EventStreamEnd && s.getState().Watermark == 0 {
		s.cursor.StartAfter(r.activity.pipeline.GetLastOutputSeq(&r.header))
	}
	s.progress.RecordTurn(event)
}

// finishTurns makes the stream's turns so far wait for a commit, or else reports them as handled.
func (s *stream) finishTurns(needsCommit bool) {
	if needsCommit {
		s.progress.RequireCommit()
	} else {
		s.flushOutputs()
	}
}

// applyCommittedState acts on a stream state that the store has acknowledged.
func (r *room) applyCommittedState(state protocol.StreamState) {
	s := r.streams.findStream(state.Gateway, state.ID)
	if s == nil {
		return
	}
	s.progress.RecordCommit(state.Watermark)
	if state.Ended {
		s.detachLink(protocol.Detach{Reason: protocol.DetachEnded, Watermark: state.Watermark})
		r.streams = slices.DeleteFunc(r.streams, func(other *stream) bool { return other == s })
		if r.host.isGatewayRemoved(state) {
			r.queueMaintenance()
		}
	}
}
