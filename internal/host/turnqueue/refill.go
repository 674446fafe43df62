package turnqueue

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// minLongTurnDuration is the shortest turn that is postponed for a refill.
	minLongTurnDuration = 50 * time.Millisecond
	// refillTimeout allows for a commit and a round trip to a gateway.
	refillTimeout = 250 * time.Millisecond
)

// refillWait postpones a long turn while a sender with less turn time is about to refill its window. That
// sender is idle only until its events have committed, and would otherwise get one window of events per long turn.
//
// The wait only chooses when a turn starts, so ending it at any moment is safe. A turn is postponed
// by at most its own expected duration, so the sender of long turns keeps at least half of its rate.
//
// For example, the editors of gateway B send 600 cheap edits during a turn of 1.5 s. The first 256 fill B's window,
// and run next. Two more round trips bring the rest, and only then does the next long turn start.
type refillWait[S any] struct {
	refills []refill[S]
	// startTime is when the next long turn was first postponed, or zero.
	startTime env.Instant
}

// refill is expected from a sender whose last event ran with a full window.
type refill[S any] struct {
	sender   *Sender[S]
	deadline env.Instant
}

// addSender ignores a sender that waits for its credit and not for an answer.
func (w *refillWait[S]) addSender(sender *Sender[S], now env.Instant) {
	w.refills = slices.DeleteFunc(w.refills, func(r refill[S]) bool { return r.sender == sender || r.deadline <= now })
	if !sender.credit.IsLimited() {
		w.refills = append(w.refills, refill[S]{sender: sender, deadline: now.Add(refillTimeout)})
	}
}

// recordBatch notes that a batch begins with an event of sender.
func (w *refillWait[S]) recordBatch(sender *Sender[S]) {
	if sender.estimateTurnDuration() >= minLongTurnDuration {
		w.startTime = 0
	}
}

// ContinueRefillWait returns for how long the next batch should wait unless an event arrives, or zero if it
// should start now. It must be called between batches.
func (q *Queue[S]) ContinueRefillWait(now env.Instant) time.Duration {
	w := &q.refills
	if len(w.refills) == 0 || q.countPinnedEvents() > 0 {
		return 0
	}
	q.beginSelection()
	next := q.findNextSender()
	if next == nil || next.estimateTurnDuration() < minLongTurnDuration {
		return 0
	}
	deadline := now
	for _, r := range w.refills {
		if r.sender.first == nil && r.sender.isWindowFull && !r.sender.isBlocked && r.sender.getRound() < next.getRound() {
			deadline = max(deadline, r.deadline)
		}
	}
	if deadline == now {
		return 0
	}
	w.startTime = cmp.Or(w.startTime, now)
	return max(min(deadline, w.startTime.Add(next.estimateTurnDuration())).Sub(now), 0)
}
