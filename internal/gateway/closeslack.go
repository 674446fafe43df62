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
)

// closeSlack decides how long before [protocol.HandoffDeadline] a loop begins to close sockets,
// so that its last Close frame leaves in time.
//
// Only sockets that may have to close count. Of a loop's 19,000 sockets, the failure of one host
// in 300 affects 63, so the takeover has 1.9 s. If the gateway is cut off from all hosts, closing begins after 1 s.
type closeSlack struct {
	// machineLoopCount is the number of gateway loops on this machine.
	machineLoopCount int
	// socketCount is the number of sockets whose handoff deadline was running at the last tick.
	socketCount int
	// isCutOff says that most of the loop's sockets wait. The fault is then probably that of its machine
	// or zone, so the machine's other loops close as many sockets, through the same network interface.
	isCutOff bool
	// socketCount does not fall before holdEnd. Once closing has begun, the
	// reconnections of the first clients compete with the remaining closes.
	holdEnd env.Instant
}

// recordWaitingSockets takes the number of sockets whose handoff deadline is running, out of totalCount.
func (c *closeSlack) recordWaitingSockets(socketCount, totalCount int, now env.Instant) {
	if now >= c.holdEnd || socketCount > c.socketCount {
		c.socketCount = socketCount
		c.isCutOff = 2*socketCount > totalCount
	}
}

// recordTimeout notes that a stream has reached the limit.
func (c *closeSlack) recordTimeout(now env.Instant) {
	if now >= c.holdEnd {
		c.holdEnd = now.Add(protocol.HandoffDeadline - c.getHandoffLimit())
	}
}

// getHandoffLimit returns how long a handoff may delay a socket before the loop closes it.
func (c *closeSlack) getHandoffLimit() time.Duration {
	slack := time.Duration(c.socketCount) * closeDuration
	if c.isCutOff {
		slack *= time.Duration(max(c.machineLoopCount, 1))
	}
	return max(minHandoffLimit, maxHandoffLimit-slack)
}
