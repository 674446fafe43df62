package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minRecallTurnTime is the time that a stream's turns must have used before its own order can explain a wait.
const minRecallTurnTime = flow.TargetDelay / 2

// pendingRecall is a [protocol.Recall] that waits for the end of a batch.
type pendingRecall struct {
	stream   *stream
	attempt  uint32
	afterSeq uint64
}

// receiveRecall waits for the running turn only if that is the stream's own. Otherwise the
// gateway could send nothing until that turn's end, and the next turn would start without its events.
func (s *stream) receiveRecall(message *protocol.Recall) {
	r := s.room
	if r.isBetweenBatches() {
		s.answerRecall(message.AfterSeq, 0)
		r.runTurns()
		return
	}
	queue := &r.activity.queue
	batchLength, runningIndex := r.activity.executor.GetPosition()
	if runningIndex >= batchLength || queue.events[runningIndex].stream != s {
		s.answerRecall(max(message.AfterSeq, queue.findLastReservedSeq(s, batchLength)), 0)
		return
	}
	queue.recalls = append(queue.recalls, pendingRecall{stream: s, attempt: s.attempt, afterSeq: message.AfterSeq})
	r.activity.executor.Interrupt()
}

// recordTurnTime charges the duration of a batch to the gateway of its last turn. Costly turns have batches of their own.
func (r *room) recordTurnTime(duration time.Duration) {
	for _, s := range r.streams {
		if s.getState().Gateway == r.activity.queue.lastSender.Gateway {
			s.turnTimeSinceRecall += duration
		}
	}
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
	if s.canReturnEvents() {
		lastSeq := s.room.activity.queue.removeInputs(s, max(afterSeq, s.getState().Watermark))
		s.progress.RecordRecall(lastSeq)
		s.turnTimeSinceRecall = 0
		answer.FirstSeq = lastSeq + 1
	}
	s.link.Send(answer)
}

// canReturnEvents is false while the stream waits for the turns of others. No order of its events would shorten that wait, and
// each recall would cost them their position and their credit. A room without an instance would lose its position among the wakes.
func (s *stream) canReturnEvents() bool {
	a := s.room.activity
	if s.room.phase != phaseServing || s.isEnding || a == nil || a.instance == nil {
		return false
	}
	hasLastTurn := s.room.isBetweenBatches() && a.queue.lastSender.Gateway == s.getState().Gateway
	return hasLastTurn || s.isSuspended || s.turnTimeSinceRecall >= minRecallTurnTime
}

// findLastReservedSeq returns the last event of s that must stay during another sender's turn. These are the events among
// the first batchLength, which the executor may run, and the first of s, which keeps the position of its gateway.
func (q *eventQueue) findLastReservedSeq(s *stream, batchLength int) (lastSeq uint64) {
	for index := range q.events {
		if event := &q.events[index]; event.stream == s && (index < batchLength || lastSeq == 0) {
			lastSeq = max(lastSeq, event.Seq)
		}
	}
	return lastSeq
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
