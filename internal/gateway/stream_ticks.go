package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
)

// A stream has no timer of its own. One that waits for an owner, a budget or a near deadline
// is ticking, and is checked every tickInterval. One that only has edits in progress is busy:
// its stall timeout and its acknowledgment are checked every sweepInterval. An idle one is not visited.
// Neither is one of the [parkedStreams].

func (st *stream) startTicking() {
	if w := st.worker; !st.isTicking {
		if !w.needsTicks() {
			w.scheduleTick()
		}
		st.clearParking()
		st.isTicking, w.tickingStreams = true, append(w.tickingStreams, st)
	}
}

func (w *worker) needsTicks() bool {
	return len(w.tickingStreams) > 0 || len(w.parkedStreams.streams) > 0
}

func (w *worker) scheduleTick() {
	now := w.loop.Now()
	interval := w.closeSlack.GetTickInterval(len(w.tickingStreams), now)
	w.nextTickTime = now.Add(interval)
	w.ticker.Reset(interval)
}

func (st *stream) markBusy() {
	if w := st.worker; !st.isBusy {
		st.isBusy, w.busyStreams = true, append(w.busyStreams, st)
	}
}

func (st *stream) needsTicks(now env.Instant) bool {
	isServed := st.state == streamAttached && !st.handoff.IsDeadlineRunning() && st.openSocketCount > 0
	hasInput := (len(st.pausedSockets) > 0 || st.sentCount < len(st.events)) && !st.windowShare.IsWaiting()
	isWaiting := st.presence.isRoundPending() || hasInput ||
		st.acks.isDue(now.Add(presenceAckDelay)) || st.mayExpireBy(now.Add(sweepInterval))
	return st.state != streamForgotten && st.state != streamAwaitingPermit && (!isServed && !st.isCloseQueued || isWaiting)
}

func (w *worker) tickStreams() {
	now := w.loop.Now()
	w.suspension.RecordTimer(now)
	w.closeSlack.RecordTickDelay(now.Sub(w.nextTickTime), now)
	w.updateCloseSlack(now)
	w.unparkDueStreams(now)
	for _, st := range w.tickingStreams {
		st.handleTick(now)
	}
	w.tickingStreams = slices.DeleteFunc(w.tickingStreams, func(st *stream) bool {
		st.isTicking = st.needsTicks(now) && !st.tryPark(now)
		return !st.isTicking
	})
	if w.needsTicks() {
		w.scheduleTick()
	}
}

// updateCloseSlack counts the sockets whose handoff deadline is near. Their streams are all ticking or parked.
func (w *worker) updateCloseSlack(now env.Instant) {
	socketCount := w.parkedStreams.socketCount
	for _, st := range w.tickingStreams {
		socketCount += st.countWaitingSockets()
	}
	w.closeSlack.RecordWaitingSockets(socketCount, w.sockets.Len(), now)
}

func (w *worker) checkBusyStreams(now env.Instant) {
	w.updateCloseSlack(now)
	for _, st := range w.busyStreams {
		if st.handleTick(now); st.needsTicks(now) {
			st.startTicking()
		}
	}
	w.busyStreams = slices.DeleteFunc(w.busyStreams, func(st *stream) bool {
		st.isBusy = st.state != streamForgotten && (len(st.events) > 0 || st.acks.isScheduled() || st.waitingJoins.Len() > 0)
		if !st.isBusy && len(st.events) == 0 && st.log.IsEmpty() {
			st.events = nil // an idle stream holds no buffer
			st.log.ReleaseBuffer()
		}
		return !st.isBusy
	})
}

func (st *stream) handleTick(now env.Instant) {
	if st.state == streamForgotten {
		return
	}
	st.enforceDeadlines(now)
	if st.isIdle() && !st.isHoldingPresence(now) && (now.Sub(st.lastUsed) >= streamLinger || st.worker.isDraining) {
		st.beginEnd()
	}
	st.retryAttach(now)
	if st.presence.isRoundPending() {
		st.requestPresenceRound()
	}
	st.reorderIfUnfair(now)
	st.admitJoins(now)
	st.resumeSockets(now)
	if st.canSendEvent() || st.acks.isDue(now) {
		st.queueSend()
	}
}
