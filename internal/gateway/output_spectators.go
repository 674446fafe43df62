package gateway

import (
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A spectator is a socket of a large and costly room that has sent no message recently. While the overload policy has a
// spectator interval, a write to a spectator puts it into its worker's rotation. Its room's rounds skip it from then on, and the
// rotation visits it once per interval, until a visit finds nothing to write. The first output after a pause thus leaves at once.
const (
	// A room is large from minLargeRoomSize sockets, as estimated from those on this gateway.
	minLargeRoomSize = 32
	// A stream is costly once its output exceeds minCostlyRate bytes per second by costBurst of that rate.
	// Each write counts as a further writeOverhead bytes.
	minCostlyRate = 256 << 10
	costBurst     = 500 * time.Millisecond
	writeOverhead = 1 << 10
	// senderDuration is how long after its last message a socket becomes a spectator.
	senderDuration = 2 * time.Second
	// A byte limit exempts a stream's senders only while they are at most 1/senderDivisor of its sockets.
	senderDivisor = 8
	noByteQuota   = math.MaxInt
)

// audience is what a fanout knows about its spectators. A stream whose sockets may lag stays large and
// costly when they leave or its output pauses. The others would otherwise be written all that they lack at once.
type audience struct {
	// debtEndTime is when the output so far would have ended at minCostlyRate.
	debtEndTime env.Instant
	// rotatingCount is the number of sockets with isRotating.
	rotatingCount int32
	isLarge       bool
	// hasManySenders is current only under a byte limit.
	hasManySenders bool
}

// recordSize takes the room's sockets on this gateway, and the number of its gateways.
func (a *audience) recordSize(socketCount, gatewayCount int) {
	a.isLarge = a.isLarge || socketCount*max(gatewayCount, 1) >= minLargeRoomSize
}

// recordOutput takes a write of byteCount bytes that each of socketCount sockets needs.
func (a *audience) recordOutput(now env.Instant, socketCount, byteCount int) {
	cost := time.Duration(socketCount*(byteCount+writeOverhead)) * (time.Second / minCostlyRate)
	a.debtEndTime = min(max(a.debtEndTime, now).Add(cost), now.Add(costBurst+protocol.StallTimeout))
}

func (a *audience) isCostly(now env.Instant) bool { return a.debtEndTime > now.Add(costBurst) }

// viewer is what a socket's output depends on in a large room.
type viewer struct {
	senderEndTime env.Instant
	isRotating    bool // it is in worker.rotation
	// isInPresencePass says that a full buffer has interrupted the values that presenceBudget has admitted.
	isInPresencePass bool
	presenceBudget   pacing.PresenceBudget
	// stalls is nil unless the connection has been blocked since the socket last caught up.
	stalls *overload.Stalls
}

func (v *viewer) recordMessage(now env.Instant) { v.senderEndTime = now.Add(senderDuration) }
func (v *viewer) isSender(now env.Instant) bool { return now < v.senderEndTime }

// recordBlocking follows each change between a connection that buffers output and one that does not.
func (v *viewer) recordBlocking(isBlocked bool, now env.Instant) {
	if !isBlocked {
		v.stalls.RecordEnd(now)
		return
	}
	if v.stalls == nil {
		v.stalls = new(overload.Stalls)
	}
	v.stalls.RecordStart(now)
}

// countSenders follows each round, which has already visited every socket.
func (f *fanout) countSenders() {
	if !f.worker.overload.IsLimitingBytes() {
		return
	}
	now, senderCount := f.worker.loop.Now(), 0
	for _, s := range f.sockets.sockets {
		if s.viewer.isSender(now) {
			senderCount++
		}
	}
	f.audience.hasManySenders = senderCount*senderDivisor > f.sockets.Len()
}

// isSpectator includes the senders of a stream that has too many of them for the byte limit.
func (s *socket) isSpectator() bool {
	st, w := s.stream, s.stream.worker
	if w.overload.GetSpectatorInterval() == 0 || s.state != socketOpen || !st.audience.isCostly(w.loop.Now()) {
		return false
	}
	return !s.viewer.isSender(w.loop.Now()) || w.overload.IsLimitingBytes() && st.audience.hasManySenders
}

// visitForRoom is a visit by the socket's fanout. hasOwnOutput says that the socket was dirty.
func (s *socket) visitForRoom(hasOwnOutput bool) pacing.Visit {
	switch isLimited := s.stream.worker.overload.IsLimitingBytes(); {
	case hasOwnOutput && s.isTransferRequested(): // The request follows all that the socket lacks, which the policy has allowed for.
		return s.flushOutput()
	case !s.viewer.isRotating || !s.isSpectator():
		return s.flushAndRotate()
	case isLimited && hasOwnOutput:
		return s.flushOutputUpTo(0)
	case !isLimited && (hasOwnOutput || s.getQueuedBytes() > maxRoundBytes):
		// A larger write would save nothing, and the round must show when the room outruns the gateway.
		return s.flushAndRotate()
	default:
		return pacing.Visit{}
	}
}

// visitForRotation is a visit by the worker's rotation, which has removed the socket.
func (s *socket) visitForRotation() pacing.Visit {
	s.viewer.isRotating = false
	s.stream.audience.rotatingCount--
	visit := s.flushAndRotate()
	s.stream.trimLog()
	return visit
}

// flushAndRotate writes the socket's output, or its quota of that, and leaves a spectator's next output to the rotation.
func (s *socket) flushAndRotate() pacing.Visit {
	st, w := s.stream, s.stream.worker
	isSpectator, byteQuota := s.isSpectator(), noByteQuota
	if isSpectator && w.overload.IsLimitingBytes() {
		byteQuota = w.overload.GetByteQuota(w.rotation.CountSockets())
	}
	visit := s.flushOutputUpTo(byteQuota)
	if visit.WriteCount == 0 || !st.audience.isLarge || !st.audience.isCostly(w.loop.Now()) {
		return visit
	}
	w.overload.RecordLargeRoomOutput(visit.ByteCount)
	if visit.ByteCount >= byteQuota {
		s.checkLag()
	}
	if isSpectator && s.state == socketOpen && !s.viewer.isRotating {
		s.viewer.isRotating = true
		st.audience.rotatingCount++
		w.rotation.AddSocket(s)
	}
	return visit
}

// checkLag follows a write that has used the socket's quota.
func (s *socket) checkLag() {
	log, w := &s.stream.log, s.stream.worker
	if s.logIndex >= log.GetEndIndex() {
		return
	}
	if w.overload.RecordLag(s.id, s.viewer.stalls.MeasureLag(log.GetEntry(s.logIndex).arrivalTime, w.loop.Now())) {
		s.recordDeadlineClose(deadlineOutputLag)
		s.abortOutput(closeOutputLag)
	}
}
