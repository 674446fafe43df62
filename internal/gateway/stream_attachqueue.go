package gateway

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// recentEditAge is how long after its last event or broadcast a stream counts as likely to have another.
	recentEditAge = 10 * time.Second
	// maxIdleAttaches bounds the unanswered attaches of a loop's idle streams.
	maxIdleAttaches = 1024
	// Each sweep stops counting expiredIdleAttaches of those, because their host or shard may never answer.
	expiredIdleAttaches = maxIdleAttaches / 4
)

// attachQueue orders the streams that are about to attach. Hosts and stores serve attaches in order of arrival.
// Streams with waiting events go first, then those of rooms with recent edits, and then the idle ones.
// Those also wait for a window, so that the bulk of a takeover queues here, where an edit can overtake it.
//
// Suppose that a host with 37,000 rooms crashes, of which 3,700 are in use. Their takeover lasts a second. An edit that
// is sent 0.2 s after the crash then finds its room served, on the sender's gateway and on those of its receivers.
type attachQueue struct {
	active, idle deque.Deque[*stream]
	// unansweredCount estimates the attaches from idle that are in flight. Any host's answer lowers it.
	unansweredCount int
}

func (q *attachQueue) hasReadyStream() bool {
	return q.active.Len() > 0 || q.idle.Len() > 0 && q.unansweredCount < maxIdleAttaches
}

func (q *attachQueue) pushStream(st *stream, now env.Instant) {
	switch {
	case len(st.events) > 0:
		q.active.PushFront(st)
	case st.hasRecentEdit(now) || st.isEnding || !st.wasEverAttached(): // Joins and ends wait for permits instead.
		q.active.PushBack(st)
	default:
		q.idle.PushBack(st)
	}
}

// popStream requires hasReadyStream. A stream can be listed twice, so the result may have left the state streamQueued.
func (q *attachQueue) popStream() (st *stream, isIdle bool) {
	if q.active.Len() > 0 {
		return q.active.PopFront(), false
	}
	return q.idle.PopFront(), true
}

// releaseIdleAttaches frees count entries of the window.
func (w *worker) releaseIdleAttaches(count int) {
	w.attachQueue.unansweredCount = max(w.attachQueue.unansweredCount-count, 0)
	if w.attachQueue.hasReadyStream() {
		w.attachJob.Schedule()
	}
}

// promoteAttach must follow a change that can take a queued stream out of the idle ones.
func (st *stream) promoteAttach() {
	if st.state == streamQueued {
		st.worker.attachQueue.pushStream(st, st.worker.loop.Now())
		st.worker.attachJob.Schedule()
	}
}

func (st *stream) hasRecentEdit(now env.Instant) bool {
	lastTime := max(st.lastProgress, st.broadcasts.lastTime)
	return lastTime != 0 && now.Sub(lastTime) < recentEditAge
}
