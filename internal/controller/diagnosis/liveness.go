package diagnosis

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
)

const (
	// TickInterval is the unit of the durations in this file. They are counted in the controller's ticks and
	// not with its clock, so a controller that was paused reads its sockets before it suspects anybody.
	TickInterval = membership.HeartbeatInterval / 2
	// SuspicionTimeout is the heartbeat age at which a node's reports are disregarded and it is given no work.
	SuspicionTimeout = 3*membership.HeartbeatInterval + TickInterval
	// ReconnectTimeout is how long a running node may take to notice a dead link and redial.
	ReconnectTimeout = 2 * time.Second
	// maxLateness separates the scheduling delays of a busy machine, which predict
	// further ones, from a pause or a partition, which does not.
	maxLateness = time.Second
	// latenessDecay is what the expected lateness loses per tick: half a second takes 25 seconds.
	latenessDecay = time.Millisecond
)

// Liveness is the part of a node's health estimate that the node cannot report: for
// how long it has been missed, and how much of that its recent delays explain.
type Liveness struct {
	// HeartbeatAge starts at minus ExtraDelay, which the last heartbeat announced.
	HeartbeatAge, ExtraDelay time.Duration
	HasHeartbeat             bool
	// cutOffDuration is how long [Diagnosis.IsCutOff] has been true.
	cutOffDuration time.Duration
	// stallDuration is how long the node has been in [Diagnosis.StalledNodes].
	stallDuration time.Duration
	// expectedLateness is twice the longest recent delay that ended without a failure.
	expectedLateness time.Duration
}

// RecordHeartbeat accounts for a heartbeat that announces extraDelay.
func (l *Liveness) RecordHeartbeat(extraDelay time.Duration) {
	if l.HasHeartbeat && l.ExtraDelay == 0 {
		l.observeDelay(l.HeartbeatAge - membership.HeartbeatInterval - TickInterval)
	}
	l.HeartbeatAge, l.ExtraDelay, l.HasHeartbeat = -extraDelay, extraDelay, true
}

// CancelExtraDelay counts the whole time since the last heartbeat in HeartbeatAge, as far as
// the node stays unsuspected until it can answer a request for one.
func (l *Liveness) CancelExtraDelay() {
	l.HeartbeatAge = max(l.HeartbeatAge, min(l.HeartbeatAge+l.ExtraDelay, SuspicionTimeout-membership.HeartbeatInterval))
}

// RecordTick accounts for a tick that ran late by tickLateness. What delays the controller may delay the node too.
func (l *Liveness) RecordTick(tickLateness time.Duration, isCutOff bool) {
	l.HeartbeatAge += TickInterval
	l.expectedLateness = max(l.expectedLateness-latenessDecay, 0)
	l.observeDelay(tickLateness)
	if isCutOff {
		l.cutOffDuration += TickInterval
		return
	}
	if l.HeartbeatAge < SuspicionTimeout {
		l.observeDelay(l.cutOffDuration)
	}
	l.cutOffDuration = 0
}

// RecordStall accounts for one tick's diagnosis.
func (l *Liveness) RecordStall(isStalled bool) {
	if isStalled {
		l.stallDuration += TickInterval
	} else {
		l.stallDuration = 0
	}
}

func (l *Liveness) observeDelay(delay time.Duration) {
	if delay <= maxLateness {
		l.expectedLateness = max(l.expectedLateness, min(2*delay, maxLateness))
	}
}

// IsTimedOut reports whether HeartbeatAge exceeds timeout by the expected lateness, or by maxExtension.
func (l *Liveness) IsTimedOut(timeout, maxExtension time.Duration) bool {
	if !l.HasHeartbeat {
		timeout = max(timeout, ReconnectTimeout)
	}
	return l.HeartbeatAge > timeout+min(l.expectedLateness, maxExtension)
}

// Contact says whether the controller can judge the silence of a role's nodes. It cannot while it misses
// most of them, and for as long again afterwards, because TCP's backoff delays some heartbeats that long.
type Contact struct{ remainingDelay time.Duration }

// RecordTick accounts for a tick.
func (c *Contact) RecordTick(reachesEnoughNodes bool) {
	if reachesEnoughNodes {
		c.remainingDelay = max(c.remainingDelay-TickInterval, 0)
	} else {
		c.remainingDelay = min(max(c.remainingDelay+TickInterval, SuspicionTimeout), ReconnectTimeout)
	}
}

// IsReliable reports whether a node's silence is evidence against that node.
func (c *Contact) IsReliable() bool { return c.remainingDelay == 0 }
