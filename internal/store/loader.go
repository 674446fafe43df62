package store

import (
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxConcurrentLoads bounds the share of the disk and the processors that loads take from commits.
	maxConcurrentLoads = 8
	// maxQueuedLoads bounds the waiting loads of each priority.
	maxQueuedLoads = 8192
	// maxReplyBacklog is the number of unsent bytes at which a client gets no further page.
	maxReplyBacklog = 16 << 20
)

// loader reads the pages of all shards.
type loader struct {
	store *Store
	queue admission.Queue[request]
}

func (l *loader) enqueueLoad(r request) {
	priority := admission.Wake
	if r.isBackground {
		priority = admission.Background
	}
	if l.queue.CountWaitingAt(priority) >= maxQueuedLoads {
		l.store.sendStatus(r, protocol.StatusBusy)
		return
	}
	l.queue.Enqueue(&admission.Ticket[request]{Work: r, Priority: priority, Cost: 1}, l.store.loop.Now())
	l.startLoads()
}

func (l *loader) startLoads() {
	l.queue.Limit = maxConcurrentLoads
	now := l.store.loop.Now()
	for ticket := l.queue.AdmitNext(now); ticket != nil; ticket = l.queue.AdmitNext(now) {
		l.startLoad(ticket)
	}
}

// startLoad checks the condition again, because the room may have moved while the request was queued.
func (l *loader) startLoad(ticket *admission.Ticket[request]) {
	r := ticket.Work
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
		l.queue.Release(ticket)
		s.sendStatus(r, status)
		return
	}
	startTime := s.loop.Now()
	s.rooms.Load(r.shard, r.room, r.read.Range, func(page protocol.Page, err error) {
		result := protocol.Result{Page: page}
		if err != nil {
			result = s.reportReadError(r, err)
		}
		s.sendResult(r, result)
		s.metrics.loadDuration.Observe(s.loop.Now().Sub(startTime).Seconds())
		l.queue.Release(ticket)
		l.startLoads()
	})
}
