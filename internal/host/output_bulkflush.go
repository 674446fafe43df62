package host

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// maxImmediateOutputs is the most outputs that a stream is sent without waiting in the bulkFlushQueue.
	maxImmediateOutputs = 256
	// bulkOutputsPerIteration take about a millisecond to encode.
	bulkOutputsPerIteration = 8192
)

// bulkFlushQueue spreads the streams that lack many outputs over iterations of the loop. To their room they look like streams on a congested link.
//
// For example, 5,000 clients on 180 gateways leave a room at once, and each close is broadcast. Encoding those 900,000 outputs
// in one iteration stops the heartbeats for longer than the host timeout. The next owner would then replay the closes and be evicted too.
type bulkFlushQueue struct {
	streams deque.Deque[*stream]
	job     *env.BatchJob
}

func (s *stream) countUnreadOutputs() int { return s.room.outbox.CountUnreadOutputs(&s.cursor) }

// queueIfBulk reports whether the stream must wait, and then arranges a later flush.
func (s *stream) queueIfBulk() bool {
	if q := &s.room.host.bulkFlushes; !s.isBulkFlushQueued && s.countUnreadOutputs() > maxImmediateOutputs {
		s.isBulkFlushQueued = true
		q.streams.PushBack(s)
		q.job.Schedule()
	}
	return s.isBulkFlushQueued
}

func (q *bulkFlushQueue) flushStreams() (hasMore bool) {
	for outputCount := 0; outputCount < bulkOutputsPerIteration && q.streams.Len() > 0; {
		s := q.streams.PopFront()
		s.isBulkFlushQueued = false
		outputCount += s.countUnreadOutputs()
		s.flushOutputsNow()
	}
	return q.streams.Len() > 0
}
