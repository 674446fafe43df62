// Package joinscale finds how many times its minimum of join permits a gateway's loop can use.
//
// A [flow.ConcurrencyLimit] compares each join with the fastest one. In a large cluster, joins differ by far more than
// its target before anything queues, so it stays at its minimum. This package compares medians. See journal/join-capacity.md.
package joinscale

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
)

const (
	// MaxScale bounds the harm at a bottleneck that no signal shows.
	MaxScale = 4
	// A round has enough samples for a median, and lasts long enough to show the effect of the previous round.
	minRoundSamples  = 32
	minRoundDuration = 200 * time.Millisecond
	// A round without a sample for this long is discarded, and the scale returns to 1.
	maxSampleGap = 2 * time.Second

	scaleIncrease = 0.25
	scaleDecrease = 0.75

	// The scale rises while the median link queues for at most idleLinkDelay, and falls above busyLinkDelay.
	idleLinkDelay = 20 * time.Millisecond
	busyLinkDelay = 30 * time.Millisecond
	// It also falls if one in lateDivisor joins was answered on a link that queues for over [flow.TargetDelay].
	lateDivisor = 10
	// Links do not show the queues of stores and workers. The median join may therefore take
	// at most durationFactor times its lowest value during this backlog, and at most maxDuration.
	durationFactor = 2
	maxDuration    = 250 * time.Millisecond
)

// Sample describes one permit that has ended.
type Sample struct {
	Duration time.Duration
	// LinkDelay is the queueing delay of the link on which the room has answered.
	LinkDelay time.Duration
	// HasBacklog says that other joins wait for a permit.
	HasBacklog bool
	// IsGatewayBusy says that the gateway itself is short of CPU time or bandwidth.
	IsGatewayBusy bool
}

// Estimator adjusts the scale once per round of samples, by additive increase and multiplicative decrease. The invariant
// is that the scale is between 1 and MaxScale, and rises only while joins wait and nothing queues. The zero value has the scale 1.
//
// Suppose that a zone heals, and a join takes 130 ms on machines with idle cores. The scale then reaches 3 within two
// seconds. When the hosts' links begin to queue for 30 ms, each gateway sees that in its next round, and gives up a quarter.
type Estimator struct {
	// extraScale is the scale minus 1.
	extraScale float64
	// baseDuration is the lowest median of the rounds of this backlog, or zero without one.
	baseDuration   time.Duration
	lastSampleTime env.Instant
	round          round
}

type round struct {
	startTime               env.Instant
	durations, linkDelays   []time.Duration
	lateCount, backlogCount int
	isGatewayBusy           bool
}

// GetScale returns the factor for the minimum of permits.
func (e *Estimator) GetScale(now env.Instant) float64 {
	if e.isStale(now) {
		return 1
	}
	return 1 + e.extraScale
}

// IsLimitedByGateway reports whether queues of the gateway or of its links keep the scale low. Another gateway may then be faster.
// It takes current values, because few permits end while links queue, and their samples show the end of a queue late.
func (e *Estimator) IsLimitedByGateway(medianLinkDelay time.Duration, isGatewayBusy bool, now env.Instant) bool {
	return (isGatewayBusy || medianLinkDelay > idleLinkDelay) && e.GetScale(now) < MaxScale/2
}

func (e *Estimator) isStale(now env.Instant) bool { return now.Sub(e.lastSampleTime) > maxSampleGap }

// AddSample accounts for a permit that has just ended.
func (e *Estimator) AddSample(sample Sample, now env.Instant) {
	if e.isStale(now) {
		*e = Estimator{round: round{startTime: now}}
	}
	e.lastSampleTime = now
	r := &e.round
	r.durations = append(r.durations, sample.Duration)
	r.linkDelays = append(r.linkDelays, sample.LinkDelay)
	r.isGatewayBusy = r.isGatewayBusy || sample.IsGatewayBusy
	if sample.LinkDelay > flow.TargetDelay {
		r.lateCount++
	}
	if sample.HasBacklog {
		r.backlogCount++
	}
	if len(r.durations) >= minRoundSamples && now.Sub(r.startTime) >= minRoundDuration {
		e.endRound()
		*r = round{startTime: now, durations: r.durations[:0], linkDelays: r.linkDelays[:0]}
	}
}

func (e *Estimator) endRound() {
	r := &e.round
	duration, linkDelay := peerhealth.FindMedian(r.durations), peerhealth.FindMedian(r.linkDelays)
	hasBacklog := 2*r.backlogCount > len(r.durations)
	if hasBacklog {
		e.baseDuration = min(cmp.Or(e.baseDuration, duration), duration)
	} else if e.extraScale == 0 {
		e.baseDuration = 0
	}
	hasQueue := r.isGatewayBusy || linkDelay > busyLinkDelay || lateDivisor*r.lateCount >= len(r.durations) ||
		duration > min(durationFactor*e.baseDuration, maxDuration)
	switch {
	case hasQueue || !hasBacklog: // A scale that is not in use has not been tested.
		e.extraScale = max((1+e.extraScale)*scaleDecrease-1, 0)
	case linkDelay <= idleLinkDelay:
		e.extraScale = min(e.extraScale+scaleIncrease, MaxScale-1)
	}
}
