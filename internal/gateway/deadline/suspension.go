package deadline

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// MaxTimerInterval is the longest time between two timers of a loop that runs.
	MaxTimerInterval = 100 * time.Millisecond
	// minSuspension is the time between two timers from which the process counts as having been stopped.
	minSuspension = protocol.HandoffDeadline / 2
	// maxSuspensionCount bounds the suspensions that one wait omits, so that a loop that hardly runs still ends it.
	maxSuspensionCount = 4
)

// suspension is a period in which a loop did not run. The zero value is empty.
type suspension struct{ startTime, resumeTime env.Instant }

func (s suspension) measureAfter(instant env.Instant) time.Duration {
	return max(s.resumeTime.Sub(max(s.startTime, instant)), 0)
}

// SuspensionDetector notices that a worker's loop has not run, from the gaps between its timers.
// Its invariant is that recent has the latest gaps of at least minSuspension, newest first.
//
// Suppose that the process is stopped for 8 s, at 0.3 s after an owner's last confirmation. Later confirmations wait
// behind output, and the owner closes the silent link. The worker counts only 0.3 s, plus MaxTimerInterval, against that
// owner. It has the rest of the handoff deadline to read the link and to attach again.
// If it does close a socket, it names the suspension as the reason, because the room was not at fault.
type SuspensionDetector struct {
	LastTimerTime env.Instant
	recent        [maxSuspensionCount]suspension
}

// RecordTimer must begin each tick and each sweep.
func (d *SuspensionDetector) RecordTimer(now env.Instant) {
	if gap, isSuspension := d.findUnrecordedGap(now); isSuspension {
		copy(d.recent[1:], d.recent[:])
		d.recent[0] = gap
	}
	d.LastTimerTime = now
}

// findUnrecordedGap returns the time since the last timer, except the part in which the loop may still have run.
func (d *SuspensionDetector) findUnrecordedGap(now env.Instant) (gap suspension, isSuspension bool) {
	return suspension{d.LastTimerTime.Add(MaxTimerInterval), now}, now.Sub(d.LastTimerTime) >= minSuspension
}

// MeasureRunTime returns the time from startTime to now, without the recent suspensions.
// That includes one that no timer has followed yet, because a loop can read its links first.
func (d *SuspensionDetector) MeasureRunTime(startTime, now env.Instant) time.Duration {
	runTime := now.Sub(startTime)
	if gap, isSuspension := d.findUnrecordedGap(now); isSuspension {
		runTime -= gap.measureAfter(startTime)
	}
	for _, s := range d.recent {
		runTime -= s.measureAfter(startTime)
	}
	return runTime
}

func (d *SuspensionDetector) HasResumedAt(instant env.Instant) bool {
	return d.wasSuspended() && d.recent[0].resumeTime == instant
}

func (d *SuspensionDetector) HasResumedAfter(instant env.Instant) bool {
	return d.wasSuspended() && d.recent[0].resumeTime > instant
}

func (d *SuspensionDetector) wasSuspended() bool { return d.recent[0] != suspension{} }
