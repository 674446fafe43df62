package gateway

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// recentEditAge is how long after its last event or broadcast a stream counts as likely to have another.
	recentEditAge = 10 * time.Second
	// attachesPerWrite is the number of attaches from which a link is written without waiting for further ones.
	attachesPerWrite = 32
	// The window bounds the unanswered attaches of a loop's idle streams. It has attachesPerWrite for each host, and at least minIdleWindow.
	minIdleWindow = 1024
	// A full window opens again when one of its idleWindowPartCount parts is free, so that those attaches share packets too.
	// Each sweep frees one part, because a host or shard may never answer.
	idleWindowPartCount = 4
)

// attachQueue orders the streams that are about to attach. Hosts and stores serve attaches in order of arrival.
// Streams with waiting events go first, then those of rooms with recent edits, and then the idle ones.
// Those also wait for a window, so that the bulk of a takeover queues here, where an edit can overtake it.
//
// Suppose that a host with 37,000 rooms crashes, of which 3,700 are in use. Their takeover lasts a second. An edit that
// is sent 0.2 s after the crash then finds its room served, on the sender's gateway and on those of its receivers.
//
// The attaches of streams without events are written when no stream is ready any more. In a fleet of 200 hosts, one
// iteration has about one attach for each, and those packets would cost the hosts more CPU time than the rooms do.
type attachQueue struct {
	active, idle deque.Deque[*stream]
	// unansweredCount estimates the attaches from idle that are in flight. Any host's answer lowers it.
	unansweredCount, windowSize int
	isWindowFull                bool
	// unwrittenLinks includes each link with an unwrittenAttachCount.
	unwrittenLinks []*hostLink
}

func (q *attachQueue) resizeWindow(hostCount int) {
	q.windowSize = max(minIdleWindow, attachesPerWrite*hostCount)
}

func (q *attachQueue) recordIdleAttach() {
	q.unansweredCount++
	q.isWindowFull = q.unansweredCount >= q.windowSize
}

func (q *attachQueue) getWindowPartSize() int { return q.windowSize / idleWindowPartCount }

// postponeWrite notes an attach that has been sent lazily on host.
func (q *attachQueue) postponeWrite(host *hostLink) {
	if host.unwrittenAttachCount == 0 {
		q.unwrittenLinks = append(q.unwrittenLinks, host)
	}
	if host.unwrittenAttachCount++; host.unwrittenAttachCount%attachesPerWrite == 0 {
		host.link.Flush()
	}
}

func (q *attachQueue) flushLinks() {
	for _, host := range q.unwrittenLinks {
		if host.unwrittenAttachCount = 0; host.link != nil {
			host.link.Flush()
		}
	}
	q.unwrittenLinks = slicesx.Truncate(q.unwrittenLinks)
}

func (q *attachQueue) hasReadyStream() bool {
	return q.active.Len() > 0 || q.idle.Len() > 0 && !q.isWindowFull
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
	q := &w.attachQueue
	q.unansweredCount = max(q.unansweredCount-count, 0)
	q.isWindowFull = q.isWindowFull && q.unansweredCount > q.windowSize-q.getWindowPartSize()
	if q.hasReadyStream() {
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
