package host

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// streamEndTimeSlice is how long an EventStreamEnd repeats before other events run. It is too short to look like a standing queue.
	streamEndTimeSlice = flow.TargetDelay / 4
	// awaitedEndTimeSlice applies while clients wait behind the end, because they cannot overtake it. See [eventQueue.canExtendTimeSlice].
	awaitedEndTimeSlice = 500 * time.Millisecond
	// maxExtensionPeriod bounds the delay that such slices add to the frames of other gateways, whose wait at the gateway the host cannot see.
	maxExtensionPeriod = protocol.StallTimeout * 4 / 5
)

// preemptStreamEnd lets the waiting events overtake the first one, if that is a stream's end that has used its time slice.
// They overtake the other ends too, because each loop of a crashed gateway has a stream. It must be called between batches.
//
// Each turn of an end closes one socket and leaves the others open, as they were before the end, so any other turn can follow it.
// An open that resumes a session closes that session's socket itself. Only the later events of the same gateway
// must stay behind the end, because their commit replaces the ended stream's state in the header.
func (q *eventQueue) preemptStreamEnd(now env.Instant) {
	if len(q.events) < 2 || !q.events[0].hasUsedTimeSlice(now) {
		return
	}
	if q.canExtendTimeSlice(now) {
		q.events[0].extensionDeadline = cmp.Or(q.events[0].extensionDeadline, now.Add(maxExtensionPeriod))
		return
	}
	q.events[0].isRepeated = false
	events, preemptedGateway := q.listRunnableEvents(), q.events[0].Gateway
	hasEnd := map[protocol.Incarnation]bool{}
	demoteEvents(events, func(event *queuedEvent) bool {
		if event.Kind == app.EventStreamEnd {
			hasEnd[event.Gateway] = true
			event.arrivalTime = now // The wait of an end is no standing queue.
		}
		return hasEnd[event.Gateway]
	})
	demoteEvents(events, func(event *queuedEvent) bool { return event.Gateway == preemptedGateway })
}

// canExtendTimeSlice reports whether the first event, a stream's end, continues because a client of its gateway waits behind it.
// The extension stops once the end has run for awaitedEndTimeSlice, or an event that can overtake it has waited that long.
func (q *eventQueue) canExtendTimeSlice(now env.Instant) (isAwaited bool) {
	end := &q.events[0]
	if now.Sub(end.repetitionStartTime) >= awaitedEndTimeSlice || end.extensionDeadline != 0 && now >= end.extensionDeadline {
		return false
	}
	hasEnd := map[protocol.Incarnation]bool{}
	for index := range q.countRunnableEvents(len(q.events)) {
		switch event := &q.events[index]; {
		case event.Kind == app.EventStreamEnd:
			hasEnd[event.Gateway] = true
		case event.Gateway == end.Gateway:
			isAwaited = isAwaited || event.Input.Kind == protocol.EventOpen || event.Input.Kind == protocol.EventRequest
		case !hasEnd[event.Gateway] && now.Sub(event.arrivalTime) >= awaitedEndTimeSlice:
			return false
		}
	}
	return isAwaited
}

// hasUsedTimeSlice is false for the end of a stream of a restored backup, whose sockets all close before any other event.
// It is also false while the end has a Failure, which applies to the gateway's first socket. Another turn could remove that one.
func (event *queuedEvent) hasUsedTimeSlice(now env.Instant) bool {
	return event.Kind == app.EventStreamEnd && event.isRepeated && event.Failure == nil && now.Sub(event.repetitionStartTime) >= streamEndTimeSlice &&
		event.stream.getState().TrimmedSeq != protocol.RevokedSeq
}
