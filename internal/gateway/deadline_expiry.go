package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// expiryScan saves a stream from visiting all its events at every tick.
// Its invariant is that no event is overdue while isDue is false, whatever the [deadline.CloseSlack].
//
// Suppose that a scan at 0 s finds only stalled edits, which have 10 s. The next scan is still at 1 s, because an event that
// arrives meanwhile could expire then. If the owner is lost at 0.2 s, the deadlines of those edits shrink, and a scan is due at once.
type expiryScan struct {
	// nextTime is when the next scan is due, unless hasNewCause is set.
	nextTime env.Instant
	// pausedCount is the number of events that had the handoff deadline in the last scan.
	pausedCount int32
	// hasNewCause says that a handoff or a store outage has begun since the last scan.
	hasNewCause bool
}

func (e *expiryScan) isDue(instant env.Instant) bool { return e.hasNewCause || instant >= e.nextTime }

// recordWait notes a wait that began at startTime, which may precede the last scan.
func (e *expiryScan) recordWait(startTime env.Instant) {
	e.nextTime = min(e.nextTime, startTime.Add(deadline.MinHandoffLimit))
}

// recordNewCause notes that the deadlines of the waiting events have become shorter.
func (e *expiryScan) recordNewCause() { e.hasNewCause = true }

// beginScan forgets the last scan. No event that arrives after now can expire within minHandoffLimit.
func (e *expiryScan) beginScan(now env.Instant) {
	*e = expiryScan{nextTime: now.Add(deadline.MinHandoffLimit)}
}

// recordPendingWait notes that the current scan has found a wait that is not overdue.
func (e *expiryScan) recordPendingWait(wait eventWait) {
	e.nextTime = min(e.nextTime, wait.getDeadline(deadline.MinHandoffLimit))
	if wait.cause != waitForOwner {
		e.pausedCount++
	}
}

// mayExpireBy reports whether an event can be overdue at instant.
func (st *stream) mayExpireBy(instant env.Instant) bool {
	return st.expiry.isDue(instant) &&
		slices.ContainsFunc(st.events, func(event retainedEvent) bool {
			return instant >= st.getHandoffStart(&event).Add(deadline.MinHandoffLimit)
		})
}

// expireEvents closes the senders of overdue events. Their frames that a host has may still commit.
func (st *stream) expireEvents(now env.Instant) {
	w := st.worker
	hasNewCause := st.expiry.hasNewCause
	st.expiry.beginScan(now)
	isExpired := map[protocol.SocketID]bool{}
	for _, event := range st.events {
		if !event.canExpire() {
			continue
		}
		wait := st.classifyWait(&event)
		reason, isOverdue := st.checkWait(wait, hasNewCause, now)
		if !isOverdue {
			continue
		}
		isExpired[event.Socket] = true
		if s := event.socket; s != nil {
			s.expireSocket(wait.getDeadlineKind(), reason)
		} else if request := st.findRequest(protocol.SocketKey{Gateway: w.incarnation, ID: event.Socket}); request != nil {
			request.failRequest(reason)
		}
	}
	st.expireUnreadFrames(hasNewCause, now)
	st.expireWaitingRequests(now)
	if len(isExpired) > 0 {
		st.removeUnsentFrames(isExpired, st.discountEvent)
		st.admitRequests()
	}
	st.taggedBroadcasts.removeBefore(now.Add(-protocol.StallTimeout))
}

// expireUnreadFrames closes the sockets whose only outstanding input is overdue in the kernel.
func (st *stream) expireUnreadFrames(hasNewCause bool, now env.Instant) {
	for _, s := range slicesx.Filter(st.pausedSockets, (*socket).isFirstFrameUnread) {
		wait := st.classifyWait(&retainedEvent{socket: s, acceptance: s.decideAcceptance(now), oldestTime: s.unreadAcceptTime, followsHandoff: s.hasEndedTransit})
		if reason, isOverdue := st.checkWait(wait, hasNewCause, now); isOverdue {
			s.expireSocket(wait.getDeadlineKind(), reason)
		}
	}
}

// checkWait returns why wait is overdue, or else records it in the current scan.
func (st *stream) checkWait(wait eventWait, hasNewCause bool, now env.Instant) (reason closure, isOverdue bool) {
	if now < wait.getDeadline(st.worker.closeSlack.GetHandoffLimit()) {
		st.expiry.recordPendingWait(wait)
		return closure{}, false
	}
	reason = closeHandoffTimeout
	if wait.cause == waitForOwner || wait.beganAsStall || hasNewCause {
		reason = closeStalled // With hasNewCause, the deadline had passed when the handoff began.
	}
	return st.worker.attributeTimeout(reason, wait.acceptTime), true
}

// canExpire reports whether the event has a client to close, or is a frame that can still be dropped.
func (e *retainedEvent) canExpire() bool {
	hasClient := e.socket == nil || !e.socket.hasQueuedClose()
	return hasClient || e.isRemovable()
}

// expireSocket closes the sender of an overdue event, unless its Close frame is already queued.
func (s *socket) expireSocket(kind deadlineKind, reason closure) {
	s.recordDeadlineClose(kind)
	if s.isDisconnected() {
		reason = closeConnectionLost
	}
	if !s.hasQueuedClose() {
		s.appendCloseEvent(reason)
		s.queueClose(reason)
		s.flushClose(reason)
	}
}
