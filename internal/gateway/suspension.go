package gateway

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minSuspension is the time between two timers from which the process counts as having been stopped.
const minSuspension = protocol.HandoffDeadline / 2

// suspensionDetector notices that a worker's loop has not run, from the gaps between its timers.
// Its invariant is that resumeTime is the end of the latest gap of at least minSuspension.
//
// Suppose that the process is stopped for 3 s. Its timers then fire before it has read the confirmations that
// arrived meanwhile, so every owner seems overdue. The worker therefore reads its links for one more tick. It
// also names the suspension as the reason if it closes a socket, because the room was not at fault.
type suspensionDetector struct {
	lastTimerTime env.Instant
	// resumeTime is valid if wasSuspended is set.
	resumeTime   env.Instant
	wasSuspended bool
}

// recordTimer must begin each tick and each sweep.
func (d *suspensionDetector) recordTimer(now env.Instant) {
	if now.Sub(d.lastTimerTime) >= minSuspension {
		d.wasSuspended = true
		d.resumeTime = now
	}
	d.lastTimerTime = now
}

func (d *suspensionDetector) hasResumedAt(instant env.Instant) bool {
	return d.wasSuspended && d.resumeTime == instant
}

func (d *suspensionDetector) hasResumedAfter(instant env.Instant) bool {
	return d.wasSuspended && d.resumeTime > instant
}

// attributeTimeout returns timeout, unless the gateway itself was suspended after waitStart.
func (d *suspensionDetector) attributeTimeout(timeout closure, waitStart env.Instant) closure {
	if d.hasResumedAfter(waitStart) {
		return closeGatewaySuspended
	}
	return timeout
}
