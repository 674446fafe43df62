// Package turnqueue decides which of a room's events run next, so that one sender cannot delay the others.
//
// A [Sender] is a gateway, or the room itself with its alarms and tasks. Each has a FIFO, and is idle, runnable,
// or blocked by its link. The cost of a turn is unknown until it has run, so the runnable sender with the least
// turn time runs next, and is charged afterwards. This is start-time fair queueing, in rounds of one quantum.
// Within a round, events run in order of arrival, so a room without a standing queue is first in, first out.
//
// The invariants are that each sender's events run in order, which its stream's watermark requires, and that
// nothing runs between two turns of a pinned event.
//
// Suppose that gateway A has queued 200 frames of 100 ms when gateway B sends 40 cheap edits. A's running turn puts it
// 25 rounds ahead, so all of B's edits run next. Only A's events keep waiting, so only A's credit falls.
package turnqueue

import (
	"iter"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// quantum is the turn time that a sender gets per round, and the longest expected duration of a batch with several events.
const quantum = 4 * time.Millisecond

// Queue holds a room's events whose effects have not been collected. It must be used on one event loop.
type Queue[S any] struct {
	pool *Pool[S]
	// senders lists those that have events.
	senders []*Sender[S]
	// batch is the rest of the last selection. Its events are still in their senders' FIFOs.
	batch []*Event[S]
	// round is the highest round in which a batch has begun, and lastRound the highest that a sender has reached.
	round, lastRound int64
	// turnTime is the total duration of all turns.
	turnTime     time.Duration
	arrivalCount uint64
	eventCount   int
	hasAlarm     bool
	refills      refillWait[S]
}

// NewQueue returns an empty queue whose events come from pool.
func NewQueue[S any](pool *Pool[S]) Queue[S] { return Queue[S]{pool: pool, round: 1} }

// Len returns the number of events, including those of a running batch.
func (q *Queue[S]) Len() int { return q.eventCount }

// AddEvent appends event to the FIFO of sender. It returns nil for an alarm if one is already queued.
// A result is valid until the event is removed.
func (q *Queue[S]) AddEvent(sender *Sender[S], source S, event *app.Event, now env.Instant) *Event[S] {
	if event.Kind == app.EventAlarm {
		if q.hasAlarm {
			return nil
		}
		q.hasAlarm = true
	}
	queued := q.pool.takeEvent()
	queued.Event, queued.Source, queued.ArrivalTime = *event, source, now
	queued.sender, queued.arrivalIndex, queued.waitStart = sender, q.arrivalCount, q.readClocks(sender, now)
	q.arrivalCount++
	q.eventCount++
	if sender.first == nil {
		sender.first = queued
		q.senders = append(q.senders, sender)
		q.admitSender(sender)
	} else {
		sender.last.next = queued
	}
	sender.last, sender.isWindowFull = queued, false
	return queued
}

// admitSender follows a time in which sender could not run. It cannot claim that time later. It does get the round
// before the current one, so a sender that needs little waits only for the running batch.
func (q *Queue[S]) admitSender(sender *Sender[S]) {
	sender.virtualTime = max(sender.virtualTime, time.Duration(q.round-1)*quantum)
}

// BlockSender lets other senders overtake the events of sender, except a pinned one.
func (q *Queue[S]) BlockSender(sender *Sender[S]) { sender.isBlocked = true }

// UnblockSender undoes BlockSender. The events of sender count as new arrivals.
func (q *Queue[S]) UnblockSender(sender *Sender[S], now env.Instant) {
	sender.isBlocked = false
	q.admitSender(sender)
	q.restartWaits(sender, now)
	for event := sender.first; event != nil; event = event.next {
		event.ArrivalTime = now
	}
}

// FindOldestRunnable returns the runnable event that has waited longest, or nil if all are blocked. A pinned event counts as the oldest.
func (q *Queue[S]) FindOldestRunnable() (oldest *Event[S]) {
	if q.countPinnedEvents() > 0 {
		return q.batch[0]
	}
	for _, sender := range q.senders {
		if sender.isRunnable() && (oldest == nil || sender.first.arrivalIndex < oldest.arrivalIndex) {
			oldest = sender.first
		}
	}
	return oldest
}

// countPinnedEvents returns how many events of the last batch must begin the next. Those before a pinned one ran without effect.
func (q *Queue[S]) countPinnedEvents() int {
	count := len(q.batch)
	for count > 0 && !q.batch[count-1].isPinned() {
		count--
	}
	return count
}

// SelectBatch returns the events to run next, in order. It must be called between batches.
// They stay queued until RemoveEvents, and there are at most maxCount unless more are pinned.
func (q *Queue[S]) SelectBatch(maxCount int) []*Event[S] {
	q.beginSelection()
	q.batch = q.batch[:q.countPinnedEvents()]
	var expectedDuration time.Duration
	for _, event := range q.batch {
		expectedDuration += event.sender.takeCandidate()
	}
	for len(q.batch) < maxCount {
		sender := q.findNextSender()
		// A batch releases its output at its end, so cheap events share none with a costly one.
		if sender == nil || len(q.batch) > 0 && expectedDuration+sender.estimateTurnDuration() > quantum {
			break
		}
		q.batch = append(q.batch, sender.nextCandidate)
		expectedDuration += sender.takeCandidate()
	}
	if len(q.batch) > 0 {
		first := q.batch[0].sender
		q.round = max(q.round, first.getRound())
		q.refills.recordBatch(first)
	}
	return q.batch
}

func (q *Queue[S]) beginSelection() {
	for _, sender := range q.senders {
		sender.nextCandidate, sender.selectionTime = sender.first, sender.virtualTime
	}
}

// findNextSender returns the sender whose nextCandidate runs first, or nil.
func (q *Queue[S]) findNextSender() (next *Sender[S]) {
	var nextRound time.Duration
	for _, sender := range q.senders {
		if sender.nextCandidate == nil || sender.isBlocked {
			continue
		}
		round := sender.selectionTime / quantum
		if next == nil || round < nextRound || round == nextRound && sender.nextCandidate.arrivalIndex < next.nextCandidate.arrivalIndex {
			next, nextRound = sender, round
		}
	}
	return next
}

// takeCandidate charges nextCandidate provisionally, and returns its expected duration. Senders of unknown cost alternate,
// because after a handoff each gateway resends its events at once, and needs an answer within the handoff deadline.
func (s *Sender[S]) takeCandidate() time.Duration {
	s.nextCandidate = s.nextCandidate.next
	if !s.hasRun {
		s.selectionTime += quantum
		return 0
	}
	s.selectionTime += s.estimateTurnDuration()
	return s.estimateTurnDuration()
}

// GetBatch returns the events of the last SelectBatch that have not been removed.
func (q *Queue[S]) GetBatch() []*Event[S] { return q.batch }

// EstimateFirstTurnDuration returns the expected duration of the first turn of the batch, which must not be empty.
func (q *Queue[S]) EstimateFirstTurnDuration() time.Duration {
	return q.batch[0].sender.estimateTurnDuration()
}

// RemoveEvents removes the first count events of the batch, which have run.
func (q *Queue[S]) RemoveEvents(count int, now env.Instant) {
	for _, event := range q.batch[:count] {
		sender := event.sender
		sender.first = event.next
		switch event.Kind {
		case app.EventAlarm:
			q.hasAlarm = false
		case app.EventStreamEnd:
			sender.priorityDeadline = 0
			q.restartWaits(sender, now)
		}
		if sender.first == nil && sender.isWindowFull {
			q.refills.addSender(sender, now)
		}
		q.pool.returnEvent(event)
	}
	q.batch = slicesx.DropPrefix(q.batch, count)
	q.finishRemoval(count)
}

// RemoveInputs removes the inputs of one stream that follow both afterSeq and all that have begun. They must
// not be in a running batch. It returns the last number that it keeps.
func (q *Queue[S]) RemoveInputs(sender *Sender[S], stream protocol.StreamID, afterSeq uint64) (lastSeq uint64) {
	for _, event := range q.batch[:q.countPinnedEvents()] {
		if event.sender == sender && event.Stream == stream {
			afterSeq = max(afterSeq, event.Seq)
		}
	}
	isRemoved := func(event *Event[S]) bool {
		return event.sender == sender && event.Stream == stream && event.Kind == app.EventInput && event.Seq > afterSeq
	}
	q.batch = slices.DeleteFunc(q.batch, isRemoved)
	count := 0
	for link := &sender.first; *link != nil; {
		if event := *link; isRemoved(event) {
			*link = event.next
			q.pool.returnEvent(event)
			count++
		} else {
			sender.last, link = event, &event.next
		}
	}
	q.finishRemoval(count)
	return afterSeq
}

// finishRemoval forgives all charges once the queue is empty, because nobody has lost that time.
func (q *Queue[S]) finishRemoval(removedCount int) {
	q.senders = slices.DeleteFunc(q.senders, func(sender *Sender[S]) bool { return sender.first == nil })
	q.eventCount -= removedCount
	if q.eventCount == 0 {
		q.round = max(q.round, q.lastRound+2)
		q.refills = refillWait[S]{}
	}
}

// IterateEvents yields all events, with those of each sender in order.
func (q *Queue[S]) IterateEvents() iter.Seq[*Event[S]] {
	return func(yield func(*Event[S]) bool) {
		for _, sender := range q.senders {
			for event := sender.first; event != nil; event = event.next {
				if !yield(event) {
					return
				}
			}
		}
	}
}
