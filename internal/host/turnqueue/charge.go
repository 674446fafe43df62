package turnqueue

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// While clients wait behind a stream's end, it gets awaitedEndWeight times the turn time of all other senders together.
	awaitedEndWeight = 3
	// maxEndPriorityDuration bounds the delay that this adds to the frames of other gateways, whose wait at the gateway the host cannot see.
	maxEndPriorityDuration = protocol.StallTimeout * 4 / 5
)

// clocks has what is needed to tell who caused a wait.
type clocks struct {
	time env.Instant
	// turnTime is that of the queue, and loadTime that of one sender.
	turnTime, loadTime time.Duration
}

func (q *Queue[S]) readClocks(sender *Sender[S], now env.Instant) clocks {
	return clocks{time: now, turnTime: q.turnTime, loadTime: sender.loadTime}
}

// restartWaits keeps the time that the events of sender have waited so far from lowering its credit.
func (q *Queue[S]) restartWaits(sender *Sender[S], now env.Instant) {
	for event := sender.first; event != nil; event = event.next {
		event.waitStart = q.readClocks(sender, now)
	}
}

// ChargeTurns records that the turns of the batch's first events have taken durations. It must precede their removal.
func (q *Queue[S]) ChargeTurns(durations []time.Duration, now env.Instant) {
	for index, duration := range durations {
		q.ChargeTurn(q.batch[index], duration, now)
	}
	for index, duration := range durations {
		if event := q.batch[index]; event == event.sender.first && event.Kind == app.EventInput {
			q.addCreditSample(event, duration, now)
		}
	}
}

// ChargeTurn records that a turn of event has taken duration, whatever its outcome.
func (q *Queue[S]) ChargeTurn(event *Event[S], duration time.Duration, now env.Instant) {
	sender := event.sender
	sender.previousDuration, sender.lastDuration, sender.hasRun = sender.lastDuration, duration, true
	q.turnTime += duration
	if !event.isClose() {
		sender.loadTime += duration
		sender.recentLoad.addTurn(duration)
	}
	if event.Kind == app.EventStreamEnd {
		duration = q.weighStreamEnd(event, duration, now)
	}
	sender.virtualTime += duration
	q.lastRound = max(q.lastRound, sender.getRound())
}

// weighStreamEnd returns the charge for turns of end that took duration. All ends together get one sender's share, because
// a machine's crash ends many streams at once. An exclusive end is free, so it keeps the lowest round and the earliest arrival.
func (q *Queue[S]) weighStreamEnd(end *Event[S], duration time.Duration, now env.Instant) time.Duration {
	if end.IsExclusive {
		return 0
	}
	endCount := 0
	for _, sender := range q.senders {
		if sender.first.Kind == app.EventStreamEnd {
			endCount++
		}
	}
	charge := duration * time.Duration(max(endCount, 1))
	if sender := end.sender; hasWaitingClient(end) {
		sender.priorityDeadline = cmp.Or(sender.priorityDeadline, now.Add(maxEndPriorityDuration))
		if now < sender.priorityDeadline {
			charge /= time.Duration(awaitedEndWeight * max(len(q.senders)-endCount, 1))
		}
	}
	return charge
}

// hasWaitingClient reports whether an open or a request follows end. It cannot
// overtake end, because its commit replaces the ended stream's state in the room's header.
func hasWaitingClient[S any](end *Event[S]) bool {
	for event := end.next; event != nil; event = event.next {
		if event.Kind == app.EventInput && (event.Input.Kind == protocol.EventOpen || event.Input.Kind == protocol.EventRequest) {
			return true
		}
	}
	return false
}

// addCreditSample measures the part of event's wait that its sender could avoid by sending less. That is the time in which
// no turn ran, as on an overloaded host, the sender's own turns without closes, and as much again for each other sender.
//
// For example, an edit waits 1 s for another gateway's turn, and 1 ms for its own. Its sample is 2 ms.
func (q *Queue[S]) addCreditSample(event *Event[S], duration time.Duration, now env.Instant) {
	sender, start := event.sender, event.waitStart
	wait := now.Sub(start.time)
	turnTime := min(q.turnTime-start.turnTime, wait) // a turn may have begun before the wait
	fairTime := (sender.loadTime - start.loadTime) * time.Duration(len(q.senders))
	if event.isClose() {
		duration = 0
	}
	eventDuration := min(duration, sender.estimateTurnDuration(), sender.recentLoad.computeMean())
	sender.credit.AddSample(wait-turnTime+min(turnTime, fairTime), eventDuration, now)
}
