package store

import (
	"errors"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// maxRoundsInFlight bounds the unapplied entries of a shard. Requests that arrive
// meanwhile share the next entry, so entries grow with load and their rate does not.
const maxRoundsInFlight = 2

// proposer turns the queued requests of the led shards into log entries.
type proposer struct {
	store *Store
	// scheduled lists the shards that propose at the end of this loop iteration.
	scheduled       deque.Deque[*leader]
	isFlushDeferred bool
	queuedBytes     [classCount]int
	builder         roomstate.EntryBuilder
}

func (p *proposer) scheduleRound(l *leader) {
	if !l.isScheduled && l.roundCount < maxRoundsInFlight && l.hasQueued() {
		l.isScheduled = true
		p.scheduled.PushBack(l)
		p.deferFlush()
	}
}

func (p *proposer) deferFlush() {
	if !p.isFlushDeferred {
		p.isFlushDeferred = true
		p.store.loop.Defer(p.proposeRounds)
	}
}

func (p *proposer) proposeRounds() {
	for p.scheduled.Len() > 0 && !p.store.resources.isMemoryFull && !p.store.isClosed() {
		l := p.scheduled.PopFront()
		if l.isScheduled = false; l.hasQueued() {
			p.proposeRound(l.dequeueRound())
			p.scheduleRound(l)
		}
	}
	p.isFlushDeferred = false
}

func (p *proposer) proposeRound(next *round) {
	for _, r := range next.requests {
		p.builder.AddCommand(&r.Command)
	}
	p.store.metrics.roundCommands.Observe(float64(len(next.requests)))
	if err := p.store.replicas.Propose(next.leader.shard, p.builder.FinishEntry(), next); err != nil {
		next.Fail(err)
	}
}

// round is the unanswered requests of one log entry, in the order of its commands.
type round struct {
	leader    *leader
	requests  []request
	startTime env.Instant
}

// Fail implements [replication.Proposal].
func (r *round) Fail(err error) { r.finish(convertError(err)) }

func (r *round) answerNext(result protocol.Result) {
	r.leader.answerRequest(r.requests[0], result)
	r.requests = r.requests[1:]
}

// finish answers the remaining requests with status and lets the shard propose again.
func (r *round) finish(status protocol.Status) {
	s := r.leader.store
	if len(r.requests) == 0 {
		s.metrics.roundDuration.Observe(s.loop.Now().Sub(r.startTime).Seconds())
	}
	for len(r.requests) > 0 {
		r.answerNext(protocol.Result{Status: status})
	}
	r.leader.roundCount--
	s.proposer.scheduleRound(r.leader)
}

func convertError(err error) protocol.Status {
	switch {
	case errors.Is(err, replication.ErrBusy):
		return protocol.StatusBusy
	case errors.Is(err, replication.ErrDiskFull):
		return protocol.StatusDiskFull
	default:
		return protocol.StatusNotLeader
	}
}
