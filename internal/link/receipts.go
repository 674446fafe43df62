package link

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/env"
)

// receiptTracker compares the messages that a link has written with those that the peer's
// probes report as received. That reveals a fault of the outgoing direction alone.
type receiptTracker struct {
	// sentCount includes the messages that wait for a write. The counts wrap around.
	sentCount, writtenCount, receivedCount uint32
	lastWriteTime, waitStartTime           env.Instant
	samples                                writeSamples
}

func (r *receiptTracker) recordWrite(now env.Instant) {
	r.writtenCount, r.lastWriteTime = r.sentCount, now
	if r.receivedCount != 0 { // The peer has sent a probe.
		r.waitStartTime = cmp.Or(r.waitStartTime, now)
		r.samples.recordWrite(r.writtenCount, now)
	}
}

// recordReceipt clears waitStartTime if the peer has every message. Other progress advances it to the last write.
func (r *receiptTracker) recordReceipt(receivedCount uint32) {
	if receivedCount == r.writtenCount {
		r.waitStartTime = 0
	} else if receivedCount != r.receivedCount {
		r.waitStartTime = r.lastWriteTime
	}
	r.receivedCount = receivedCount
	r.samples.recordReceipt(receivedCount)
}
