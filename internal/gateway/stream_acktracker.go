package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// outputAckDelay and presenceAckDelay are how long an acknowledgment waits for events to carry it.
	// It then waits for any write on the link.
	outputAckDelay   = 250 * time.Millisecond
	presenceAckDelay = 50 * time.Millisecond
	// outputAckBytes is the amount of output that is acknowledged without delay, which keeps the outbox short.
	outputAckBytes = 64 << 10
)

// ackTracker holds what a stream has received, and decides when its host must be told.
type ackTracker struct {
	outputSeq, presenceVersion uint64
	unacknowledgedBytes        int
	deadline                   env.Instant // zero if the host has both acknowledgments
}

func (a *ackTracker) recordOutput(output *protocol.Output) {
	a.outputSeq = max(a.outputSeq, output.Seq)
	a.unacknowledgedBytes += len(output.Payload) + queuedOverhead
	if output.IsLargeSend() {
		a.unacknowledgedBytes = max(a.unacknowledgedBytes, outputAckBytes)
	}
}

func (a *ackTracker) recordPresence(version uint64) {
	a.presenceVersion = max(a.presenceVersion, version)
}

// lowerDeadline reports whether deadline is the earliest so far.
func (a *ackTracker) lowerDeadline(deadline env.Instant) bool {
	if a.isScheduled() && deadline >= a.deadline {
		return false
	}
	a.deadline = deadline
	return true
}

func (a *ackTracker) needsDeadline() bool        { return a.unacknowledgedBytes > 0 && !a.isScheduled() }
func (a *ackTracker) isScheduled() bool          { return a.deadline != 0 }
func (a *ackTracker) isDue(now env.Instant) bool { return a.isScheduled() && now >= a.deadline }
func (a *ackTracker) isUrgent() bool             { return a.unacknowledgedBytes >= outputAckBytes }

// recordEventsSent and recordAttachSent follow the two messages that carry acknowledgments.
func (a *ackTracker) recordEventsSent() { a.deadline, a.unacknowledgedBytes = 0, 0 }
func (a *ackTracker) recordAttachSent() { a.deadline = 0 }

// resetPositions is for a stream with a new ID, which has received nothing.
func (a *ackTracker) resetPositions() { a.outputSeq, a.presenceVersion = 0, 0 }
