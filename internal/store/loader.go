package store

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxConcurrentLoads bounds the share of the disk and the processors that loads take from commits.
	maxConcurrentLoads = 8
	// maxQueuedLoads bounds each of the two queues.
	maxQueuedLoads = 8192
	// backgroundLoadPeriod gives background loads one start in this many while both queues have requests.
	backgroundLoadPeriod = 8
	// maxReplyBacklog is the number of unsent bytes at which a client gets no further page.
	maxReplyBacklog = 16 << 20
)

// loader reads the pages of all shards.
type loader struct {
	store                  *Store
	foreground, background deque.Deque[request]
	runningCount           int
	startCount             int
}

func (l *loader) enqueueLoad(r request) {
	queue := &l.foreground
	if r.isBackground {
		queue = &l.background
	}
	if queue.Len() >= maxQueuedLoads {
		l.store.sendStatus(r, protocol.StatusBusy)
		return
	}
	queue.PushBack(r)
	l.startLoads()
}

func (l *loader) startLoads() {
	for l.runningCount < maxConcurrentLoads && l.foreground.Len()+l.background.Len() > 0 {
		l.startCount++
		if l.foreground.Len() == 0 || l.background.Len() > 0 && l.startCount%backgroundLoadPeriod == 0 {
			l.startLoad(l.background.PopFront())
		} else {
			l.startLoad(l.foreground.PopFront())
		}
	}
}

// startLoad checks the condition again, because the room may have moved while r was queued.
func (l *loader) startLoad(r request) {
	s := l.store
	var status protocol.Status
	switch {
	case s.leaders[r.shard] == nil:
		status = protocol.StatusNotLeader
	case r.link.IsClosed() || r.link.Backlog() >= maxReplyBacklog:
		status = protocol.StatusBusy
	default:
		status = s.checkLocally(r, r.read).Status
	}
	if status != protocol.StatusOK {
		s.sendStatus(r, status)
		return
	}
	l.runningCount++
	startTime := s.loop.Now()
	s.rooms.Load(r.shard, r.room, r.read.Range, func(page protocol.Page, err error) {
		result := protocol.Result{Page: page}
		if err != nil {
			result = s.reportReadError(r, err)
		}
		s.sendResult(r, result)
		s.metrics.loadDuration.Observe(s.loop.Now().Sub(startTime).Seconds())
		l.runningCount--
		l.startLoads()
	})
}
