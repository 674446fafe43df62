package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// transitAllowance is the longest time after the end of a handoff in which an arriving frame still overlaps it, because its
// client may have sent the frame before the epoch message could reach that client. transit.go ends it sooner for most sockets.
const transitAllowance = 500 * time.Millisecond

// ownerState is what a stream knows about the owner of its room.
type ownerState uint8

const (
	// ownerAwaited is the state of a new stream. It has lost no owner, so its wait is a stall.
	ownerAwaited ownerState = iota
	// ownerConfirmed means that the owner has answered the attach and replayed its outbox,
	// and that its confirmations are recent.
	ownerConfirmed
	// ownerUnconfirmed means that the stream is still attached, but that the confirmations
	// on its link are late. The room may have moved without the gateway's knowledge.
	ownerUnconfirmed
	// ownerMissing lasts from the loss of an owner, or from repeated failures to
	// find one, until a host has answered the attach and replayed its outbox.
	ownerMissing
)

// handoffPhase is the stage of a stream's latest handoff.
type handoffPhase uint8

const (
	// handoffNone means that the stream has lost no owner, although it may have failed to find its first.
	handoffNone handoffPhase = iota
	handoffInProgress
	handoffEnded
)

// handoffTracker follows the handoffs of one stream. It only keeps the times; deadline.go enforces them.
//
// Its invariant is that confirmedTime does not advance while the owner is missing. Suppose that host A
// was last confirmed at 1.0 s and crashes. Host B answers the attach at 1.7 s, and crashes before it has replayed
// the outbox. The clients have received nothing, so their deadline still counts from 1.0 s.
type handoffTracker struct {
	state ownerState
	phase handoffPhase
	// isAwaitingAnswer is set from the loss of an owner until a host answers one of the stream's events.
	isAwaitingAnswer bool
	// confirmedTime is the last time at which the stream is known to have had an owner.
	// It is valid in the states ownerUnconfirmed and ownerMissing.
	confirmedTime env.Instant
	// replaySeq is the last output that the current attempt's host must replay.
	replaySeq uint64
	// endTime is when the last handoff ended. It is valid in the phase handoffEnded.
	endTime env.Instant
}

// isDeadlineRunning reports whether all clients of the stream close unless it gets a confirmed owner.
func (t *handoffTracker) isDeadlineRunning() bool {
	return t.state == ownerUnconfirmed || t.state == ownerMissing
}

// hasOwner reports whether the stream is attached to a host that has completed its replay.
func (t *handoffTracker) hasOwner() bool {
	return t.state == ownerConfirmed || t.state == ownerUnconfirmed
}

// recordLateConfirmation notes that the stream's link has confirmed no time after confirmedTime.
func (t *handoffTracker) recordLateConfirmation(confirmedTime env.Instant) {
	if t.hasOwner() {
		t.state = ownerUnconfirmed
		t.confirmedTime = confirmedTime
	}
}

// recordTimelyConfirmation notes that the stream's link has caught up. No handoff has happened.
func (t *handoffTracker) recordTimelyConfirmation() {
	if t.state == ownerUnconfirmed {
		t.state = ownerConfirmed
	}
}

// recordFailedSearch notes that the stream's attempts since startTime have found no owner.
func (t *handoffTracker) recordFailedSearch(startTime env.Instant) {
	if t.state != ownerMissing {
		t.state = ownerMissing
		t.confirmedTime = startTime
	}
}

// recordPermitWait notes that a new stream has only joins, which wait for a permit. Their joinTimeout applies instead of a deadline.
func (t *handoffTracker) recordPermitWait() { *t = handoffTracker{} }

// recordOwnerLoss begins a handoff from an owner that was last confirmed at confirmedTime.
func (t *handoffTracker) recordOwnerLoss(confirmedTime env.Instant) {
	t.recordFailedSearch(confirmedTime)
	t.phase = handoffInProgress
	t.isAwaitingAnswer = true
}

// revokeConfirmationsAfter notes that the lost owner may have transferred the room as early as confirmedTime.
func (t *handoffTracker) revokeConfirmationsAfter(confirmedTime env.Instant) {
	t.confirmedTime = min(t.confirmedTime, confirmedTime)
}

// restartWithSameOwner notes that the owner has ended the stream, which continues as a new one.
func (t *handoffTracker) restartWithSameOwner() {
	if t.state != ownerMissing {
		t.state = ownerAwaited
	}
}

// recordAttachment notes that a host has answered the attach, and will replay the outputs up to replaySeq.
func (t *handoffTracker) recordAttachment(replaySeq uint64) { t.replaySeq = replaySeq }

// recordAnswer notes that the owner has handled an event of the stream.
func (t *handoffTracker) recordAnswer() { t.isAwaitingAnswer = false }

// recordDelivery notes that an attached stream has the outputs up to outputSeq.
// It reports whether that has completed the replay.
func (t *handoffTracker) recordDelivery(outputSeq uint64, now env.Instant) bool {
	if t.hasOwner() || outputSeq < t.replaySeq {
		return false
	}
	t.state = ownerConfirmed
	if t.phase == handoffInProgress {
		t.phase = handoffEnded
		t.endTime = now
	}
	return true
}

// overlapsHandoff reports whether a handoff delays an event that was accepted at acceptTime, and whose
// socket last received output at outputTime. Output after the replay shows that delivery has resumed.
func (t *handoffTracker) overlapsHandoff(acceptTime, outputTime env.Instant) bool {
	if t.phase == handoffEnded {
		return acceptTime <= t.endTime.Add(transitAllowance) && outputTime <= t.endTime
	}
	return t.phase == handoffInProgress
}
