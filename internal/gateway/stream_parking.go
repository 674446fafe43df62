package gateway

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// parkedStreams spares the ticks a visit to each stream that only waits for the answer to its attach, or for its turn to send one.
// The invariant is that a tick would do nothing for a parked stream. Whatever gives it work calls startTicking, which unparks it,
// or markBusy, so that the next sweep does.
//
// Suppose that 13,000 idle streams of a loop lose their host at 0 s, and that the loop's limit is 1.5 s. Each is visited
// after the loss, after its attach and after the answer. Those that still wait at 1.5 s are ticking again from then on.
type parkedStreams struct {
	// streams can list a stream twice, or after it was unparked.
	streams []*stream
	// socketCount sums the sockets that each parked stream had when it was parked.
	socketCount int
	// confirmedTime is the earliest start of a handoff deadline among streams.
	confirmedTime env.Instant
}

// tryPark requires that the stream leaves worker.tickingStreams if the result is true.
func (st *stream) tryPark(now env.Instant) (isParked bool) {
	w, confirmedTime := st.worker, st.handoff.ConfirmedTime
	awaitsAttach := st.state == streamQueued || st.state == streamAttaching && st.retryAt >= confirmedTime.Add(protocol.HandoffDeadline)
	if st.handoff.State != deadline.OwnerMissing || !awaitsAttach || now.Sub(confirmedTime) >= w.closeSlack.GetHandoffLimit() {
		return false
	}
	hasWork := len(st.events)+len(st.pausedSockets)+len(st.requests)+st.waitingJoins.Len() > 0 || st.presence.isRoundPending()
	if hasWork || st.isBusy || st.isCloseQueued || st.openSocketCount == 0 {
		return false
	}
	parked := &w.parkedStreams
	if len(parked.streams) == 0 || confirmedTime < parked.confirmedTime {
		parked.confirmedTime = confirmedTime
	}
	st.parkedSocketCount = int32(st.openSocketCount)
	parked.streams = append(parked.streams, st)
	parked.socketCount += st.openSocketCount
	return true
}

func (st *stream) clearParking() {
	st.worker.parkedStreams.socketCount -= int(st.parkedSocketCount)
	st.parkedSocketCount = 0
}

// unparkDueStreams unparks all streams once the first can be overdue. The next ticks park those again that have more time.
func (w *worker) unparkDueStreams(now env.Instant) {
	parked := &w.parkedStreams
	if parked.socketCount > 0 && now.Sub(parked.confirmedTime) < w.closeSlack.GetHandoffLimit() {
		return
	}
	// Ticks close streams in this order, so the first to close are those that would attach last.
	for index := w.attachQueue.idle.Len() - 1; index >= 0; index-- {
		w.attachQueue.idle.At(index).unpark()
	}
	for _, st := range parked.streams {
		st.unpark()
	}
	*parked = parkedStreams{}
}

func (st *stream) unpark() {
	if st.parkedSocketCount > 0 {
		st.startTicking()
	}
}
