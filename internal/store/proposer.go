package store

import (
	"errors"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// A round is one log entry, and a flush proposes the rounds of all shards that have requests.
// Requests that arrive while a limit is reached share the next flush. Entries therefore grow
// with load, and the rate of messages and syncs grows neither with load nor with shards.
const (
	// maxRoundsInFlight bounds the unapplied entries of a shard.
	maxRoundsInFlight = 2
	// maxFlushesInFlight bounds the flushes that are newer than the newest finished round.
	maxFlushesInFlight = 2
	// maxFlushDelay bounds how long shards that are slow or have no quorum can delay the others.
	maxFlushDelay = 5 * time.Millisecond
)

// proposer turns the queued requests of the led shards into log entries.
type proposer struct {
	store *Store
	// scheduled lists the shards that propose in the next flush.
	scheduled       deque.Deque[*leader]
	isFlushDeferred bool
	// Flushes are numbered from 1.
	lastFlush, lastFinishedFlush uint64
	// delayTimer runs while maxFlushesInFlight is reached.
	delayTimer  env.Timer
	queuedBytes [classCount]int
	// codec and entry are reused for encoding.
	codec wire.Codec
	entry []byte
}

func (p *proposer) scheduleRound(l *leader) {
	if !l.isScheduled && l.roundCount < maxRoundsInFlight && l.hasQueued() {
		l.isScheduled = true
		p.scheduled.PushBack(l)
		p.deferFlush()
	}
}

func (p *proposer) deferFlush() {
	if p.isFlushDeferred || p.scheduled.Len() == 0 || p.lastFlush-p.lastFinishedFlush >= maxFlushesInFlight {
		return
	}
	p.isFlushDeferred = true
	p.store.loop.Defer(p.proposeRounds)
}

func (p *proposer) proposeRounds() {
	flush := p.lastFlush + 1
	for p.scheduled.Len() > 0 && !p.store.resources.isMemoryFull && !p.store.isClosed() {
		l := p.scheduled.PopFront()
		l.isScheduled = false
		if l.hasQueued() {
			p.lastFlush = flush
			p.proposeRound(l)
			p.scheduleRound(l)
		}
	}
	p.isFlushDeferred = false
	if p.lastFlush-p.lastFinishedFlush == maxFlushesInFlight {
		p.delayTimer = p.store.loop.AfterFunc(maxFlushDelay, func() { p.finishFlush(p.lastFinishedFlush + 1) })
	}
}

func (p *proposer) finishFlush(flush uint64) {
	if flush <= p.lastFinishedFlush {
		return
	}
	p.lastFinishedFlush = flush
	if p.delayTimer != nil {
		p.delayTimer.Stop()
	}
	p.deferFlush()
}

func (p *proposer) proposeRound(l *leader) {
	entry := roomstate.BeginEntry(p.entry)
	if !l.hasProposedMark {
		entry = roomstate.AppendLeadershipMark(entry, &p.codec, l.computeLeadershipID())
	}
	if p.store.cluster.view.Format < protocol.Format6 {
		entry = roomstate.AppendTimeMark(entry, &p.codec, p.store.loop.WallTime())
	}
	next, entry := l.dequeueRound(entry)
	next.flush, p.entry = p.lastFlush, entry
	p.store.metrics.roundCommands.Observe(float64(len(next.requests)))
	if err := p.store.replicas.Propose(l.shard, entry, next); err != nil {
		next.Fail(err)
		return
	}
	l.hasProposedMark = true
}

// round is the requests of one log entry, in the order of its commands.
type round struct {
	leader   *leader
	requests []queuedRequest
	// answeredCount is the number of requests that have been answered.
	answeredCount int
	startTime     env.Instant
	flush         uint64
}

// Fail implements [replication.Proposal].
func (r *round) Fail(err error) { r.finishWithStatus(convertError(err)) }

func (r *round) answerNext(result protocol.Result) {
	r.leader.answerRequest(r.requests[r.answeredCount], result)
	r.answeredCount++
}

// finishWithStatus answers the remaining requests with status and lets the shard propose again.
func (r *round) finishWithStatus(status protocol.Status) {
	s := r.leader.store
	if r.answeredCount == len(r.requests) {
		s.metrics.roundDuration.Observe(s.loop.Now().Sub(r.startTime).Seconds())
	}
	for r.answeredCount < len(r.requests) {
		r.answerNext(protocol.Result{Status: status})
	}
	if cap(r.requests) <= maxSpareCount {
		clear(r.requests)
		r.leader.spareRequests = append(r.leader.spareRequests, r.requests[:0])
	}
	r.requests, r.answeredCount = nil, 0
	r.leader.roundCount--
	s.proposer.finishFlush(r.flush)
	s.proposer.scheduleRound(r.leader)
}

func convertError(err error) protocol.Status {
	switch {
	case errors.Is(err, replication.ErrBusy), errors.Is(err, replication.ErrDiskFull): // another replica may take over
		return protocol.StatusBusy
	default:
		return protocol.StatusNotLeader
	}
}
