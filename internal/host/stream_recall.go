package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minRecallTurnTime is the time that a stream's turns must have used before its own order can explain a wait.
const minRecallTurnTime = flow.TargetDelay / 2

// recallState is what a room needs to answer a [protocol.Recall]. The turn queue keeps each stream's order,
// so only its gateway can let one of its sockets overtake another.
type recallState struct {
	pending []pendingRecall
	// lastSender is that of the last event that has run. It is zero for an event of the room itself.
	lastSender protocol.SocketKey
}

func (c *recallState) recordTurn(event *queuedEvent, duration time.Duration) {
	c.lastSender = protocol.SocketKey{Gateway: event.Gateway, ID: event.Input.Socket}
	if event.Source != nil {
		event.Source.turnTimeSinceRecall += duration
	}
}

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
	a := r.activity
	batchLength, runningIndex := a.executor.GetPosition()
	if a.reversion.hasBatch() || runningIndex >= batchLength || a.queue.GetBatch()[runningIndex].Source != s {
		s.answerRecall(max(message.AfterSeq, s.findLastReservedSeq()), 0)
		return
	}
	a.recalls.pending = append(a.recalls.pending, pendingRecall{stream: s, attempt: s.attempt, afterSeq: message.AfterSeq})
	a.executor.Interrupt()
}

// answerRecalls must be called between batches. It ignores the recall of an attempt that has ended,
// because the next attempt relies on the same events.
func (r *room) answerRecalls() {
	recalls := &r.activity.recalls
	for _, recall := range recalls.pending {
		if s := recall.stream; s.isAttached() && s.attempt == recall.attempt {
			var runningSocket protocol.SocketID
			if recalls.lastSender.Gateway == s.getState().Gateway {
				runningSocket = recalls.lastSender.ID
			}
			s.answerRecall(recall.afterSeq, runningSocket)
		}
	}
	recalls.pending = nil
}

func (s *stream) answerRecall(afterSeq uint64, runningSocket protocol.SocketID) {
	answer := &protocol.Recalled{StreamHeader: s.buildHeader(), RunningSocket: runningSocket}
	if s.canReturnEvents() {
		lastSeq := s.room.activity.queue.RemoveInputs(s.sender, s.getState().ID, max(afterSeq, s.getState().Watermark))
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
	if s.room.phase != phaseServing || s.isEnding || s.sender == nil || a.instance == nil {
		return false
	}
	hasLastTurn := s.room.isBetweenBatches() && a.recalls.lastSender.Gateway == s.getState().Gateway
	return hasLastTurn || s.isSuspended || s.turnTimeSinceRecall >= minRecallTurnTime
}

// findLastReservedSeq returns the last event of s that must stay during another sender's turn. These are the
// events of the batch, which the executor may run, and the first of s, which keeps the position of its gateway.
func (s *stream) findLastReservedSeq() (lastSeq uint64) {
	queue := &s.room.activity.queue
	for event := range queue.IterateEvents() {
		if event.Source == s {
			lastSeq = event.Seq
			break
		}
	}
	for _, event := range queue.GetBatch() {
		if event.Source == s {
			lastSeq = max(lastSeq, event.Seq)
		}
	}
	return lastSeq
}
