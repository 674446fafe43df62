package loadgen

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// BusyGap is the longest time without an outstanding edit, around a move, for
// which the room counts as busy.
const BusyGap = 5 * time.Millisecond

// maxEditSpansPerLoop bounds the memory of [Result.EditSpans].
const maxEditSpansPerLoop = 1 << 20

// EditSpan is an edit that may have met a move. Its times are Unix nanoseconds.
type EditSpan struct {
	Room       string `json:"room"`
	ClassIndex int    `json:"class_index"`
	// Epoch is zero if the edit was never applied.
	Epoch        protocol.Epoch `json:"epoch"`
	Scheduled    int64          `json:"scheduled_ns"`
	FirstReceipt int64          `json:"first_receipt_ns"`
	// End is the last receipt or, if the edit was never applied, the close of its sender's socket.
	End     int64         `json:"end_ns"`
	Latency time.Duration `json:"latency_ns"`
}

// moveEvidence says how closely an edit is tied to a move.
type moveEvidence uint8

const (
	roomNotMoved moveEvidence = iota
	roomMovedEarlier
	nearMove
	nearMoveWhileBusy
)

// moveTracker finds the edits of a room that may have met a move: those outstanding at
// any time between the room's stop on the old owner and its first output from the
// new one. Clients see neither moment, only bounds. The stop follows the sending
// of the old epoch's last edit, and the first output precedes the first receipt of
// the new epoch. Every edit that was outstanding between those bounds is counted.
//
// In an idle room the bounds are far apart, and the edits on either side of the
// move are counted although they probably missed it. Such edits dilute the
// percentiles, so the moves of busy rooms are also reported alone.
type moveTracker struct {
	roomName   string
	classIndex int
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
		t.measureEdit(w, t.recent.PopFront())
	}
	t.recent.PushBack(timing)
}

// markMove handles the first edit of a new epoch.
func (t *moveTracker) markMove(w *worker, edit *history.Edit, timing *editTiming) {
	if t.moveEnd = edit.FirstReceiptTime; edit.Epoch == t.highestEpoch {
		t.moveEnd = t.highestEpochTime
	}
	if t.moveEvidence = nearMove; timing.scheduledTime-t.previousReceiptTime <= BusyGap {
		t.moveEvidence = nearMoveWhileBusy
	}
	for earlier := range t.recent.Iter() {
		earlier.move = max(earlier.move, t.moveEvidence)
	}
	if w.getInterval(timing.scheduledTime) != nil {
		w.result.LongestPause = max(w.result.LongestPause, t.moveEnd-max(timing.sendTime, t.previousReceiptTime))
	}
}

// addLostEdit takes an edit with no version. If the room moved at all, the edit may have met the move.
func (t *moveTracker) addLostEdit(w *worker, scheduledTime, endTime time.Duration) {
	timing := editTiming{editOrigin: editOrigin{scheduledTime: scheduledTime}, lastReceiptTime: endTime, isUndelivered: true}
	if t.highestEpoch > t.baseEpoch {
		timing.move = nearMoveWhileBusy
	}
	t.measureEdit(w, &timing)
}

func (t *moveTracker) finishMeasurements(w *worker) {
	for timing := range t.recent.Iter() {
		t.measureEdit(w, timing)
	}
	if t.highestEpoch > t.baseEpoch {
		w.result.MoveCount += int(t.highestEpoch - t.baseEpoch)
		w.result.MovedRoomCount++
	}
}

// measureEdit adds an edit to the per-edit figures, once no later move can concern it.
func (t *moveTracker) measureEdit(w *worker, timing *editTiming) {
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
	if timing.move >= nearMove {
		interval.MoveEdits.Add(latency)
		if g := w.generator; g.config.KeepsEditSpans && len(w.result.EditSpans) < maxEditSpansPerLoop {
			w.result.EditSpans = append(w.result.EditSpans, EditSpan{
				Room: t.roomName, ClassIndex: t.classIndex, Epoch: timing.epoch, Latency: latency,
				Scheduled: g.wallOrigin.Add(timing.scheduledTime).UnixNano(), FirstReceipt: g.wallOrigin.Add(timing.firstReceiptTime).UnixNano(),
				End: g.wallOrigin.Add(timing.lastReceiptTime).UnixNano(),
			})
		}
	}
	if timing.move == nearMoveWhileBusy {
		w.result.BusyMoveEdits.Add(latency)
	}
}
