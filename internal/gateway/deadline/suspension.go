package deadline

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minSuspension is the time between two timers from which the process counts as having been stopped.
const minSuspension = protocol.HandoffDeadline / 2

// SuspensionDetector notices that a worker's loop has not run, from the gaps between its timers.
// Its invariant is that resumeTime is the end of the latest gap of at least minSuspension.
//
// Suppose that the process is stopped for 3 s. Its timers then fire before it has read the confirmations that
// arrived meanwhile, so every owner seems overdue. The worker therefore reads its links for one more tick. It
// also names the suspension as the reason if it closes a socket, because the room was not at fault.
type SuspensionDetector struct {
	LastTimerTime env.Instant
	// resumeTime is valid if wasSuspended is set.
	resumeTime   env.Instant
	wasSuspended bool
}

// RecordTimer must begin each tick and each sweep.
func (d *SuspensionDetector) RecordTimer(now env.Instant) {
	if now.Sub(d.LastTimerTime) >= minSuspension {
		d.wasSuspended = true
		d.resumeTime = now
	}
	d.LastTimerTime = now
}

func (d *SuspensionDetector) HasResumedAt(instant env.Instant) bool {
	return d.wasSuspended && d.resumeTime == instant
}

func (d *SuspensionDetector) HasResumedAfter(instant env.Instant) bool {
	return d.wasSuspended && d.resumeTime > instant
}
