package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxHandoffLimit leaves time for a late tick of a busy loop.
	maxHandoffLimit = protocol.HandoffDeadline - 100*time.Millisecond
	// minHandoffLimit leaves time for a takeover, however many sockets wait for it.
	minHandoffLimit = protocol.HandoffDeadline / 2
	// closeDuration is what a loop that gets half of a core needs to close one socket. See journal/handoff-deadline.md.
	closeDuration = 40 * time.Microsecond
	// spreadShare is the part of the slack over which the closes are spread. The
	// rest is for retransmissions, and for the reconnections that compete with the last closes.
	spreadShare = 0.75
	// maxHandoffLimit covers tick delays below minTickDelay. Allowing for more than maxTickDelay would leave too little time for a takeover.
	minTickDelay = (protocol.HandoffDeadline-maxHandoffLimit)/2 - tickInterval
	maxTickDelay = 200 * time.Millisecond
)

// closeSlack decides how long before [protocol.HandoffDeadline] a loop closes sockets, so that its last Close
// frame arrives in time. Its invariant is that every limit lies between minHandoffLimit and maxHandoffLimit.
//
// Only sockets that may have to close count. Of a loop's 19,000 sockets, the failure of one host in 300 affects 63, so
// the takeover has 1.9 s. If the gateway is cut off from all hosts, the rooms with waiting frames close after 1 s. The idle
// ones follow until 1.7 s, because a burst would overflow the network's queue, and TCP repeats a lost frame only after 0.2 s.
type closeSlack struct {
	// machineLoopCount is the number of gateway loops on this machine.
	machineLoopCount int
	// waitingCount is the number of open sockets whose handoff deadline is running.
	waitingCount int
	// plannedCount determines the slack. It follows waitingCount, but does not fall before closingEnd.
	plannedCount int
	// closingEnd is the handoff deadline of the first stream that the latest series of closes included.
	closingEnd env.Instant
	// isCutOff says that most of the loop's sockets wait. The fault is then probably that of its machine
	// or zone, so the machine's other loops close as many sockets, through the same network interface.
	isCutOff bool
	// lastDelay is that of the last late tick. recurringDelay is the longest that two consecutive late ticks have recently had.
	lastDelay, recurringDelay tickDelay
}

// tickDelay says that a tick ran late by duration, at time.
type tickDelay struct {
	duration time.Duration
	time     env.Instant
}

func (d tickDelay) getRecentDuration(now env.Instant) time.Duration {
	if now.Sub(d.time) >= protocol.HandoffDeadline {
		return 0
	}
	return d.duration
}

// recordTickDelay takes the time by which a tick is late. A single pause predicts no other, so it adds no slack.
func (c *closeSlack) recordTickDelay(delay time.Duration, now env.Instant) {
	if delay <= minTickDelay {
		return
	}
	if recurring := min(delay, c.lastDelay.getRecentDuration(now), maxTickDelay); recurring >= c.recurringDelay.getRecentDuration(now) {
		c.recurringDelay = tickDelay{recurring, now}
	}
	c.lastDelay = tickDelay{delay, now}
}

// getMaxLimit allows for two delays of the loop: before it reads a frame, and before it notices that frame's deadline.
func (c *closeSlack) getMaxLimit() time.Duration {
	return min(maxHandoffLimit, protocol.HandoffDeadline-2*(c.recurringDelay.duration+tickInterval))
}

// recordWaitingSockets takes the number of sockets whose handoff deadline is running, out of totalCount.
func (c *closeSlack) recordWaitingSockets(socketCount, totalCount int, now env.Instant) {
	c.waitingCount = socketCount
	c.recurringDelay.duration = c.recurringDelay.getRecentDuration(now)
	if now >= c.closingEnd || socketCount > c.plannedCount {
		c.plannedCount = socketCount
		c.isCutOff = 2*socketCount > totalCount
	}
}

// recordTimeout notes that a stream with socketCount sockets has reached its limit.
func (c *closeSlack) recordTimeout(socketCount int, now env.Instant) {
	c.waitingCount = max(c.waitingCount-socketCount, 0)
	if now >= c.closingEnd {
		c.closingEnd = now.Add(protocol.HandoffDeadline - c.getHandoffLimit())
	}
}

// getHandoffLimit returns how long a handoff may delay a frame before the loop closes its socket.
func (c *closeSlack) getHandoffLimit() time.Duration {
	slack := time.Duration(c.plannedCount) * closeDuration
	if c.isCutOff {
		slack *= time.Duration(max(c.machineLoopCount, 1))
	}
	return max(minHandoffLimit, c.getMaxLimit()-slack)
}

// getIdleLimit returns how long a stream without waiting events may lack an owner. It rises as sockets close.
func (c *closeSlack) getIdleLimit() time.Duration {
	limit := c.getHandoffLimit()
	closedShare := float64(c.plannedCount-c.waitingCount) / float64(max(c.plannedCount, 1))
	return limit + time.Duration(spreadShare*closedShare*float64(c.getMaxLimit()-limit))
}
