// Package deadline keeps the times from which a gateway decides when a handoff has taken too long:
// [HandoffTracker] for each stream, and [CloseSlack] and [SuspensionDetector] for each loop. It does no I/O.
package deadline

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// transitAllowance is the longest time after the end of a handoff in which an arriving frame still overlaps it, because its
// client may have sent the frame before the epoch message could reach that client. The gateway ends it sooner for most sockets.
const transitAllowance = 500 * time.Millisecond

// ownerState is what a stream knows about the owner of its room.
type ownerState uint8

const (
	// ownerAwaited is the state of a new stream. It has lost no owner, so its wait is a stall.
	ownerAwaited ownerState = iota
	// OwnerConfirmed means that the owner has answered the attach and replayed its outbox,
	// and that its confirmations are recent.
	OwnerConfirmed
	// OwnerUnconfirmed means that the stream is still attached, but that the confirmations
	// on its link are late. The room may have moved without the gateway's knowledge.
	OwnerUnconfirmed
	// OwnerMissing lasts from the loss of an owner, or from repeated failures to
	// find one, until a host has answered the attach and replayed its outbox.
	OwnerMissing
)

// handoffPhase is the stage of a stream's latest handoff.
type handoffPhase uint8

const (
	// handoffNone means that the stream has lost no owner, although it may have failed to find its first.
	handoffNone handoffPhase = iota
	HandoffInProgress
	HandoffEnded
)

// HandoffTracker follows the handoffs of one stream. It only keeps the times; the gateway enforces them.
//
// Its invariant is that ConfirmedTime does not advance while the owner is missing. Suppose that host A
// was last confirmed at 1.0 s and crashes. Host B answers the attach at 1.7 s, and crashes before it has replayed
// the outbox. The clients have received nothing, so their deadline still counts from 1.0 s.
type HandoffTracker struct {
	State ownerState
	Phase handoffPhase
	// IsAwaitingAnswer is set from the loss of an owner until a host answers one of the stream's events.
	IsAwaitingAnswer bool
	// IsAnnouncementPostponed says that the clients have not been sent the epoch message of a handoff that has ended.
	IsAnnouncementPostponed bool
	// ConfirmedTime is the last time at which the stream is known to have had an owner.
	// It is valid in the states OwnerUnconfirmed and OwnerMissing.
	ConfirmedTime env.Instant
	// replaySeq is the last output that the current attempt's host must replay.
	replaySeq uint64
	// EndTime is when the last handoff ended, or zero.
	EndTime env.Instant
	// TransitStart is EndTime, or the later time at which a postponed epoch message was sent.
	TransitStart env.Instant
}

// IsDeadlineRunning reports whether all clients of the stream close unless it gets a confirmed owner.
func (t *HandoffTracker) IsDeadlineRunning() bool {
	return t.State == OwnerUnconfirmed || t.State == OwnerMissing
}

// hasOwner reports whether the stream is attached to a host that has completed its replay.
func (t *HandoffTracker) hasOwner() bool {
	return t.State == OwnerConfirmed || t.State == OwnerUnconfirmed
}

// RecordLateConfirmation notes that the stream's link has confirmed no time after ConfirmedTime.
func (t *HandoffTracker) RecordLateConfirmation(confirmedTime env.Instant) {
	if t.hasOwner() {
		t.State = OwnerUnconfirmed
		t.ConfirmedTime = confirmedTime
	}
}

// RecordTimelyConfirmation notes that the stream's link has caught up. No handoff has happened.
func (t *HandoffTracker) RecordTimelyConfirmation() {
	if t.State == OwnerUnconfirmed {
		t.State = OwnerConfirmed
	}
}

// RecordFailedSearch notes that the stream's attempts since startTime have found no owner.
func (t *HandoffTracker) RecordFailedSearch(startTime env.Instant) {
	if t.State != OwnerMissing {
		t.State = OwnerMissing
		t.ConfirmedTime = startTime
	}
}

// RecordPermitWait notes that a new stream has only joins, which wait for a permit. Their joinTimeout applies instead of a deadline.
func (t *HandoffTracker) RecordPermitWait() { *t = HandoffTracker{} }

// RecordOwnerLoss begins a handoff from an owner that was last confirmed at ConfirmedTime.
func (t *HandoffTracker) RecordOwnerLoss(confirmedTime env.Instant) {
	t.RecordFailedSearch(confirmedTime)
	t.Phase = HandoffInProgress
	t.IsAwaitingAnswer = true
}

// RevokeConfirmationsAfter notes that the lost owner may have transferred the room as early as ConfirmedTime.
func (t *HandoffTracker) RevokeConfirmationsAfter(confirmedTime env.Instant) {
	t.ConfirmedTime = min(t.ConfirmedTime, confirmedTime)
}

// RestartWithSameOwner notes that the owner has ended the stream, which continues as a new one.
func (t *HandoffTracker) RestartWithSameOwner() {
	if t.State != OwnerMissing {
		t.State = ownerAwaited
	}
}

// RecordAttachment notes that a host has answered the attach, and will replay the outputs up to replaySeq.
func (t *HandoffTracker) RecordAttachment(replaySeq uint64) { t.replaySeq = replaySeq }

// RecordAnswer notes that the owner has handled an event of the stream.
func (t *HandoffTracker) RecordAnswer() { t.IsAwaitingAnswer = false }

// CompletesReplay reports whether an attached stream gets its owner by having the outputs up to outputSeq.
func (t *HandoffTracker) CompletesReplay(outputSeq uint64) bool {
	return !t.hasOwner() && outputSeq >= t.replaySeq
}

// RecordDelivery notes that an attached stream has the outputs up to outputSeq.
// It reports whether that has completed the replay.
func (t *HandoffTracker) RecordDelivery(outputSeq uint64, now env.Instant) bool {
	if !t.CompletesReplay(outputSeq) {
		return false
	}
	t.State = OwnerConfirmed
	if t.Phase == HandoffInProgress {
		t.Phase = HandoffEnded
		t.EndTime, t.TransitStart = now, now
	}
	return true
}

// CancelHandoff notes that a handoff in progress is only a reconnect. The one before it becomes the latest again.
func (t *HandoffTracker) CancelHandoff() {
	t.Phase = handoffNone
	if t.EndTime != 0 {
		t.Phase = HandoffEnded
	}
}

// IsConfirmedAfterTransit reports whether the clients had the epoch message of the last completed handoff at
// ConfirmedTime. Otherwise the output that the stream lacks may have become due within that handoff.
func (t *HandoffTracker) IsConfirmedAfterTransit() bool {
	return t.EndTime == 0 || !t.IsAnnouncementPostponed && t.ConfirmedTime > t.TransitStart.Add(transitAllowance)
}

// RecordLateAnnouncement notes that the postponed epoch message is sent now.
func (t *HandoffTracker) RecordLateAnnouncement(now env.Instant) {
	t.IsAnnouncementPostponed, t.TransitStart = false, now
}

// OverlapsHandoff reports whether a handoff delays an event that was accepted at acceptTime, and whose
// socket last received output at outputTime. Output after the replay shows that delivery has resumed.
func (t *HandoffTracker) OverlapsHandoff(acceptTime, outputTime env.Instant) bool {
	if t.Phase == HandoffEnded {
		isInTransit := t.IsAnnouncementPostponed || acceptTime <= t.TransitStart.Add(transitAllowance)
		return isInTransit && outputTime <= t.EndTime
	}
	return t.Phase == HandoffInProgress
}
