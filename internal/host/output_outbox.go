package host

import (
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// targetMessageBytes is the size at which a message to a gateway is cut, so that
	// congestion is noticed between messages.
	targetMessageBytes = 256 << 10
	// Once the outboxes of a host hold maxHostOutboxBytes, each is limited to minOutboxBytes, and its room to one commit in flight.
	maxHostOutboxBytes = 512 << 20
	minOutboxBytes     = 32 << 10
	// maxStaleOutboxBytes is how much delivered output a room may leave in the store. More
	// is worth a commit, because after a crash the next owner reads it before serving.
	maxStaleOutboxBytes = 4 << 10
)

// restoreOutbox installs the committed outputs of earlier owners.
func (r *room) restoreOutbox(segments []protocol.OutboxSegment) error {
	err := r.outbox.RestoreSegments(segments, r.header.OutputSeq, r.host.loop.Now())
	r.host.outboxBytes += r.outbox.GetSize()
	for output := range r.outbox.IterateOutputs(0, math.MaxUint64) {
		r.presence.ReplayOutput(output)
	}
	return err
}

// isSubscribed reports whether the stream is sent output and presence. A stream
// that is not in the stored header is not, because a later owner would not know
// that it must be told when a presence value is cleared.
func (s *stream) isSubscribed() bool {
	return s.link != nil && s.progress.IsStored() && !s.isEnding
}

// flushOutputs sends the stream whatever it lacks, as far as its link, its pacer and the loop's time allow.
func (s *stream) flushOutputs() {
	if s.isSubscribed() && !s.queueIfBulk() {
		s.flushOutputsNow()
	}
}

func (s *stream) flushOutputsNow() {
	if !s.isSubscribed() || len(s.listLostReplies()) > 0 || !s.sendSpilledOutputs() {
		return
	}
	if (s.room.outbox.HasUnreadOutputs(&s.cursor) || s.hasHeldPresence()) && s.holdUntilRoundEnd() {
		return
	}
	wasHolding := s.pacer.stopHolding()
	hasWritten := false
	for s.room.outbox.HasUnreadOutputs(&s.cursor) || s.progress.HasUnreportedProgress() || s.hasNewPeer() {
		if s.blockIfCongested() {
			s.suspendIfBehind()
			return
		}
		hasWritten = s.sendOutputs(&s.room.outbox) || hasWritten
	}
	s.resumeEvents()
	s.sendUnsentPresence()
	if s.needsPresence && !s.blockIfCongested() {
		s.sendAllPresence()
	}
	if s.hasHeldPresence() && !s.blockIfCongested() {
		s.sendHeldPresence()
		hasWritten = true
	}
	if hasWritten {
		s.startRound(wasHolding)
	}
}

// hasNewPeer reports whether the gateway holds back presence that another stream now needs.
func (s *stream) hasNewPeer() bool { return s.wasOnlyStream && len(s.room.streams) > 1 }

// blockIfCongested reports whether the stream must wait, and then arranges a later flush.
func (s *stream) blockIfCongested() bool {
	if !s.isBlocked && s.link.IsCongested() {
		s.isBlocked = true
		s.link.blockedStreams = append(s.link.blockedStreams, s)
	}
	return s.isBlocked
}

// sendOutputs sends one message of the committed outputs in box, and reports whether that causes a write.
func (s *stream) sendOutputs(box *outbox.Outbox) (isUrgent bool) {
	message := &s.room.host.outputsMessage
	message.Outputs = box.ReadOutputs(message.Outputs, &s.cursor, s.getState().Gateway, targetMessageBytes)
	message.StreamHeader, message.StreamCount = s.buildHeader(), uint32(len(s.room.streams))
	s.queryReadersIfDue()
	message.EventIntervalMilliseconds = s.getEventIntervalMilliseconds()
	hasProgress, isAnswer := s.progress.FillReport(message, s.room.outbox.HasUnreadOutputs(&s.cursor))
	isUrgent = isAnswer || s.hasNewPeer() || slices.ContainsFunc(message.Outputs, s.needsWrite)
	switch {
	case isAnswer:
		s.link.Send(message)
	case isUrgent:
		s.link.SendCoalesced(message, s.link.writeIntervals.getOutputInterval(message.Outputs))
	case hasProgress || len(message.Outputs) > 0:
		s.link.SendLazily(message)
	}
	s.wasOnlyStream = message.StreamCount == 1
	message.Outputs = slicesx.Truncate(message.Outputs)
	return isUrgent
}

// needsWrite reports whether output is worth a packet of its own. On a link that queues, the notices of closed sockets
// wait for the next write or keepalive. After a gateway's outage, they would be half of the packets that its clients' return causes.
func (s *stream) needsWrite(output protocol.Output) bool {
	box := &s.room.outbox
	if box.IsCloseNotice(output) && flow.IsQueueing(s.link.GetQueueDelay()) {
		return false
	}
	return box.IsUrgent(output)
}

// trimOutbox removes the segments that every stream has, and then spills the oldest ones
// while the committed segments after them exceed the limit.
func (r *room) trimOutbox() {
	h, box := r.host, &r.outbox
	settledSeq, limit := r.streams.getSettledSeq(), h.getOutboxLimit()
	if box.GetSize() > limit {
		r.releaseOutputAboveLimit(limit)
		for _, s := range r.streams {
			s.sendDisplacedOutputs(limit)
		}
	}
	// A room that is leaving can no longer record what its streams lose.
	for r.phase == phaseServing {
		segment, isTrimmed := box.TrimSegment(settledSeq, limit)
		if !isTrimmed {
			break
		}
		h.outboxBytes -= segment.Size
		r.spillSegment(segment)
		if box.GetStaleBytes() > maxStaleOutboxBytes && r.activity != nil {
			r.requestLazyCommit()
		}
	}
	r.trimSpill()
}

// sendDisplacedOutputs gives a congested link the outputs that a trim to limit would spill only because of the replies to other gateways.
func (s *stream) sendDisplacedOutputs(limit int) {
	box := &s.room.outbox
	isDisplaced := func() bool { return box.HasUnreadOutputs(&s.cursor) && box.CountUnreadBytes(&s.cursor) > limit }
	if !s.isBlocked || !s.isSubscribed() || s.isBehindOutbox() || !isDisplaced() || len(s.listLostReplies()) > 0 || !s.fitsInBacklog() {
		return
	}
	for isDisplaced() {
		s.sendOutputs(box)
	}
}

// fitsInBacklog reports whether the link's backlog and all that the gateway lacks are within the outbox's limit.
// Even a congested link may then take that output. Otherwise the replies to faster gateways could push it out of the store.
func (s *stream) fitsInBacklog() bool {
	unreadBytes := s.countSpilledBytes(s.cursor.GetScannedSeq()) + s.room.outbox.CountUnreadBytesFor(&s.cursor, s.getState().Gateway)
	return s.link.Backlog()+unreadBytes <= s.room.host.getOutboxLimit()
}

func (h *Host) getOutboxLimit() int {
	if h.outboxBytes > maxHostOutboxBytes {
		return min(h.config.MaxOutboxBytes, minOutboxBytes)
	}
	return h.config.MaxOutboxBytes
}
