package host

import "time"

// A wake builds the instance of a room that has events and no instance. It waits in the host's work
// queue, and lasts until the end of the instance's first batch. If that makes a large reply, the wake lasts until
// the reply has arrived, so that the queue also bounds what a mass wake adds to the links to gateways.

// queueWake must be called in stateCold. A room that already waits advances if it has a more urgent event.
func (r *room) queueWake() {
	a := r.activity
	priority := a.getPriority()
	if a.wake != nil && a.wake.GetPriority() <= priority {
		return
	}
	r.finishWake()
	a.hasWakeBatch = false
	a.wake = r.host.work.AddWake(priority, r.startWake, r.isWaitingForAnotherProcess)
}

func (r *room) isWaitingForAnotherProcess() bool {
	return r.getRunState() == stateLoading || r.activity.replyWait.state == replyWaitPending || r.host.containment.isIsolated(r.id)
}

func (r *room) startWake() {
	if r.getRunState() == stateCold {
		r.startBatch()
	} else {
		r.finishWake()
	}
}

// recordWakeBatch follows each batch, which computed for duration.
func (r *room) recordWakeBatch(duration time.Duration) {
	a := r.activity
	if a.wake != nil && !a.hasWakeBatch {
		a.hasWakeBatch = true
		r.host.work.RecordWakeTime(duration)
	}
	if a.replyWait.state != replyWaitPending {
		r.finishWake()
	}
}

func (r *room) finishWake() {
	a := r.activity
	r.host.work.FinishWork(a.wake)
	a.wake = nil
}
