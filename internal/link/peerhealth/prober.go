// Package peerhealth estimates the delay and the loss between a node and each of its peers,
// from the traffic that they exchange anyway.
//
// Each link has a [Prober], which turns probes into samples. The node's [Monitor] keeps one
// estimate per peer from the samples of all links, and summarizes them for the controllers.
package peerhealth

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxHoldTime discards a round trip whose first half is too old to describe the present.
	maxHoldTime = 1200 * time.Millisecond
	// roundTripHorizon is the number of samples over which a link's round trip is smoothed.
	roundTripHorizon = 16
)

// Sample is what one probe says about its link.
type Sample struct {
	// RoundTrip is zero if the probe measured none.
	RoundTrip time.Duration
	// Segments has the counts of each direction since the previous sample.
	Segments [2]env.SegmentCounts
}

// Prober is one end of a link's measurement. The zero value is ready to use.
type Prober struct {
	// SmoothedRoundTrip follows the samples. The link initializes it from its handshake.
	SmoothedRoundTrip time.Duration
	LatestRoundTrip   time.Duration
	MinRoundTrip      time.Duration

	// peerSentAt is the SentAt of the probe that arrived at receivedAt, until it has been echoed.
	peerSentAt int64
	receivedAt env.Instant
	// ownTotals is this end's latest count, and sampledTotals what samples have covered.
	ownTotals     env.SegmentCounts
	sampledTotals [2]env.SegmentCounts
}

// BuildProbe returns the probe to send now, on a connection that has sent totals.
func (p *Prober) BuildProbe(now env.Instant, totals env.SegmentCounts) protocol.Probe {
	probe := protocol.Probe{SentAt: int64(now), SegmentCount: totals.Sent, LostCount: totals.Lost}
	if holdTime := now.Sub(p.receivedAt); p.peerSentAt != 0 && holdTime <= maxHoldTime {
		probe.EchoedSentAt, probe.HoldTime = p.peerSentAt, holdTime
	}
	p.peerSentAt, p.ownTotals = 0, totals
	return probe
}

// HandleProbe accounts for a probe that has just been read by a loop with ownPeriod.
// Each end's period is deducted from the round trip, down to the shortest one, because that wait is not queueing.
func (p *Prober) HandleProbe(now env.Instant, ownPeriod time.Duration, probe *protocol.Probe) (sample Sample) {
	p.peerSentAt, p.receivedAt = probe.SentAt, now
	if probe.EchoedSentAt != 0 {
		// The two clocks can run at slightly different rates.
		roundTrip := max(now.Sub(env.Instant(probe.EchoedSentAt))-probe.HoldTime, time.Nanosecond)
		p.MinRoundTrip = min(cmp.Or(p.MinRoundTrip, roundTrip), roundTrip)
		sample.RoundTrip = max(roundTrip-ownPeriod-probe.Period, p.MinRoundTrip)
		p.LatestRoundTrip = sample.RoundTrip
		p.SmoothedRoundTrip += (sample.RoundTrip - p.SmoothedRoundTrip) / roundTripHorizon
	}
	for direction, totals := range [...]env.SegmentCounts{p.ownTotals, {Sent: probe.SegmentCount, Lost: probe.LostCount}} {
		sampled := &p.sampledTotals[direction]
		sample.Segments[direction] = env.SegmentCounts{Sent: advanceTotal(&sampled.Sent, totals.Sent), Lost: advanceTotal(&sampled.Lost, totals.Lost)}
	}
	return sample
}

// HasPeerLoss reports whether the peer has ever reported a lost segment.
func (p *Prober) HasPeerLoss() bool { return p.sampledTotals[1].Lost > 0 }

// advanceTotal raises *total to next and returns the increase. A total of lost
// segments falls when a retransmission turns out to have been unnecessary.
func advanceTotal(total *uint32, next uint32) uint32 {
	increase := uint32(max(int32(next-*total), 0))
	*total += increase
	return increase
}
