package loadgen

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// BusyGap is the longest time without an outstanding edit, around a move, for
// which the room counts as busy.
const BusyGap = 5 * time.Millisecond

// moveEvidence says how closely an edit is tied to a move.
type moveEvidence uint8

const (
	roomNotMoved moveEvidence = iota
	roomMovedEarlier
	metMove
	metMoveWhileBusy
)

// moveTracker finds the edits of a room that met a move: those outstanding at
// any time between the room's stop on the old owner and its first output from the
// new one. Clients see neither moment, only bounds. The stop follows the sending
// of the old epoch's last edit, and the first output precedes the first receipt of
// the new epoch. Every edit that was outstanding between those bounds is counted.
//
// In an idle room the bounds are far apart, and the edits on either side of the
// move are counted although they probably missed it. Such edits dilute the
// percentiles, so the moves of busy rooms are also reported alone.
type moveTracker struct {
	// baseEpoch is the highest epoch seen before the measurement.
	baseEpoch, highestEpoch protocol.Epoch
	highestEpochTime        time.Duration

	// These describe the latest settled edit, or the first snapshot.
	previousEpoch       protocol.Epoch
	previousReceiptTime time.Duration
	// Edits that were scheduled before moveEnd met the latest move, with moveEvidence.
	moveEnd      time.Duration
	moveEvidence moveEvidence
	// recent has the settled edits that were still outstanding when the latest one was sent.
	recent deque.Deque[*editTiming]
}

// observeEpoch counts moves. Each increment of the epoch is one change of owner.
func (t *moveTracker) observeEpoch(w *worker, record *history.Record) {
	if record.Epoch <= t.highestEpoch {
		return
	}
	if t.highestEpoch == 0 {
		t.previousEpoch, t.previousReceiptTime = record.Epoch, record.Time
	}
	if t.highestEpoch == 0 || record.Time < w.measurementStart {
		t.baseEpoch = record.Epoch
	} else if interval := w.getInterval(record.Time); interval != nil {
		interval.MoveCount += int(record.Epoch - t.highestEpoch)
	}
	t.highestEpoch, t.highestEpochTime = record.Epoch, record.Time
}

// addEdit takes the room's settled edits in version order.
func (t *moveTracker) addEdit(w *worker, edit *history.Edit, timing *editTiming) {
	if edit.Epoch > t.previousEpoch {
		t.markMove(w, edit, timing)
	}
	if timing.scheduledTime < t.moveEnd {
		timing.move = t.moveEvidence
	} else if edit.Epoch > t.baseEpoch {
		timing.move = roomMovedEarlier
	}
	t.previousEpoch, t.previousReceiptTime = edit.Epoch, edit.FirstReceiptTime
	for t.recent.Len() > 0 && t.recent.Front().lastReceiptTime < timing.sendTime {
		w.measureEdit(t.recent.PopFront())
	}
	t.recent.PushBack(timing)
}

// markMove handles the first edit of a new epoch.
func (t *moveTracker) markMove(w *worker, edit *history.Edit, timing *editTiming) {
	if t.moveEnd = edit.FirstReceiptTime; edit.Epoch == t.highestEpoch {
		t.moveEnd = t.highestEpochTime
	}
	if t.moveEvidence = metMove; timing.scheduledTime-t.previousReceiptTime <= BusyGap {
		t.moveEvidence = metMoveWhileBusy
	}
	for earlier := range t.recent.Iter() {
		earlier.move = max(earlier.move, t.moveEvidence)
	}
	if w.getInterval(timing.scheduledTime) != nil {
		w.result.LongestPause = max(w.result.LongestPause, t.moveEnd-max(timing.sendTime, t.previousReceiptTime))
	}
}

// addLostEdit takes an edit with no version. If the room moved at all, the edit may have met the move.
func (t *moveTracker) addLostEdit(w *worker, scheduledTime time.Duration) {
	timing := editTiming{scheduledTime: scheduledTime, isUndelivered: true}
	if t.highestEpoch > t.baseEpoch {
		timing.move = metMoveWhileBusy
	}
	w.measureEdit(&timing)
}

func (t *moveTracker) finish(w *worker) {
	for timing := range t.recent.Iter() {
		w.measureEdit(timing)
	}
	if t.highestEpoch > t.baseEpoch {
		w.result.MoveCount += int(t.highestEpoch - t.baseEpoch)
		w.result.MovedRoomCount++
	}
}

// measureEdit adds an edit to the per-edit figures, once no later move can concern it.
func (w *worker) measureEdit(timing *editTiming) {
	interval := w.getInterval(timing.scheduledTime)
	if interval == nil {
		return
	}
	latency := timing.lastReceiptTime - timing.scheduledTime
	if timing.isUndelivered {
		latency = Infinite
	}
	w.result.Edits.Add(latency)
	if timing.move == roomNotMoved {
		interval.UnmovedEdits.Add(latency)
	}
	if timing.move >= metMove {
		interval.MoveEdits.Add(latency)
	}
	if timing.move == metMoveWhileBusy {
		w.result.BusyMoveEdits.Add(latency)
	}
}
