package replication

const (
	// A transfer has failed if its source leads again before a store in service has led for transferFailureWindow.
	transferFailureWindow = 3 * retryInterval
	minTransferBackoff    = 2 * retryInterval
	maxTransferBackoff    = 16 * retryInterval
)

// transferBackoff spaces a replica's optional leadership transfers across terms. The invariant is that
// a leadership which follows a failed transfer lasts for at least minTransferBackoff. The zero value delays nothing.
//
// Suppose that the target's packets queue for 300 ms. It answers heartbeats in time, and its campaign ends the source's
// term. But the voters time out before its first entry arrives, and elect the source again. Another
// transfer at once would leave the shard without a leader for as long as that queue lasts.
type transferBackoff struct {
	// delay is zero unless the last transfer has failed.
	delay                   tick
	failureWindowEnd, endAt tick
}

func (b *transferBackoff) recordTransfer(now tick) { b.failureWindowEnd = now + transferFailureWindow }

// extendFailureWindow follows each tick at which no store in service leads. Two degraded
// stores can take turns, and the leadership of the other is no success of this one's transfer.
func (b *transferBackoff) extendFailureWindow(now tick) {
	if now < b.failureWindowEnd {
		b.failureWindowEnd = now + transferFailureWindow
	}
}

// recordElection follows each election that the replica has won.
func (b *transferBackoff) recordElection(now tick) {
	if now < b.failureWindowEnd {
		b.recordFailure(now)
	} else {
		b.delay, b.endAt = 0, now
	}
}

func (b *transferBackoff) recordFailure(now tick) {
	b.delay = min(max(2*b.delay, minTransferBackoff), maxTransferBackoff)
	b.endAt = now + b.delay
}

func (b *transferBackoff) isActive(now tick) bool { return now < b.endAt }
