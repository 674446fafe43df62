package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
)

// A room's credit measures only the queueing that its senders cause. The closes of a stream's end are due however little
// the other gateways send, so a credit that measured them would fall until those gateways' sockets time out.
// The other events are still measured during an end, so a room whose streams end continuously keeps its flow control.
// The same holds for close events. Only the time of their own turns is excluded, so a batch that has one is still measured.

// addCreditSample measures the first eventCount events, which have run. hasRepeatedEvent says that the next one needs another turn.
func (r *room) addCreditSample(eventCount int, hasRepeatedEvent bool) {
	a, now := r.activity, r.host.loop.Now()
	a.queue.excludeClosesFromCredit(a.executor.GetCloseDuration(), now)
	if hasRepeatedEvent && a.queue.events[eventCount].Kind == app.EventStreamEnd {
		return
	}
	startTime := now
	for index := range eventCount {
		event := &a.queue.events[index]
		if event.isExcludedFromCredit {
			return
		}
		startTime = min(startTime, event.creditStartTime)
	}
	if !a.queue.wasLastBatchStreamEnd && !a.queue.wasLastBatchMostlyCloses {
		a.queue.creditTurnDuration = a.instance.GetTurnDuration()
	}
	a.credit.AddSample(now.Sub(startTime), a.queue.creditTurnDuration, now)
}

// excludeStreamEndFromCredit must be called after each batch. If that has left a stream's end unfinished,
// the time since batchStartTime does not count as queueing, nor does any wait of the events that cannot overtake the end.
func (q *eventQueue) excludeStreamEndFromCredit(batchStartTime, now env.Instant) {
	q.wasLastBatchStreamEnd = len(q.events) > 0 && q.events[0].Kind == app.EventStreamEnd && q.events[0].isRepeated
	if !q.wasLastBatchStreamEnd {
		return
	}
	for index := range q.events {
		event := &q.events[index]
		event.creditStartTime = min(event.creditStartTime.Add(now.Sub(batchStartTime)), now)
		event.isExcludedFromCredit = event.isExcludedFromCredit || event.Gateway == q.events[0].Gateway
	}
}

// excludeClosesFromCredit subtracts closeDuration, which the turns of close events have just taken, from the wait of each queued event.
func (q *eventQueue) excludeClosesFromCredit(closeDuration time.Duration, now env.Instant) {
	if closeDuration <= 0 {
		return
	}
	q.batchCloseDuration += closeDuration
	for index := range q.events {
		event := &q.events[index]
		event.creditStartTime = min(event.creditStartTime.Add(closeDuration), now)
	}
}

// recordCloseShare must be called after each batch, which has computed for batchDuration.
func (q *eventQueue) recordCloseShare(batchDuration time.Duration) {
	q.wasLastBatchMostlyCloses = q.batchCloseDuration > batchDuration/2
	q.batchCloseDuration = 0
}
