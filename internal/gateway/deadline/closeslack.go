package deadline

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// TickInterval is the resolution of the streams' deadlines and retries.
const TickInterval = 10 * time.Millisecond

const (
	// MaxHandoffLimit leaves time for a late tick of a busy loop.
	MaxHandoffLimit = protocol.HandoffDeadline - 100*time.Millisecond
	// MinHandoffLimit leaves time for a takeover, however many sockets wait for it.
	MinHandoffLimit = protocol.HandoffDeadline / 2
	// CloseDuration is what a loop that gets half of a core needs to close one socket. See journal/handoff-deadline.md.
	CloseDuration = 40 * time.Microsecond
	// spreadShare is the part of the slack over which the closes are spread. The
	// rest is for retransmissions, and for the reconnections that compete with the last closes.
	spreadShare = 0.75
	// MaxHandoffLimit covers tick delays below minTickDelay. Allowing for more than maxTickDelay would leave too little time for a takeover.
	minTickDelay = (protocol.HandoffDeadline-MaxHandoffLimit)/2 - TickInterval
	maxTickDelay = 200 * time.Millisecond
	// tickIntervalPerStream delays the first close by at most an eighth of the time that all closes take.
	tickIntervalPerStream = CloseDuration / 8
	maxTickInterval       = 50 * time.Millisecond
)

// CloseSlack decides how long before [protocol.HandoffDeadline] a loop closes sockets, so that its last Close
// frame arrives in time. Its invariant is that every limit lies between MinHandoffLimit and MaxHandoffLimit.
//
// Only sockets that may have to close count. Of a loop's 19,000 sockets, the failure of one host in 300 affects 63, so
// the takeover has 1.9 s. If the gateway is cut off from all hosts, the rooms with waiting frames close after 1 s. The idle
// ones follow until 1.7 s, because a burst would overflow the network's queue, and TCP repeats a lost frame only after 0.2 s.
//
// A takeover that is in progress shortens the slack, because the sockets that it resumes need no close. Suppose that 8,000 sockets
// still wait after 1 s, and that 10,000 resume per second. Closing them would take more CPU time than the rest of the takeover.
type CloseSlack struct {
	// MachineLoopCount is the number of gateway loops on this machine.
	MachineLoopCount int
	// waitingCount is the number of open sockets whose handoff deadline is running.
	waitingCount int
	// plannedCount determines the slack. It follows waitingCount, but does not fall before closingEnd.
	plannedCount int
	// resumeRate is in sockets per second. It changes together with plannedCount.
	resumeRate  float64
	resumeMeter resumeMeter
	// closingEnd is the handoff deadline of the first stream that the latest series of closes included.
	closingEnd env.Instant
	// isCutOff says that most of the loop's sockets wait, and that few resume. The fault is then probably that of
	// its machine or zone, so the machine's other loops close as many sockets, through the same network interface.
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

// RecordTickDelay takes the time by which a tick is late. A single pause predicts no other, so it adds no slack.
func (c *CloseSlack) RecordTickDelay(delay time.Duration, now env.Instant) {
	if delay <= minTickDelay {
		return
	}
	if recurring := min(delay, c.lastDelay.getRecentDuration(now), maxTickDelay); recurring >= c.recurringDelay.getRecentDuration(now) {
		c.recurringDelay = tickDelay{recurring, now}
	}
	c.lastDelay = tickDelay{delay, now}
}

// GetMaxLimit returns the limit without slack for closing. It allows for two delays of the loop: before it reads a frame, and before it notices that frame's deadline.
func (c *CloseSlack) GetMaxLimit() time.Duration {
	return min(MaxHandoffLimit, protocol.HandoffDeadline-2*(c.recurringDelay.duration+TickInterval))
}

// RecordWaitingSockets takes the number of sockets whose handoff deadline is running, out of totalCount.
func (c *CloseSlack) RecordWaitingSockets(socketCount, totalCount int, now env.Instant) {
	c.waitingCount = socketCount
	c.recurringDelay.duration = c.recurringDelay.getRecentDuration(now)
	resumeRate := c.resumeMeter.measureRate(socketCount, now)
	if now >= c.closingEnd || socketCount > c.plannedCount {
		c.plannedCount, c.resumeRate = socketCount, resumeRate
		isTakeoverProgressing := resumeRate*protocol.StallTimeout.Seconds() >= float64(socketCount)
		c.isCutOff = 2*socketCount > totalCount && !isTakeoverProgressing
	}
}

// RecordTimeout notes that a stream with socketCount sockets has reached its limit.
func (c *CloseSlack) RecordTimeout(socketCount int, now env.Instant) {
	c.waitingCount = max(c.waitingCount-socketCount, 0)
	c.resumeMeter.excludeClosedSockets(socketCount)
	if now >= c.closingEnd {
		c.closingEnd = now.Add(protocol.HandoffDeadline - c.GetHandoffLimit())
	}
}

// GetHandoffLimit returns how long a handoff may delay a frame before the loop closes its socket.
func (c *CloseSlack) GetHandoffLimit() time.Duration {
	closeDuration := CloseDuration
	if c.isCutOff {
		closeDuration *= time.Duration(max(c.MachineLoopCount, 1))
	}
	resumedPerClose := c.resumeRate * closeDuration.Seconds()
	closeCount := float64(c.plannedCount) / (1 + resumedPerClose)
	return max(MinHandoffLimit, c.GetMaxLimit()-time.Duration(closeCount)*closeDuration)
}

// GetTickInterval returns the time until the loop's next tick. A tick visits streamCount streams, so ticks of
// [TickInterval] would take a third of a gateway's CPU time in a large takeover. Closing needs that resolution again.
func (c *CloseSlack) GetTickInterval(streamCount int, now env.Instant) time.Duration {
	if now < c.closingEnd {
		return TickInterval
	}
	interval := time.Duration(min(streamCount, c.waitingCount)) * tickIntervalPerStream
	return min(max(TickInterval, interval), maxTickInterval)
}

// GetIdleLimit returns how long a stream without waiting events may lack an owner. It rises as sockets close.
func (c *CloseSlack) GetIdleLimit() time.Duration {
	limit := c.GetHandoffLimit()
	closedShare := float64(c.plannedCount-c.waitingCount) / float64(max(c.plannedCount, 1))
	return limit + time.Duration(spreadShare*closedShare*float64(c.GetMaxLimit()-limit))
}
