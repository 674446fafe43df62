// Package watermark follows the events of one stream: each is received, runs, is submitted, commits, and is reported to its gateway.
package watermark

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// MaxUncommittedEvents bounds a stream's events in memory. A gateway that
// observes its window stays well below it.
const MaxUncommittedEvents = 2 * protocol.StreamWindowEvents

// Progress holds the sequence numbers of a stream's events.
type Progress struct {
	// state reflects the turns that have run. It is written by the next commit if isDirty is set.
	state protocol.StreamState

	receivedSeq  uint64 // the last event that was queued
	awaitedSeq   uint64 // the last event whose commit was requested
	committedSeq uint64
	replayEndSeq uint64 // no later event is subject to the handoff deadline

	sentWatermark, sentHandledSeq      uint64 // the highest since the last attach
	unsubmittedCount, unsubmittedBytes int32  // of the events that have run since the last commit

	isDirty     bool
	isReplaying bool
	// isWindowFull says that the gateway sends nothing after receivedSeq until it has an answer.
	isWindowFull bool
}

// NewProgress starts from a state that is committed, or that has no event.
func NewProgress(state protocol.StreamState) Progress {
	return Progress{state: state, receivedSeq: state.Watermark, committedSeq: state.Watermark}
}

// GetState returns the state as of the last turn, which the caller must not modify.
func (p *Progress) GetState() *protocol.StreamState { return &p.state }

// IsDirty reports whether the state has changed since AppendChangedState.
func (p *Progress) IsDirty() bool { return p.isDirty }

// IsStored reports whether the stored header lists the stream.
func (p *Progress) IsStored() bool { return p.committedSeq > 0 }

// IsReplaying reports whether the gateway's handoff deadline may be running, in which case no commit is lazy.
func (p *Progress) IsReplaying() bool { return p.isReplaying }

// RecordAttach starts a replay, and has the watermarks reported again.
func (p *Progress) RecordAttach() {
	p.sentWatermark, p.sentHandledSeq, p.isReplaying = 0, 0, true
	p.replayEndSeq = p.committedSeq + protocol.MaxHandledEvents + protocol.MaxReplayEvents
}

// CanReceive reports whether eventCount events from firstSeq leave no gap and stay within MaxUncommittedEvents.
func (p *Progress) CanReceive(firstSeq uint64, eventCount int) bool {
	return firstSeq <= p.receivedSeq+1 && firstSeq+uint64(eventCount) <= p.committedSeq+MaxUncommittedEvents
}

// HasReceived reports whether an event with seq would be a duplicate.
func (p *Progress) HasReceived(seq uint64) bool { return seq <= p.receivedSeq }

// RecordReceipt notes that the event with seq is queued.
func (p *Progress) RecordReceipt(seq uint64) {
	p.receivedSeq = max(p.receivedSeq, seq)
	p.isWindowFull = false
}

// RecordRecall notes that the events after lastSeq have left the queue without a turn.
func (p *Progress) RecordRecall(lastSeq uint64) { p.receivedSeq = min(p.receivedSeq, lastSeq) }

// RecordFullWindow notes that the last received event had [protocol.Events.FillsWindow].
func (p *Progress) RecordFullWindow() { p.isWindowFull = true }

// RecordTurn notes that event has run.
func (p *Progress) RecordTurn(event *app.Event) {
	p.isDirty = true
	if event.Kind == app.EventStreamEnd {
		p.state.Ended = true
		return
	}
	p.state.Watermark = max(p.state.Watermark, event.Seq)
	p.unsubmittedCount++
	p.unsubmittedBytes += int32(event.Input.Size())
}

// RecordTrim raises [protocol.StreamState.TrimmedSeq] to outputSeq.
func (p *Progress) RecordTrim(outputSeq uint64) {
	p.state.TrimmedSeq, p.isDirty = max(p.state.TrimmedSeq, outputSeq), true
}

// CanPostponeCommit reports whether the gateway can retain event, which has just run, until a later commit.
func (p *Progress) CanPostponeCommit(event *app.Event) bool {
	if p.isWindowFull && event.Seq == p.receivedSeq {
		return false
	}
	return event.Kind == app.EventInput && event.Input.Kind == protocol.EventFrame && !p.isReplaying &&
		p.unsubmittedCount < protocol.MaxHandledEvents && p.unsubmittedBytes < protocol.MaxHandledBytes
}

// RequireCommit keeps the turns so far from being reported as handled before they commit.
func (p *Progress) RequireCommit() { p.awaitedSeq = p.state.Watermark }

// AppendChangedState adds the state to those of a commit, if it is dirty.
func (p *Progress) AppendChangedState(states []protocol.StreamState) []protocol.StreamState {
	if !p.isDirty {
		return states
	}
	p.isDirty, p.unsubmittedCount, p.unsubmittedBytes = false, 0, 0
	return append(states, p.state)
}

// RecordCommit notes that the store has acknowledged the events up to watermark.
func (p *Progress) RecordCommit(watermark uint64) {
	p.committedSeq = watermark
	p.isReplaying = p.isReplaying && watermark < min(p.receivedSeq, p.replayEndSeq)
}

// HasUnreportedProgress reports whether FillReport has anything new for the gateway.
func (p *Progress) HasUnreportedProgress() bool {
	return p.sentWatermark < p.committedSeq || p.sentHandledSeq < p.getHandledSeq()
}

// FillReport sets the Watermark and HandledSeq of message. Neither advances while hasUnsentOutputs, because a watermark
// never precedes its outputs. The report is urgent if it covers an event that was not yet reported even as handled.
func (p *Progress) FillReport(message *protocol.Outputs, hasUnsentOutputs bool) (isNew, isUrgent bool) {
	if hasUnsentOutputs {
		message.Watermark, message.HandledSeq = p.sentWatermark, 0
		return false, false
	}
	message.Watermark, message.HandledSeq = p.committedSeq, p.getHandledSeq()
	isNew, isUrgent = p.HasUnreportedProgress(), p.HasUrgentProgress()
	p.sentWatermark, p.sentHandledSeq = message.Watermark, max(p.sentHandledSeq, message.HandledSeq)
	return isNew, isUrgent
}

// HasUrgentProgress reports whether an event has committed whose answer the gateway still waits for.
func (p *Progress) HasUrgentProgress() bool {
	return p.committedSeq > max(p.sentWatermark, p.sentHandledSeq)
}

func (p *Progress) getHandledSeq() uint64 {
	if p.awaitedSeq > p.committedSeq {
		return 0
	}
	return p.state.Watermark
}
