package gateway

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// repetitionAllowance is the part of the handoff deadline that a repeated query needs for the first chunk of its reply.
const repetitionAllowance = 400 * time.Millisecond

// repeatableQueries are the latest frames of a socket, whose replies its [download] withholds.
//
// A query is a frame whose turn only replies to its sender. If the client has seen neither its reply nor its acknowledgment,
// running it again equals running it once, later. The invariant is that every answered frame of the socket from
// firstSeq on is such a query, so that repeating them all keeps the socket's frames in order. Other sockets' turns do not matter.
//
// Suppose that a client sends a read and an edit without waiting. Once the edit has its answer, a repeated read would follow
// it, so the download becomes streaming. To keep that rare, the socket is not read while it has repeatable queries.
type repeatableQueries struct {
	// firstSeq is the number of the first query in the stream, and acceptTime the start of its deadlines.
	firstSeq   uint64
	acceptTime env.Instant
	// events has the queries that the stream has released. Their size counts against the worker's output limit.
	events []retainedEvent
}

// hasTimeToRepeat reports whether a query that was accepted at acceptTime could still get another reply before its handoff deadline.
func hasTimeToRepeat(acceptTime env.Instant, handoffLimit time.Duration, now env.Instant) bool {
	return now.Sub(acceptTime) < handoffLimit-repetitionAllowance
}

// prefetchIfQuery withholds the replies from event seq on, if that is a query that can be repeated.
// A query is repeated only once, because a host at its memory limit would discard every reply.
func (d *download) prefetchIfQuery(seq uint64) {
	st := d.socket.stream
	event := st.findEvent(seq)
	if event == nil || event.socket != d.socket || event.isRepeated {
		return
	}
	if acceptTime := st.getAcceptTime(event); hasTimeToRepeat(acceptTime, st.worker.closeSlack.GetHandoffLimit(), st.worker.loop.Now()) {
		d.state = downloadPrefetching
		d.queries = &repeatableQueries{firstSeq: seq, acceptTime: acceptTime}
	}
}

// recordAnswer notes that the owner has handled the socket's frame event, whose number is seq. Its outputs are queued.
func (s *socket) recordAnswer(event *retainedEvent, seq uint64, now env.Instant) {
	if event.isRepeated {
		s.session.addRepetitions(-1)
	}
	s.acknowledgeFrames(event.frameNumber, now)
	d := s.download
	if !d.hasRepeatableQueries() || seq < d.queries.firstSeq {
		return
	}
	if !s.hasQueuedReply(seq) {
		d.becomeStreaming()
		return
	}
	repeated := retainedEvent{Event: event.Event, socket: s, frameNumber: event.frameNumber, acceptance: newAcceptance(s.stream.getAcceptTime(event)), isRepeated: true}
	repeated.IsVolatile = true // Its session has counted it.
	d.queries.events = append(d.queries.events, repeated)
	s.stream.worker.output.AddBytes(repeated.Size())
	s.markDirty() // A lost download may have waited for this answer.
}

// addRepetitions accepts a nil receiver.
func (s *session) addRepetitions(count int) {
	if s != nil {
		s.repetitionCount += int32(count)
	}
}

func (s *socket) hasQueuedReply(querySeq uint64) bool {
	for u := range s.iterateUnicasts() {
		if u.querySeq == querySeq {
			return true
		}
	}
	return false
}

func (s *socket) hasUnansweredEvent() bool {
	return slices.ContainsFunc(s.stream.events, func(event retainedEvent) bool { return event.socket == s })
}

// hasUnansweredRepetition reports whether the stream retains a repeated query for which the socket has no reply queued.
func (s *socket) hasUnansweredRepetition() bool {
	st := s.stream
	for index := range st.events {
		if event := &st.events[index]; event.socket == s && event.isRepeated && !s.hasQueuedReply(st.watermark+uint64(index)+1) {
			return true
		}
	}
	return false
}

func (d *download) forgetQueries() {
	if d.hasRepeatableQueries() {
		for _, event := range d.queries.events {
			d.socket.stream.worker.output.AddBytes(-event.Size())
		}
		d.queries = nil
	}
}

// isAnswer reports whether u is a reply to one of the queries, or acknowledges one.
func (q *repeatableQueries) isAnswer(u *unicast) bool {
	isAcknowledged := func(event retainedEvent) bool { return event.frameNumber != 0 && event.frameNumber <= u.ackNumber }
	return u.querySeq >= q.firstSeq || slices.ContainsFunc(q.events, isAcknowledged)
}

// repeatQueries drops the answers to queries, and appends them to the stream again, with their original deadlines.
func (s *socket) repeatQueries(queries *repeatableQueries) {
	for _, event := range queries.events {
		s.unsentFrameCount++
		event.followsHandoff = false // A handoff may have lost its reply.
		s.stream.appendWaitingEvent(event)
	}
	s.session.addRepetitions(len(queries.events))
	s.replyTime = min(s.replyTime, queries.acceptTime) // The client has received none of the replies.
	s.download.becomeStreaming()
	s.removeUnicasts(queries.isAnswer)
}
