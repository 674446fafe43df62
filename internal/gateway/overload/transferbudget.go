package overload

import "github.com/mabrook-studio/roomd/internal/env"

const (
	// transferShare is the part of a byte limit that transfers may use.
	transferShare = 0.8
	// maxTransferCount bounds the transfers that begin in one update, because each costs its room a commit.
	maxTransferCount = 20
	// maxIdleTransferCount of those may be of idle rooms. Such a transfer adds packets, and saves almost none.
	maxIdleTransferCount = 5
	// transferHoldTime is how long transfers continue after a delay, which the earlier levels may have removed.
	transferHoldTime = 5 * levelHoldTime
)

// transferBudget paces transfers. The old gateway must deliver all that a socket lacks before it leaves, so
// under a byte limit, that output takes the place of most other output. The invariant is that together they keep the limit.
//
// Suppose that the limit allows 400 kB per update, and that the sockets lack 100 kB each. Three
// or four are asked per update. The others get a fifth of their quota, until no socket is left to ask.
type transferBudget struct {
	// byteCount is negative while the last transfers exceed the budget.
	byteCount   int
	socketCount int
}

// refill takes the byte limit's rate, or zero.
func (b *transferBudget) refill(rate float64) {
	allowance := int(transferShare * rate * UpdateInterval.Seconds())
	b.byteCount = min(b.byteCount+allowance, allowance)
	b.socketCount = maxTransferCount
}

// refillTransfers allows none without a recent delay. A CPU shortage then only lowers the delay at which they
// begin, from that of LevelTransferSessions to that of LevelSlowSpectators. Most machines with a shortage never get one.
func (p *Policy) refillTransfers(now env.Instant) {
	if findLevel(p.delay) >= LevelSlowSpectators {
		p.delayEndTime = now.Add(transferHoldTime)
	}
	p.transfers.refill(p.limiter.rate)
	if !p.HasRecentDelay(now) {
		p.transfers.socketCount = 0
	}
}

// CountAllowedTransfers returns how many sockets may be asked to move now, if each lacks up to backlogBytes of output.
// A transfer costs more packets than its socket causes in several seconds, so none begins while the queue is long.
func (p *Policy) CountAllowedTransfers(backlogBytes int) int {
	switch b := &p.transfers; {
	case !p.signals.IsOutlier || p.level < LevelTransferSessions || p.clientDelay > congestionDelay:
		return 0
	case !p.limiter.isLimiting():
		return b.socketCount
	case b.byteCount <= 0:
		return 0
	default:
		return min(b.socketCount, 1+b.byteCount/max(backlogBytes, 1))
	}
}

// CountAllowedIdleTransfers returns how many sockets of idle rooms may be asked after all others. That needs a current queue.
func (p *Policy) CountAllowedIdleTransfers() int {
	if !p.HasQueue() {
		return 0
	}
	return min(p.CountAllowedTransfers(0), maxIdleTransferCount)
}

// RecordTransfers takes the number of sockets that were asked, and the argument of [Policy.CountAllowedTransfers].
func (p *Policy) RecordTransfers(socketCount, backlogBytes int) {
	p.transfers.socketCount -= socketCount
	if p.limiter.isLimiting() {
		p.transfers.byteCount -= socketCount * backlogBytes
	}
}

// getFreeShare returns the part of the byte limit that is left for other output.
func (b *transferBudget) getFreeShare() float64 {
	if b.byteCount < 0 {
		return 1 - transferShare
	}
	return 1
}
