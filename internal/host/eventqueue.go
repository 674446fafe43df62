package host

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// queuedEvent is an event that waits for its turn.
type queuedEvent struct {
	app.Event
	stream      *stream // nil for alarms and task results
	arrivalTime env.Instant
	// isRepeated says that the event has had a turn, and needs another.
	isRepeated bool
}

// getPriority ranks the wake and the loads of event.
func (event *queuedEvent) getPriority() admission.Priority {
	switch isFrame := event.Kind == app.EventInput && event.Input.Kind == protocol.EventFrame; {
	case isFrame && event.arrivalTime < event.stream.handoffOverlapEnd:
		return admission.Edit
	case isFrame:
		return admission.Wake
	case event.Input.Kind == protocol.EventClose || event.Kind == app.EventStreamEnd:
		return admission.Background
	}
	return admission.Join
}

// eventQueue holds a room's events whose effects have not been collected. An executor works on a copy of the first ones.
type eventQueue struct {
	events   []queuedEvent
	hasAlarm bool
	// hasReplayedEvents says that a newly attached stream has added events since the last batch began.
	hasReplayedEvents bool
}

func (q *eventQueue) Len() int { return len(q.events) }

// addEvent ignores an alarm if one is already queued.
func (q *eventQueue) addEvent(event queuedEvent, isReplayed bool) {
	isAlarm := event.Kind == app.EventAlarm
	if isAlarm && q.hasAlarm {
		return
	}
	q.events = append(q.events, event)
	q.hasAlarm = q.hasAlarm || isAlarm
	q.hasReplayedEvents = q.hasReplayedEvents || isReplayed
}

// selectBatch returns the next events to run, at most maxCount. They stay queued until removeEvents.
func (q *eventQueue) selectBatch(maxCount int) []queuedEvent {
	if q.hasReplayedEvents {
		q.hasReplayedEvents = false
		interleaveGateways(q.events)
	}
	return q.events[:min(len(q.events), maxCount)]
}

// hasBacklog reports whether more events wait than one batch takes, the first for longer than a burst explains.
func (q *eventQueue) hasBacklog(batchLimit int, now env.Instant) bool {
	return len(q.events) > batchLimit && now.Sub(q.events[0].arrivalTime) > flow.TargetDelay
}

// findFirstAwaitedInput returns the first event whose answer a client waits for, or nil.
func (q *eventQueue) findFirstAwaitedInput() *queuedEvent {
	for index := range q.events {
		if event := &q.events[index]; event.Kind == app.EventInput && event.Input.Kind != protocol.EventClose {
			return event
		}
	}
	return nil
}

// removeEvents removes the first count events.
func (q *eventQueue) removeEvents(count int) {
	q.hasAlarm = q.hasAlarm && !slices.ContainsFunc(q.events[:count], func(event queuedEvent) bool { return event.Kind == app.EventAlarm })
	q.events = slicesx.DropPrefix(q.events, count)
}

// getPriority returns the most urgent priority in the queue, because an event waits for all that precede it.
func (q *eventQueue) getPriority() admission.Priority {
	priority := admission.Background
	for index := range q.events {
		priority = min(priority, q.events[index].getPriority())
	}
	return priority
}

// interleaveGateways reorders queue round-robin by gateway. After a handoff, each gateway resends its
// events at once, and closes its sockets unless one of them runs within the handoff deadline.
// The events of one gateway keep their order, and those up to the first input keep their indexes.
func interleaveGateways(queue []queuedEvent) {
	startIndex := slices.IndexFunc(queue, func(event queuedEvent) bool { return event.Kind == app.EventInput })
	if startIndex < 0 || len(queue)-startIndex <= 2 {
		return
	}
	var lanes [][]queuedEvent
	laneIndexes := map[protocol.Incarnation]int{}
	for _, event := range queue[startIndex:] {
		index, isFound := laneIndexes[event.Gateway]
		if !isFound {
			index, lanes = len(lanes), append(lanes, nil)
			laneIndexes[event.Gateway] = index
		}
		lanes[index] = append(lanes[index], event)
	}
	for index := startIndex; len(lanes) > 0; index++ {
		lane := lanes[0]
		queue[index], lanes = lane[0], lanes[1:]
		if len(lane) > 1 {
			lanes = append(lanes, lane[1:])
		}
	}
}
