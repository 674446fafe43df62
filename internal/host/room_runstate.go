package host

import "github.com/mabrook-studio/roomd/internal/host/executor"

// runState says why a room does or does not run turns.
type runState string

const (
	stateStopped      runState = "stopped" // it is changing its owner
	stateIdle         runState = "idle"    // no event waits
	stateDelayed      runState = "waiting for a larger batch"
	stateBlocked      runState = "waiting for commits"
	stateAwaitingAck  runState = "waiting for a gateway to acknowledge a reply"
	stateAwaitingLink runState = "waiting for a gateway to receive its output"
	stateCold         runState = "waiting for an instance"
	stateRunnable     runState = "runnable"
	stateComputing    runState = "computing" // or waiting for a worker
	stateReverting    runState = "reverting its schema"
	stateLoading      runState = "loading"
)

func (r *room) getRunState() runState {
	switch a := r.activity; {
	case a != nil && a.executor != nil && a.executor.IsLoading():
		return stateLoading
	case a != nil && a.executor != nil:
		return stateComputing
	// Before a move's transfer, the only events of its target are speculative constructions.
	case r.phase != phaseServing && (r.phase != phaseActivating || r.incoming == nil):
		return stateStopped
	case r.getReversionState() == reversionFinished:
		return stateStopped
	case r.getReversionState() == reversionRunning:
		return stateReverting
	case a == nil || a.queue.Len() == 0:
		return stateIdle
	case r.isDelayed && r.outgoing == nil && a.queue.Len() < executor.MaxBatchEvents:
		return stateDelayed
	case a.pipeline.IsFull(r.host.outboxBytes > maxHostOutboxBytes):
		return stateBlocked
	case a.queue.FindOldestRunnable() == nil:
		return stateAwaitingLink
	case a.isNextEventBehindReply():
		return stateAwaitingAck
	case a.instance == nil:
		return stateCold
	}
	return stateRunnable
}

// isBetweenBatches reports whether the loop may use the room's instance.
func (r *room) isBetweenBatches() bool { return r.activity == nil || r.activity.executor == nil }

// runTurns takes the room's next step, if it can: one of its move, or a batch.
func (r *room) runTurns() {
	if r.activity != nil && r.isBetweenBatches() {
		r.answerRecalls()
	}
	if r.outgoing != nil && r.phase == phaseServing && r.isBetweenBatches() {
		r.outgoing.advancePhase()
	}
	switch r.getRunState() {
	case stateIdle:
		r.finishIdleWaits()
		r.continueConstruction()
	case stateReverting:
		r.activity.reversion.startBatchIfUnblocked()
	case stateCold:
		r.queueWake()
	case stateRunnable:
		if !r.waitForRefill() {
			r.startBatch()
		}
	}
}

// finishIdleWaits must be called in stateIdle. The next event gets a new timeout, unless a reply is still unacknowledged.
func (r *room) finishIdleWaits() {
	if a := r.activity; a != nil && a.replyWait.state != replyWaitPending {
		a.replyWait.resetWait()
		r.finishWake()
	}
}
