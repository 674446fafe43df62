package gateway

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// acceptance says whether the gateway has accepted some input, and when. The deadlines of that input count from then.
//
// Input is accepted on arrival, unless it meets backpressure. It is then deferred, until the backpressure ends or
// a host is sent it. The invariant is that acceptance is final: its time never changes, and no sent event is deferred.
//
// Suppose that a flood gives a room 30 s of input. A further frame of its senders would be overdue before any host
// had seen it. It is deferred instead, and expires only if the room stops answering this gateway.
// The handoff deadline does not wait for acceptance: it also applies to a deferred frame that is its socket's oldest.
type acceptance struct {
	isDeferred bool
	// time is that of the acceptance. For deferred input that was unread, it is the frame's [retainedEvent.oldestTime].
	time env.Instant
}

var deferredAcceptance = acceptance{isDeferred: true}

func newAcceptance(acceptTime env.Instant) acceptance { return acceptance{time: acceptTime} }

// acceptIfDeferred starts the deadlines of deferred input.
func (a *acceptance) acceptIfDeferred(now env.Instant) {
	if a.isDeferred {
		*a = newAcceptance(now)
	}
}

// getTimeOr returns the time of the acceptance, or fallback while it is deferred.
func (a acceptance) getTimeOr(fallback env.Instant) env.Instant {
	if a.isDeferred {
		return fallback
	}
	return a.time
}

// decideAcceptance returns the acceptance of the socket's next input. While a room has over half of its input
// limit waiting, further input meets backpressure, whether it waits in the kernel or in a backlog.
// That defers only the input of a socket that is ahead of its room, so the first outstanding frame of any other keeps its deadlines.
func (s *socket) decideAcceptance(now env.Instant) acceptance {
	switch st := s.stream; {
	case s.hasUnreadInput:
		return acceptance{isDeferred: s.isUnreadInputDeferred, time: s.unreadAcceptTime}
	case s.isAheadOfRoom() && st.hasBackpressure():
		st.hasDeferredInput = true
		return deferredAcceptance
	}
	return newAcceptance(s.getArrivalTime(now))
}

// hasBackpressure reports whether the room's further input is deferred. While the link is overloaded,
// the input waits for other rooms, so it keeps its deadlines until reading stops at the room's limit.
func (st *stream) hasBackpressure() bool {
	if st.host != nil && st.host.window.IsOverloaded() && !st.isContended && !st.hasDeferredInput {
		return false
	}
	return st.input.hasBackpressure(st.isContended)
}

// isAheadOfRoom reports whether the socket's next input follows an uncommitted frame of its own, or continues a deferred message.
func (s *socket) isAheadOfRoom() bool {
	return s.inputBytes > 0 || s.isUnreadInputDeferred && s.decoder.Buffered() > 0
}

// isFirstFrameUnread reports whether the socket has input that no event represents, and that waits only for other sockets' input.
func (s *socket) isFirstFrameUnread() bool {
	if s.state != socketOpen || s.isDraining() || s.isOpenPending() || s.download.hasRepeatableQueries() {
		return false
	}
	return s.stream.isContended && s.hasUnreadInput && s.inputBytes == 0
}

// recordUnreadInput decides the acceptance of the input that a pause leaves in the kernel.
func (s *socket) recordUnreadInput(now env.Instant) {
	accepted := s.decideAcceptance(now)
	s.hasUnreadInput = true
	s.isUnreadInputDeferred = accepted.isDeferred
	s.unreadAcceptTime = cmp.Or(accepted.time, now)
	s.trackArrivals()
}

// findSendersOfDeferredInput returns the senders of the frames in events, or nil if the stream has no deferred input.
func (st *stream) findSendersOfDeferredInput(events []retainedEvent) map[*socket]bool {
	if !st.hasDeferredInput {
		return nil
	}
	senders := map[*socket]bool{}
	for index := range events {
		if events[index].Kind == protocol.EventFrame {
			senders[events[index].socket] = true
		}
	}
	return senders
}

// markOldestFrames follows answers to senders, and starts the handoff deadline of their next deferred input. It consumes senders.
func (st *stream) markOldestFrames(senders map[*socket]bool, now env.Instant) {
	for s := range senders {
		if s.inputBytes == 0 {
			if s.isUnreadInputDeferred {
				s.unreadAcceptTime = now
			}
			delete(senders, s)
		}
	}
	for index := 0; index < len(st.events) && len(senders) > 0; index++ {
		if event := &st.events[index]; event.Kind == protocol.EventFrame && senders[event.socket] {
			if event.acceptance.isDeferred {
				event.oldestTime = now
			}
			delete(senders, event.socket)
		}
	}
}

// acceptDeferredInput follows the end of backpressure. New input waits behind the deferred input, so that must expire first.
func (st *stream) acceptDeferredInput(now env.Instant) {
	st.hasDeferredInput = false
	for index := range st.events {
		st.events[index].acceptance.acceptIfDeferred(now)
	}
	for _, s := range st.sockets.sockets {
		if s.isUnreadInputDeferred {
			s.isUnreadInputDeferred = false
			s.unreadAcceptTime = now
		}
		if s.backlog != nil {
			s.backlog.acceptChunks(now)
		}
	}
}
