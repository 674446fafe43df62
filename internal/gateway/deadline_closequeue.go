package gateway

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// closeBatchDuration is the time after which an iteration closes no further stream of the [closeQueue]. The deadlines allow
// for a tick that is this late. A fixed number of sockets would close too few per second when the loop's other work takes long.
const closeBatchDuration = protocol.HandoffDeadline - deadline.MaxHandoffLimit

// closeQueue bounds the closes of one iteration. It has the streams without waiting events whose owner is overdue.
// The invariant is that the loop reads its links and checks its senders' deadlines between any two batches.
//
// Suppose that a loop gets a fifth of a core, and that a late tick finds 4,000 sockets overdue. Closing them takes a second.
// Meanwhile the loop still delivers the answers of the rooms that have resumed, and a queued stream that gets its owner stays open.
type closeQueue struct {
	// entries begins with the rooms that have recent edits, because another gateway may have edited them again.
	entries deque.Deque[queuedClose]
	job     *env.BatchJob
}

type queuedClose struct {
	stream *stream
	// confirmedTime is the start of the wait that is overdue.
	confirmedTime env.Instant
}

// handleOverdueOwner closes the stream's clients at once if they have waiting input, and otherwise queues that.
func (st *stream) handleOverdueOwner(now env.Instant) {
	w := st.worker
	if !st.isCloseQueued {
		w.closeSlack.RecordTimeout(st.openSocketCount, now)
	}
	switch entry := (queuedClose{st, st.handoff.ConfirmedTime}); {
	case len(st.events)+len(st.pausedSockets) > 0:
		st.closeForOverdueOwner()
		return
	case st.isCloseQueued:
		return
	case st.hasRecentEdit(now):
		w.closeQueue.entries.PushFront(entry)
	default:
		w.closeQueue.entries.PushBack(entry)
	}
	st.isCloseQueued = true
	w.closeQueue.job.Schedule()
}

func (w *worker) closeQueuedStreams() (hasMore bool) {
	entries := &w.closeQueue.entries
	for endTime := w.loop.Now().Add(closeBatchDuration); entries.Len() > 0 && w.loop.Now() < endTime; {
		entry := entries.PopFront()
		st := entry.stream
		st.isCloseQueued = false
		switch {
		case st.state == streamForgotten:
		case st.handoff.IsDeadlineRunning() && st.handoff.ConfirmedTime <= entry.confirmedTime && st.hasClients():
			st.closeForOverdueOwner()
		default:
			st.startTicking()
		}
	}
	return entries.Len() > 0
}

func (st *stream) closeForOverdueOwner() {
	st.expireStalledDownloads()
	st.recordDeadlineCloses(deadlineOwner, st.openSocketCount)
	reason := closeHandoffTimeout
	if st.linkWait.hasPassedDeadline {
		reason = closeLinkStalled
	}
	st.expireClients(st.worker.attributeTimeout(reason, st.handoff.ConfirmedTime))
}
