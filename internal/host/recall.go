package host

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// pendingRecall is a [protocol.Recall] that waits for the end of a batch.
type pendingRecall struct {
	stream   *stream
	attempt  uint32
	afterSeq uint64
}

func (s *stream) receiveRecall(message *protocol.Recall) {
	r := s.room
	if r.isBetweenBatches() {
		s.answerRecall(message.AfterSeq, 0)
		r.runTurns()
		return
	}
	queue := &r.activity.queue
	queue.recalls = append(queue.recalls, pendingRecall{stream: s, attempt: s.attempt, afterSeq: message.AfterSeq})
	r.activity.executor.Interrupt()
}

// answerRecalls must be called between batches. It ignores the recall of an attempt that has ended,
// because the next attempt relies on the same events.
func (r *room) answerRecalls() {
	queue := &r.activity.queue
	for _, recall := range queue.recalls {
		if s := recall.stream; s.isAttached() && s.attempt == recall.attempt {
			var runningSocket protocol.SocketID
			if queue.lastSender.Gateway == s.getState().Gateway {
				runningSocket = queue.lastSender.ID
			}
			s.answerRecall(recall.afterSeq, runningSocket)
		}
	}
	queue.recalls = nil
}

func (s *stream) answerRecall(afterSeq uint64, runningSocket protocol.SocketID) {
	answer := &protocol.Recalled{StreamHeader: s.buildHeader(), RunningSocket: runningSocket}
	// A room without an instance keeps its events, or it would lose its position among the wakes.
	if a := s.room.activity; s.room.phase == phaseServing && !s.isEnding && a != nil && a.instance != nil {
		lastSeq := a.queue.removeInputs(s, max(afterSeq, s.getState().Watermark))
		s.progress.RecordRecall(lastSeq)
		answer.FirstSeq = lastSeq + 1
	}
	s.link.Send(answer)
}

// removeInputs removes the inputs of s that follow both afterSeq and all that have begun. It returns the last number that it keeps.
func (q *eventQueue) removeInputs(s *stream, afterSeq uint64) (lastSeq uint64) {
	for index := range q.events {
		if event := &q.events[index]; event.stream == s && event.hasBegun() {
			afterSeq = max(afterSeq, event.Seq)
		}
	}
	q.events = slices.DeleteFunc(q.events, func(event queuedEvent) bool {
		return event.stream == s && event.Kind == app.EventInput && event.Seq > afterSeq
	})
	return afterSeq
}
