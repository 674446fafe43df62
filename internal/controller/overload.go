package controller

import (
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// congestionDelay is the queueing delay of its heartbeats from which a host is congested.
	congestionDelay       = 200 * time.Millisecond
	severeCongestionDelay = 600 * time.Millisecond
	// congestionLifetime covers the gaps between the heartbeats of a congested host.
	congestionLifetime = time.Second
	// The cluster is overloaded while one host in congestedHostDivisor is congested, and at least
	// minCongestedHosts. A single congested host is faulty, and better evicted.
	congestedHostDivisor = 10
	minCongestedHosts    = 2
	// overloadHoldTime is how long an overload lasts after the throttle has ended.
	overloadHoldTime = 5 * time.Second
	// overloadHostTimeout replaces a shorter Config.HostTimeout during an overload.
	overloadHostTimeout = 10 * time.Second

	// The factors by which each tick changes the share of admitted work.
	uncongestedFactor       = 1.0075 // doubles in 4.6 s
	congestedFactor         = 0.985  // halves in 2.3 s
	severelyCongestedFactor = 0.93   // halves in 0.5 s
	minAdmissionShare       = 0.01
)

// overload detects queues that many hosts have at once, in their network interfaces or
// event loops, and drains them.
//
// Every reaction to a slow host is work for the hosts: an eviction moves its rooms, a timeout
// closes sockets, and their clients join again. Unless that work is limited, it sustains the
// queues that caused it; see journal/overload-recovery.md.
type overload struct {
	// congestions is by ID, because a congested host may lose its incarnation.
	congestions map[protocol.NodeID]congestion
	endTime     env.Instant
	// refusalShare is the share of the work that can be retried later which the nodes refuse.
	refusalShare float64
}

// congestion is the latest sign that a host is congested.
type congestion struct {
	time  env.Instant
	delay time.Duration
}

func (o *overload) countHosts(minDelay time.Duration) (count int) {
	for _, host := range o.congestions {
		if host.delay >= minDelay {
			count++
		}
	}
	return count
}

func (o *overload) getThrottle() protocol.Throttle { return protocol.Throttle(1000 * o.refusalShare) }

func (c *Controller) isOverloaded() bool { return c.loop.Now() < c.overload.endTime }

// advanceOverload accounts for one tick. Standbys run it too, so that a takeover ends no throttling.
func (c *Controller) advanceOverload() {
	o, wasThrottling := &c.overload, c.overload.refusalShare > 0
	c.updateCongestions()
	factor, threshold := uncongestedFactor, max(minCongestedHosts, len(c.peers.members[protocol.RoleHost])/congestedHostDivisor)
	if o.countHosts(congestionDelay) >= threshold {
		factor = congestedFactor
	}
	if o.countHosts(severeCongestionDelay) >= threshold {
		factor = severelyCongestedFactor
	}
	o.refusalShare = 1 - min(max((1-o.refusalShare)*factor, minAdmissionShare), 1)
	isThrottling := o.refusalShare > 0
	if isThrottling {
		o.endTime = c.loop.Now().Add(overloadHoldTime)
	}
	switch {
	case c.term == nil || isThrottling == wasThrottling:
	case isThrottling:
		c.config.Logger.Warn("hosts are overloaded; throttling joins", "congested_host_count", len(o.congestions))
	default:
		c.config.Logger.Info("joins are no longer throttled")
	}
}

// updateCongestions deducts the delay that all peers share, which is the controller's own.
func (c *Controller) updateCongestions() {
	now, congestions := c.loop.Now(), c.overload.congestions
	sharedDelay := time.Hour
	for _, p := range c.peers.all {
		if p.isAlive() && p.listing != nil {
			sharedDelay = min(sharedDelay, p.heartbeat.RoundTrip)
		}
	}
	for _, p := range c.peers.all {
		if delay := p.heartbeat.RoundTrip - sharedDelay; p.Role == protocol.RoleHost && p.isAlive() && delay >= congestionDelay {
			congestions[p.ID] = congestion{now, delay}
		}
	}
	maps.DeleteFunc(congestions, func(_ protocol.NodeID, host congestion) bool { return now.Sub(host.time) > congestionLifetime })
}
