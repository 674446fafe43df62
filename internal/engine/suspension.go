package engine

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A socket whose client can resume is suspended, and not closed, when its connection is lost. It keeps its record and its
// address, so the application and the room's outputs treat it like any other. No gateway delivers those outputs.
//
// The invariant is that a suspended socket has exactly one timer, and is counted in roomRecord.suspendedCount.
// Suppose that its client resumes in time. The rebind removes that timer, and the host replays the outputs. Otherwise the
// timer closes the socket, or a resume that gets no replay does.

const (
	// MaxResumeGracePeriod is the counterpart of roomd.MaxResumeGracePeriod, which documents it.
	MaxResumeGracePeriod = 5 * time.Minute
	// maxSuspensionsPerTurn bounds a turn of a stream's end.
	maxSuspensionsPerTurn = 256
)

var connectionLostStatus = CloseStatus{Code: CloseAbnormal}

func (s *socketState) isSuspended() bool { return s.record.suspensionEnd != 0 }

func (s *socketState) getSuspensionTimer() timer {
	return timer{s.record.suspensionEnd, timerSuspension, s.address.toKey()}
}

// canResume reports whether the socket outlives its connection. A restore or a forced recovery leaves it without a session.
func (s *socketState) canResume() bool {
	if !s.record.canReplay || s.room.definition.ResumeGracePeriod == 0 || s.record.rebindCount == protocol.MaxRebindCount {
		return false
	}
	session, _ := s.room.readSession(s.record.sessionKey)
	return session.socketKey == s.address.toKey()
}

func (s *socketState) beginSuspension() {
	r := s.room
	s.record.suspensionEnd = r.turn.getUnixMilli() + r.definition.ResumeGracePeriod.Milliseconds()
	s.saveRecord()
	r.addTimer(s.getSuspensionTimer())
	r.record.suspendedCount++
	r.turn.hasSuspendedSocket, r.turn.changesReplayNeed = true, true
}

// endSuspension precedes the rebind or the removal of the socket's record.
func (s *socketState) endSuspension() {
	if r := s.room; s.isSuspended() {
		r.deleteTimer(s.getSuspensionTimer())
		s.record.suspensionEnd = 0
		r.record.suspendedCount--
		r.turn.changesReplayNeed = true
	}
}

// limitSuspensions begins each suspension again whose end is over one grace period away, as it is after a step back of the
// wall clock, or a move from a host whose clock was ahead. The host requests this with an alarm for which no timer is due.
// startKey is empty, or the subject of a timerSuspensionSweep.
func (r *room) limitSuspensions(startKey string) {
	if r.record.suspendedCount == 0 {
		return
	}
	latestEnd := r.turn.getUnixMilli() + r.definition.ResumeGracePeriod.Milliseconds()
	var lateTimers []timer
	for key := range r.cache.Ascend(max(startKey, timer{time: latestEnd + 1}.toKey()), getPrefixEnd(timerPrefix)) {
		if late := parseTimerKey(key); late.kind == timerSuspension {
			if lateTimers = append(lateTimers, late); len(lateTimers) > maxSuspensionsPerTurn {
				break
			}
		}
	}
	for index, late := range lateTimers {
		if index == maxSuspensionsPerTurn {
			r.addTimer(timer{alwaysDue, timerSuspensionSweep, late.toKey()})
		} else if socket := r.findSocket(parseSocketKey(late.subject)); socket != nil {
			socket.endSuspension()
			socket.beginSuspension()
		}
	}
}

// closeSuspendedSocket handles a timerSuspension.
func (r *room) closeSuspendedSocket(key string) {
	if socket := r.findSocket(parseSocketKey(key)); socket != nil {
		socket.removeRecord(connectionLostStatus)
	}
}

// disconnectStream closes one socket of the streams that event ends, or suspends several.
func (r *room) disconnectStream(event *app.Event) {
	if event.Gateway == protocol.SuspensionStream.Gateway {
		r.closeSocketWithoutSession()
		return
	}
	suspensionCount := 0
	gatewayPrefix := socketPrefix + encodeUint64(uint64(event.Gateway))
	end := getPrefixEnd(gatewayPrefix + encodeUint64(uint64(event.Stream)))
	for key := range r.cache.Ascend(min(max(gatewayPrefix, r.lastSuspendedKeys[event.Gateway]), end), end) {
		switch socket := r.findSocket(parseSocketKey(key)); {
		case socket.isSuspended():
			if r.lastSuspendedKeys == nil {
				r.lastSuspendedKeys = map[protocol.Incarnation]string{}
			}
			r.lastSuspendedKeys[event.Gateway] = key
		case !socket.canResume():
			socket.removeRecord(connectionLostStatus)
			return
		default:
			socket.beginSuspension()
			if suspensionCount++; suspensionCount == maxSuspensionsPerTurn {
				return
			}
		}
	}
	delete(r.lastSuspendedKeys, event.Gateway)
}

// closeSocketWithoutSession closes the first suspended socket whose session a restore or a forced recovery has deleted.
func (r *room) closeSocketWithoutSession() {
	for key := range r.scanPrefix(timerPrefix) {
		if suspension := parseTimerKey(key); suspension.kind == timerSuspension {
			if socket := r.findSocket(parseSocketKey(suspension.subject)); socket != nil && !socket.canResume() {
				socket.removeRecord(connectionLostStatus)
				return
			}
		}
	}
}

// tryReplay continues the socket of a resume with a cursor, and reports whether it has. The old connection may still seem open.
func (r *room) tryReplay(event *app.Event) bool {
	request := event.Input.Request
	if !event.CanReplay {
		return false
	}
	// A new owner may lack a presence value that the client has, and would then derive no departure from it.
	if r.definition.hasDepartures && request.Cursor.Epoch != r.config.Epoch {
		return false
	}
	socket := r.findReplacedSocket(request, request.Cursor.Connection)
	if socket == nil || !socket.canResume() {
		return false
	}
	socket.rebindTo(event, request.Cursor)
	return true
}

func (r *room) getReplayNeed() app.ReplayNeed {
	if r.record.suspendedCount > 0 {
		return app.ReplayForSuspendedSockets
	}
	return app.ReplayForConnectedSockets
}
