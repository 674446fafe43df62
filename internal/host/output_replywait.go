package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// replyWaitTimeout bounds the time that all waits together add to one event.
	replyWaitTimeout = 250 * time.Millisecond
	// maxEventsBehindReply is the longest queue that waits. A busier room gains more from sharing its commits.
	maxEventsBehindReply = 16
)

// replyWaitState is the stage of a [replyWait].
type replyWaitState uint8

const (
	// replyWaitUnused means that no queued event has waited.
	replyWaitUnused replyWaitState = iota
	// replyWaitPending means that the last turn made a large reply, which its gateway has not acknowledged.
	replyWaitPending
	// replyWaitAcknowledged means that turns run, and that a further wait gets the rest of the timeout.
	replyWaitAcknowledged
	// replyWaitTimedOut means that no event waits until the queue has been empty.
	replyWaitTimedOut
)

// replyWait postpones the events that are queued behind a query with a large reply, until a gateway has acknowledged that.
// The log omits the reply, but the commit of any other turn must log it if it is unacknowledged; see outbox/replies.go.
// An event that arrives later starts at once, so a room without a queue never waits.
//
// The wait only chooses when a turn starts. What a commit logs depends on the acknowledgments alone, so ending the wait
// at any moment is safe. It costs one commit and one round trip, and saves writing the reply to three disks.
//
// For example, a client reads 100 KiB from a hibernated room, and then edits it. Both frames wait for the wake. Without this
// wait they share a commit, which logs the reply. With it, the read commits a marker, and the edit runs once the reply has arrived.
type replyWait struct {
	state replyWaitState
	// In replyWaitPending, the events that arrived by replyTime wait until stream has acknowledged the output seq.
	replyTime env.Instant
	stream    *stream
	seq       uint64
	timer     env.Timer // runs from the first wait until the state is replyWaitUnused or replyWaitTimedOut
}

func (w *replyWait) resetWait() {
	if w.timer != nil {
		w.timer.Stop()
	}
	*w = replyWait{state: replyWaitUnused}
}

// canWaitForReply reports whether a large reply would postpone the room's next turn.
func (a *activity) canWaitForReply() bool {
	return a.replyWait.state != replyWaitTimedOut && a.queue.Len() <= maxEventsBehindReply
}

// isNextEventBehindReply must be called while an event is runnable.
func (a *activity) isNextEventBehindReply() bool {
	return a.replyWait.state == replyWaitPending && a.canWaitForReply() && a.queue.FindOldestRunnable().ArrivalTime <= a.replyWait.replyTime
}

// beginReplyWait follows a turn that made reply, which is large.
func (r *room) beginReplyWait(s *stream, reply *protocol.Output) {
	w := &r.activity.replyWait
	if !r.activity.canWaitForReply() {
		return
	}
	w.state = replyWaitPending
	w.replyTime = r.host.loop.Now()
	w.stream = s
	w.seq = reply.Seq
	r.host.work.RecordReply(r.activity.wake, len(reply.Payload))
	if w.timer == nil {
		w.timer = r.host.loop.AfterFunc(replyWaitTimeout, func() {
			*w = replyWait{state: replyWaitTimedOut}
			if r.activity.hasWakeBatch {
				r.finishWake()
			}
			r.runTurns()
		})
	}
}

// endReplyWaitIfAcknowledged must follow each new acknowledgment of s.
func (s *stream) endReplyWaitIfAcknowledged() {
	a := s.room.activity
	if a != nil && a.replyWait.stream == s && s.cursor.GetAcknowledgedSeq() >= a.replyWait.seq {
		a.replyWait.state = replyWaitAcknowledged
		a.replyWait.stream = nil
		s.room.runTurns()
	}
}
