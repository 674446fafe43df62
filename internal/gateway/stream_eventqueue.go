package gateway

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// reservedEventCount events may exceed a stream's event limit to deliver the frame of a socket that has used none of it.
const reservedEventCount = 2 * maxUnsentFrames

// retainedEvent is an event that no watermark covers yet.
type retainedEvent struct {
	protocol.Event
	socket *socket // nil for an HTTP request
	// frameNumber is the position of a frame among those of its socket or session, from 1. A volatile frame has none.
	frameNumber uint64
	acceptance  acceptance
	// oldestTime is when a deferred frame became the oldest unanswered one of its socket, or else zero.
	oldestTime   env.Instant
	batch        flow.Batch // of this attempt, in the last event of a batch
	wasSent      bool       // in any attempt, which fixes its number unless the host returns it
	isPinned     bool       // it cannot be recalled
	isFirstFrame bool       // its socket had no other uncommitted input
	isRepeated   bool       // a query whose first reply was lost
	// followsHandoff says that its socket had hasEndedTransit when the frame was decoded.
	followsHandoff bool
}

// isRemovable reports whether the room need never see the event.
func (e *retainedEvent) isRemovable() bool {
	return !e.wasSent && (e.Kind == protocol.EventFrame || e.Kind == protocol.EventRequest)
}

// eventQueue numbers a stream's events, and retains them until the owner has handled them.
type eventQueue struct {
	// events starts at number watermark+1. The first sentCount were sent in this attempt.
	events               []retainedEvent
	watermark            uint64 // the last event that has committed or is in stream.handledFrames
	sentCount, sentBytes int
	lastProgress         env.Instant // when the watermark advanced, or events became non-empty
	// conversionTime is when the last [protocol.ConversionProgress] arrived. No deadline of an event counts from earlier.
	conversionTime env.Instant
	eventLimit     flow.EventLimit
}

func (q *eventQueue) recordConversionStep(now env.Instant) {
	q.conversionTime, q.lastProgress = now, now
}

func (q *eventQueue) isConverting(now env.Instant) bool {
	return q.conversionTime != 0 && now.Sub(q.conversionTime) < conversionEndDelay
}

func (q *eventQueue) pushEvent(event retainedEvent, now env.Instant) {
	if len(q.events) == 0 {
		q.lastProgress = now
	}
	q.events = append(q.events, event)
}

func (q *eventQueue) getNextSeq() uint64 { return q.watermark + uint64(q.sentCount) + 1 }

// findEvent returns the retained event with the number seq, or nil.
func (q *eventQueue) findEvent(seq uint64) *retainedEvent {
	if seq <= q.watermark || seq > q.watermark+uint64(len(q.events)) {
		return nil
	}
	return &q.events[seq-q.watermark-1]
}

// hasEventInWindow reports whether an event is unsent, and fewer than windowBytes are in flight.
// eventLimit does not apply to an event that an earlier attempt has sent.
func (q *eventQueue) hasEventInWindow(windowBytes int) bool {
	if q.sentCount >= min(len(q.events), protocol.StreamWindowEvents) || q.sentBytes >= windowBytes {
		return false
	}
	limit := q.eventLimit.GetLimit()
	if q.sentCount < limit || q.events[q.sentCount].wasSent {
		return true
	}
	for index := q.sentCount; index < min(limit+reservedEventCount, len(q.events)); index++ {
		if q.events[index].isFirstFrame {
			return true
		}
	}
	return false
}

func (q *eventQueue) takeNextEvent() *protocol.Event {
	event := &q.events[q.sentCount]
	event.wasSent, event.batch = true, flow.Batch{}
	q.sentCount++
	q.sentBytes += event.Size()
	return &event.Event
}

// restartSending ends an attempt, and returns the bytes that were in flight.
func (q *eventQueue) restartSending() (releasedBytes int) {
	releasedBytes = q.sentBytes
	q.sentCount, q.sentBytes = 0, 0
	return releasedBytes
}

// removeFirstEvents returns the bytes of the count events that were in flight.
func (q *eventQueue) removeFirstEvents(count int) (releasedBytes int) {
	for index := range min(count, q.sentCount) {
		releasedBytes += q.events[index].Size()
	}
	q.sentCount, q.sentBytes = max(q.sentCount-count, 0), q.sentBytes-releasedBytes
	q.events = slicesx.ReleasePrefix(q.events, count)
	return releasedBytes
}

// removeUnsentFrames drops the frames and requests of senders that no host has seen, and passes each to onRemoved.
func (q *eventQueue) removeUnsentFrames(senders map[protocol.SocketID]bool, onRemoved func(*retainedEvent)) {
	q.events = slices.DeleteFunc(q.events, func(event retainedEvent) bool {
		isRemoved := event.isRemovable() && senders[event.Socket]
		if isRemoved {
			onRemoved(new(event))
		}
		return isRemoved
	})
}

// getWaitStart returns the time since which events have waited without progress, or now if there are none.
func (q *eventQueue) getWaitStart(now env.Instant) env.Instant {
	if len(q.events) == 0 {
		return now
	}
	return q.lastProgress
}

// getAcceptTime returns the start of event's deadlines. A frame that met backpressure may wait while the stream progresses.
func (q *eventQueue) getAcceptTime(event *retainedEvent) env.Instant {
	return max(event.acceptance.getTimeOr(q.lastProgress), q.conversionTime)
}

// getHandoffStart returns the earliest start of event's handoff deadline, which other sockets' progress does not postpone.
func (q *eventQueue) getHandoffStart(event *retainedEvent) env.Instant {
	return max(cmp.Or(event.oldestTime, q.getAcceptTime(event)), q.conversionTime)
}

func (q *eventQueue) isStalled(now env.Instant) bool {
	return now.Sub(q.getWaitStart(now)) >= protocol.StallTimeout
}
