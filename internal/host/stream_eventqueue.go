package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A queue of maxUnorderedEvents delays no event by more than two turns, in any order.
const maxUnorderedEvents = 3

// queuedEvent is an event that waits for its turn.
type queuedEvent struct {
	app.Event
	stream      *stream // nil for alarms and task results
	arrivalTime env.Instant
	// creditStartTime is arrivalTime, plus the duration of the batches of stream ends and the turns of close events that the event has waited for.
	creditStartTime env.Instant
	// isExcludedFromCredit marks a stream's end that has closed sockets, and the events of its gateway that have waited behind it.
	isExcludedFromCredit bool
	// isRepeated says that the event has had a turn, and needs another.
	isRepeated bool
	// repetitionStartTime is the start of the batch that set isRepeated.
	repetitionStartTime env.Instant
	// extensionDeadline is when a stream's end stops getting extended time slices, or zero before the first.
	extensionDeadline env.Instant
}

// hasBegun reports whether the event has had a turn, or an attempt at one, that its next turn depends on.
func (event *queuedEvent) hasBegun() bool {
	return event.isRepeated || event.Failure != nil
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
	// lastSender is that of the last event that has run. It is zero for an event of the room itself.
	lastSender         protocol.SocketKey
	lastInterleaveTime env.Instant
	recalls            []pendingRecall
	// wasLastBatchStreamEnd says that the instance's turn duration is that of a stream's close handlers.
	wasLastBatchStreamEnd bool
	// wasLastBatchMostlyCloses says that close events account for over half of the instance's turn duration.
	wasLastBatchMostlyCloses bool
	// batchCloseDuration is the time that close events have taken since the last finished batch.
	batchCloseDuration time.Duration
	// creditTurnDuration is the instance's turn duration at the credit's last sample without wasLastBatchStreamEnd and wasLastBatchMostlyCloses.
	creditTurnDuration time.Duration
}

func (q *eventQueue) Len() int { return len(q.events) }

// addEvent ignores an alarm if one is already queued.
func (q *eventQueue) addEvent(event queuedEvent, isReplayed bool) {
	isAlarm := event.Kind == app.EventAlarm
	if isAlarm && q.hasAlarm {
		return
	}
	event.creditStartTime = event.arrivalTime
	q.events = append(q.events, event)
	q.hasAlarm = q.hasAlarm || isAlarm
	q.hasReplayedEvents = q.hasReplayedEvents || isReplayed
}

// selectBatch returns the next events to run, at most maxCount. They stay queued until removeEvents.
func (q *eventQueue) selectBatch(maxCount int) []queuedEvent {
	if q.hasReplayedEvents {
		q.hasReplayedEvents = false
		interleaveGateways(q.listEventsBeforePreemptedEnd())
	}
	return q.events[:q.countRunnableEvents(maxCount)]
}

// listEventsBeforePreemptedEnd returns the events before the first stream's end that has closed sockets, or all if none precedes it.
// Interleaving that end for each replayed event would undo [eventQueue.preemptStreamEnd], and leave one turn between its time slices.
func (q *eventQueue) listEventsBeforePreemptedEnd() []queuedEvent {
	index := slices.IndexFunc(q.events, func(event queuedEvent) bool { return event.Kind == app.EventStreamEnd && event.isExcludedFromCredit })
	if index <= 0 {
		return q.events
	}
	return q.events[:index]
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
	if count > 0 {
		q.lastSender = protocol.SocketKey{Gateway: q.events[count-1].Gateway, ID: q.events[count-1].Input.Socket}
	}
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

// interleaveIfDelayed lets the gateways of a standing queue take turns, so that a burst through one does not delay the others.
// The gateway of the last turn goes last until the next time. That is most often the one with the longest turns, so they share time.
//
// It must be called between batches. The arrival times keep their indexes, and the credit's start times
// their order among the events that it measures, because it must still measure the whole queue.
func (q *eventQueue) interleaveIfDelayed(now env.Instant) {
	if len(q.events) <= maxUnorderedEvents || now.Sub(max(q.events[0].arrivalTime, q.lastInterleaveTime)) <= flow.TargetDelay {
		return
	}
	events := q.listRunnableEvents()
	if len(events) == 0 {
		return
	}
	q.lastInterleaveTime = now
	arrivalTimes := make([]env.Instant, len(events))
	creditStartTimes := make([]env.Instant, 0, len(events))
	for index := range events {
		arrivalTimes[index] = events[index].arrivalTime
		if !events[index].isExcludedFromCredit {
			creditStartTimes = append(creditStartTimes, events[index].creditStartTime)
		}
	}
	interleaveGateways(events)
	if events[0].Kind == app.EventInput && !events[0].hasBegun() {
		demoteEvents(events, func(event *queuedEvent) bool { return event.Gateway == q.lastSender.Gateway })
	}
	for index := range events {
		events[index].arrivalTime = arrivalTimes[index]
		if !events[index].isExcludedFromCredit {
			events[index].creditStartTime, creditStartTimes = creditStartTimes[0], creditStartTimes[1:]
		}
	}
}

// demoteEvents moves the events that match to the end. It calls matches once per event, in order, and both groups keep their order.
func demoteEvents(events []queuedEvent, matches func(*queuedEvent) bool) {
	var demoted []queuedEvent
	keptCount := 0
	for index := range events {
		if matches(&events[index]) {
			demoted = append(demoted, events[index])
		} else {
			events[keptCount] = events[index]
			keptCount++
		}
	}
	copy(events[keptCount:], demoted)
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
