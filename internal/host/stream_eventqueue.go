package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/host/turnqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A room's events wait in a [turnqueue.Queue]. The Source of an event is nil for alarms, task results and departures.
type (
	queuedEvent = turnqueue.Event[*stream]
	eventSender = turnqueue.Sender[*stream]
)

// queueEvent adds an event of s, or of the room itself if s is nil. The caller then calls runTurns.
func (r *room) queueEvent(s *stream, event app.Event) *queuedEvent {
	a := r.ensureActivity()
	sender := &a.ownSender
	if s != nil {
		sender = &s.sender
	}
	if *sender == nil {
		*sender = new(eventSender)
		if s != nil && s.isSuspended {
			a.queue.BlockSender(*sender)
		}
	}
	queued := a.queue.AddEvent(*sender, s, &event, r.host.loop.Now())
	if event.Kind == app.EventStreamEnd {
		// The sockets of a restored backup all close before any other event.
		queued.IsExclusive = s.getState().TrimmedSeq == protocol.RevokedSeq
	}
	return queued
}

// chargeTurns takes the durations of the turns of the batch's first events.
func (r *room) chargeTurns(durations []time.Duration) {
	a := r.activity
	a.queue.ChargeTurns(durations, r.host.loop.Now())
	for index, duration := range durations {
		a.recalls.recordTurn(a.queue.GetBatch()[index], duration)
	}
}

// waitForRefill reports whether the next batch must wait, and then arranges a later runTurns.
func (r *room) waitForRefill() bool {
	a := r.activity
	delay := a.queue.ContinueRefillWait(r.host.loop.Now())
	switch {
	case delay == 0:
		return false
	case a.refillTimer == nil:
		a.refillTimer = r.host.loop.AfterFunc(delay, r.runTurns)
	default:
		a.refillTimer.Reset(delay)
	}
	return true
}

// getPriority ranks the room's wake and loads by its most urgent event, because all events wait for those.
func (a *activity) getPriority() admission.Priority {
	priority := admission.Background
	for event := range a.queue.IterateEvents() {
		priority = min(priority, getEventPriority(event))
	}
	return priority
}

func getEventPriority(event *queuedEvent) admission.Priority {
	switch isFrame := event.Kind == app.EventInput && event.Input.Kind == protocol.EventFrame; {
	case isFrame && event.ArrivalTime < event.Source.handoffOverlapEnd:
		return admission.Edit
	case isFrame:
		return admission.Wake
	case event.Input.Kind == protocol.EventClose || event.Kind == app.EventStreamEnd || event.Kind == app.EventMessage:
		return admission.Background
	}
	return admission.Join
}

// hasBacklog reports whether more events wait than the selected batch has, the oldest for longer than a burst explains.
func (a *activity) hasBacklog() bool {
	return a.queue.Len() > len(a.queue.GetBatch()) && a.lastUsed.Sub(a.queue.FindOldestRunnable().ArrivalTime) > flow.TargetDelay
}

// findFirstAwaitedInput returns an event whose answer a client waits for: one that has begun, or else the oldest. It returns nil if there is none.
func (a *activity) findFirstAwaitedInput() (first *queuedEvent) {
	for event := range a.queue.IterateEvents() {
		switch {
		case event.Kind != app.EventInput || event.Input.Kind == protocol.EventClose:
		case event.IsRepeated:
			return event
		case first == nil || event.ArrivalTime < first.ArrivalTime:
			first = event
		}
	}
	return first
}
