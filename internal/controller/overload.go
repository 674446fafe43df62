package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A host is congested while queues delay its heartbeats this much.
	congestionDelay       = 150 * time.Millisecond
	severeCongestionDelay = 500 * time.Millisecond

	// The factors by which each tick changes the share of work that is admitted to a host.
	uncongestedFactor       = 1.0075 // doubles in 4.6 s
	congestedFactor         = 0.98   // halves in 1.7 s
	severelyCongestedFactor = 0.93   // halves in 0.5 s
	minAdmissionShare       = 0.01

	// The cluster is overloaded while one host in overloadedHostDivisor, and at least minOverloadedHosts,
	// have less than overloadedShare. A single such host is faulty, and better evicted.
	overloadedShare       = 0.8
	overloadedHostDivisor = 10
	minOverloadedHosts    = 2
	// An overload lasts until minOverloadHoldTime after its last such host has recovered, because the
	// others may not be ready for that host's rooms. It waits maxOverloadHoldTime for that recovery.
	minOverloadHoldTime = 5 * time.Second
	maxOverloadHoldTime = time.Minute
	// overloadHostTimeout is the least time for which a host is silent or cut off before its eviction during an overload.
	overloadHostTimeout = 10 * time.Second
)

// overload detects queues in the network interfaces and event loops of hosts, and drains them.
//
// Every reaction to a slow host is work for the hosts: an eviction moves its rooms, a timeout
// closes sockets, and their clients join again. Unless that work is limited, it sustains the
// queues that caused it; see journal/overload-recovery.md.
type overload struct {
	throttles protocol.Throttles
	// lastSignTime is when enough hosts last had less than overloadedShare.
	lastSignTime, endTime env.Instant
}

func computeThrottle(admissionShare float64) protocol.Throttle {
	return protocol.Throttle(1000 * (1 - admissionShare))
}

func (c *Controller) isOverloaded() bool { return c.loop.Now() < c.overload.endTime }

// advanceOverload accounts for one tick. Standbys run it too, so that a takeover ends no throttling.
func (c *Controller) advanceOverload() {
	o, hosts, sharedDelay := &c.overload, c.peers.members[protocol.RoleHost], c.findSharedDelay()
	shares := []float64{1} // the median without hosts
	for _, p := range hosts {
		delay := p.heartbeat.QueueingDelay - sharedDelay
		if c.isOverloaded() && !p.isAlive() {
			delay = max(delay, p.silence)
		}
		p.admissionShare = o.adjustShare(cmp.Or(p.admissionShare, 1), delay)
		shares = append(shares, p.admissionShare)
	}
	slices.Sort(shares)
	median := shares[len(hosts)/2]
	o.throttles = protocol.Throttles{Cluster: computeThrottle(median)}
	for _, p := range hosts {
		if share := p.admissionShare; share < median {
			o.throttles.Hosts = append(o.throttles.Hosts, protocol.HostThrottle{Host: p.Incarnation, Throttle: computeThrottle(share / median)})
		}
	}
	now := c.loop.Now()
	count, _ := slices.BinarySearch(shares, overloadedShare)
	if count >= max(minOverloadedHosts, len(hosts)/overloadedHostDivisor) {
		if c.term != nil && !c.isOverloaded() {
			c.config.Logger.Warn("hosts are overloaded; throttling joins and postponing evictions", "host_count", count)
		}
		o.lastSignTime, o.endTime = now, now.Add(minOverloadHoldTime)
	} else if count > 0 && c.isOverloaded() && now.Sub(o.lastSignTime) < maxOverloadHoldTime {
		o.endTime = now.Add(minOverloadHoldTime)
	}
}

func (o *overload) adjustShare(share float64, delay time.Duration) float64 {
	if delay < congestionDelay {
		return min(share*uncongestedFactor, 1)
	}
	factor := congestedFactor
	if delay >= severeCongestionDelay {
		factor = severelyCongestedFactor
	}
	// A share above the cluster's has no effect.
	return max(min(share, 1-float64(o.throttles.Cluster)/1000)*factor, minAdmissionShare)
}

// findSharedDelay returns the queueing delay that all members have, which is the controller's own.
func (c *Controller) findSharedDelay() time.Duration {
	sharedDelay := time.Hour
	for _, p := range c.peers.all {
		if p.isAlive() && p.listing != nil {
			sharedDelay = min(sharedDelay, p.heartbeat.QueueingDelay)
		}
	}
	return sharedDelay
}
