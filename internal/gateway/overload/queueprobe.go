package overload

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// minLateCount clients must all be late for a delay to count. As many
	// consecutive writes are sampled, because a starved loop makes all its writes in a few bursts.
	minLateCount = 3
	// sampleInterval separates those groups. It bounds the probe's system calls, as maxSampleCount does.
	sampleInterval = 30 * time.Millisecond
	maxSampleCount = 96
)

// queueProbe measures the queue that all of a loop's clients share, from TCP's acknowledgments of sampled writes. A link's
// round trip shows a queue only after a message has left it, and includes the wait for a slow host. This shows it while it grows.
//
// The invariant is that no sample follows an acknowledged one. Suppose that a write to a slow client is followed by one to a
// fast client. The second acknowledgment proves that the first write has left the shared queue too, so both samples are dropped.
type queueProbe struct {
	// samples are in the order of their writes, and have different connections.
	samples        []writeSample
	groupCount     int // samples of the current group
	nextSampleTime env.Instant
	// progressTime is when measureDelay last found an acknowledged sample.
	progressTime, stallEndTime env.Instant
}

type writeSample struct {
	conn      env.Conn
	endOffset uint64
	// dueTime is when the acknowledgment would arrive without any queue.
	dueTime env.Instant
}

func (q *queueProbe) recordWrite(now env.Instant, conn env.Conn) {
	if now < q.nextSampleTime {
		return
	}
	if slices.ContainsFunc(q.samples, func(sample writeSample) bool { return sample.conn == conn }) {
		return
	}
	if len(q.samples) == maxSampleCount { // They can all be dead clients, which only a newer sample reveals.
		q.samples = slices.Delete(q.samples, minLateCount, minLateCount+1)
	}
	q.groupCount++
	if q.groupCount == minLateCount {
		q.groupCount, q.nextSampleTime = 0, now.Add(sampleInterval)
	}
	status := env.GetTCPStatus(conn)
	q.samples = append(q.samples, writeSample{conn, status.WrittenBytes, now.Add(status.MinRoundTrip)})
}

// measureDelay returns for how long the oldest sample has been overdue.
func (q *queueProbe) measureDelay(now env.Instant) time.Duration {
	for index, sample := range slices.Backward(q.samples) {
		status := env.GetTCPStatus(sample.conn)
		if status.WrittenBytes == 0 { // The connection has ended, or the platform reports nothing.
			q.samples = slices.Delete(q.samples, index, index+1)
		} else if status.AckedBytes >= sample.endOffset {
			q.samples, q.progressTime = slices.Delete(q.samples, 0, index+1), now
			break
		}
	}
	if len(q.samples) < minLateCount || q.samples[minLateCount-1].dueTime > now {
		return 0
	}
	delay := max(now.Sub(q.samples[0].dueTime), 0)
	q.recordStall(now, delay)
	return delay
}
