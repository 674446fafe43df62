package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxMovedInputAge is the part of the handoff deadline that an input may have used when its room stops.
	maxMovedInputAge = protocol.HandoffDeadline / 8
	// maxBacklogDelay bounds the delay of a stop by a room that has an instance, because a backlog need never end.
	maxBacklogDelay = 500 * time.Millisecond
)

// stopDelay keeps a planned move from closing the senders of queued inputs. An input has [protocol.StallTimeout], but
// only [protocol.HandoffDeadline] once a handoff overlaps it, and both count from its acceptance by the gateway.
//
// The delay only chooses when the room stops, so ending it at any moment is safe. It is checked at each
// turn boundary, and on each tick, because hung handlers of other rooms can keep a wake from starting.
//
// For example, an edit has waited 1.5 s for its room's wake when the target admits the move. The source first runs
// that wake and the edit. Meanwhile the move keeps its admission, so a drain slows down to the rate of the source's wakes.
type stopDelay struct {
	wake, repetition, backlog boundedWait
	// awaitsOutboxTransfer says that the last result of canSendOutbox was false.
	awaitsOutboxTransfer bool
}

// boundedWait is a wait whose timeout counts from its first check.
type boundedWait struct {
	hasStarted bool
	startTime  env.Instant
}

func (w *boundedWait) continueWait(timeout time.Duration, now env.Instant) (canWait bool) {
	if !w.hasStarted {
		*w = boundedWait{hasStarted: true, startTime: now}
	}
	return now.Sub(w.startTime) < timeout
}

// shouldDelayStop must be called between batches. A host that is degraded or has an aborted build never
// delays, because its own fault is what makes inputs wait.
func (m *outgoingMove) shouldDelayStop() bool {
	h, a := m.room.host, m.room.activity
	if a == nil || h.agent.IsDegraded() || h.hasAbortedBuild() || m.room.isStoppedByReversion() {
		return false
	}
	now := h.loop.Now()
	switch input := a.findFirstAwaitedInput(); {
	case input == nil:
		return false
	case a.instance == nil: // A recent input counts too, because its wake would take the target's capacity for the handoff deadline.
		return m.stopDelay.wake.continueWait(protocol.StallTimeout, now)
	case input.IsRepeated: // The target would have to receive the input again, and finish its turns within the handoff deadline.
		return m.stopDelay.repetition.continueWait(protocol.StallTimeout, now)
	default:
		return now.Sub(input.ArrivalTime) > maxMovedInputAge && m.stopDelay.backlog.continueWait(maxBacklogDelay, now)
	}
}

// checkStopDelays lets the moves continue that have waited for a wake or a suspended stream until their timeout,
// whose host has become degraded, or whose outbox can now be sent.
func (m *mover) checkStopDelays() {
	for _, r := range m.leaving.CopyItems() {
		if r.outgoing != nil && (r.outgoing.stopDelay.wake.hasStarted || r.outgoing.stopDelay.awaitsOutboxTransfer || r.getRunState() == stateAwaitingLink) {
			r.runTurns()
		}
	}
}
