package history

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// omission is a frame that an open socket has yet to receive.
type omission struct {
	rule, frame string
	receiver    *socket
	cause       *Record
	// timeout is the silence after which the frame is overdue.
	timeout time.Duration
}

// IsComplete reports whether waiting longer cannot change the verdicts: the open
// sockets have received every frame that is due, or the room has already failed.
func (r *Room) IsComplete() bool {
	_, isFound := r.findFirstOmission()
	return !isFound
}

func (r *Room) findFirstOmission() (omission, bool) {
	if r.hasFailed {
		return omission{}, false
	}
	missing := r.findOmission(func(omission) bool { return true })
	return missing, missing.receiver != nil
}

// measureSilence returns for how long the receiver of missing had received nothing at end.
//
// A version or a reply has a deadline, so only its receiver's silence matters. Presence may be
// delayed for as long as faults last, and only the silence of the whole room shows that they are over.
func (r *Room) measureSilence(missing omission, end *Record) time.Duration {
	s := missing.receiver
	pathDowntime := s.pathDowntime.sumOverlap(r.lastTime, end.Time)
	if missing.cause.Kind == KindSendCursor {
		pathDowntime = max(pathDowntime, r.sockets[missing.cause.Socket].pathDowntime.sumOverlap(r.lastTime, end.Time))
	}
	silence := end.Time - r.lastTime - pathDowntime
	if s.hasJoined() && !s.isSlowReader && missing.cause == r.findDueFrame(s) {
		start := max(missing.cause.Time, s.last.Time, s.transferTime)
		gatewayDowntime := r.gatewayDowntimes[s.gateway]
		downtime := gatewayDowntime.sumOverlap(start, end.Time) + s.pathDowntime.sumOverlapOutside(gatewayDowntime, start, end.Time)
		silence = max(silence, end.Time-start-downtime)
	}
	silence = min(silence, end.Time-min(r.getDueTime(missing.cause), end.Time))
	return silence - getFinalStall(s, end)
}

// getFinalStall returns how long the recorder could not read s before end, which has KindEnd.
func getFinalStall(s *socket, end *Record) time.Duration {
	if stall, isListed := end.SocketStalls[s.number]; isListed {
		return stall
	}
	return end.RecorderStall
}

func (r *Room) observeEnd(record *Record) {
	missing := r.findOmission(func(missing omission) bool { return r.measureSilence(missing, record) > missing.timeout })
	if missing.receiver != nil {
		silence := r.measureSilence(missing, record)
		r.reportViolation(Delivery, missing.rule,
			fmt.Sprintf("socket %d is open and lacks %s after %v of silence", missing.receiver.number, missing.frame, silence.Round(time.Millisecond)),
			&missing.receiver.last, missing.cause, record)
		socketEnd := *record
		socketEnd.RecorderStall = getFinalStall(missing.receiver, record)
		r.checkPause(missing.receiver, &socketEnd)
	}
}

// findOmission returns the first missing frame, in a deterministic order, that satisfies matches. Its receiver is nil if there is none.
func (r *Room) findOmission(matches func(omission) bool) omission {
	if s := r.findSocket(func(s *socket) bool {
		return s.hasJoined() && !s.isSuspended && r.findDueFrame(s) != nil && matches(r.describeDueFrame(s))
	}); s != nil {
		return r.describeDueFrame(s)
	}
	for _, name := range slices.Sorted(maps.Keys(r.presence.peers)) {
		missing, isDue := r.describePeerFrame(r.presence.peers[name])
		if isDue == nil {
			continue
		}
		missing.receiver = r.findSocket(func(s *socket) bool {
			missing.receiver = s
			return !s.isSuspended && isDue(s) && matches(missing)
		})
		if missing.receiver != nil {
			return missing
		}
	}
	return omission{}
}

func (r *Room) describeDueFrame(s *socket) omission {
	cause := r.findDueFrame(s)
	if cause.Socket == s.number {
		return omission{"missing-reply", "a reply", s, cause, r.options.MaxPause}
	}
	return omission{"stale-socket", "an update", s, cause, r.options.MaxPause}
}

// describePeerFrame returns the last frame about p, without a receiver, and a predicate for the sockets that lack it. That is nil if there is no such frame.
func (r *Room) describePeerFrame(p *peer) (missing omission, isDue func(*socket) bool) {
	switch {
	case p.closed != nil:
		return omission{"missing-leave", "a leave", nil, p.closed, r.options.LeaveTimeout}, p.isLeaveDue
	case p.firstLeave != nil:
		return omission{"missing-close", "the close that its peers were told of", nil, p.firstLeave, r.options.MaxPause}, func(s *socket) bool { return s == p.socket }
	case p.cursor.ID != 0 && !p.socket.isSuspended:
		return omission{"stale-cursor", "the latest cursor", nil, &p.cursor, r.options.MaxPause}, p.isCursorDue
	}
	return omission{}, nil
}

// findSocket returns the open socket with the lowest number that satisfies matches, or nil.
func (r *Room) findSocket(matches func(*socket) bool) (found *socket) {
	for _, s := range r.sockets {
		if (found == nil || s.number < found.number) && matches(s) {
			found = s
		}
	}
	return found
}
