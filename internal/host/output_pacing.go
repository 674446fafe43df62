package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// journal/host-pacing.md has the measurements behind these constants.
const (
	// maxUnpacedWrites exempts a room in which one broadcast causes at most this many writes to links and sockets.
	maxUnpacedWrites = 64
	// roundPerGateway limits a room to 2,500 paced link writes per second.
	roundPerGateway = 400 * time.Microsecond
	// A link's queueing delay above toleratedQueueDelay lengthens the round once per socketsPerQueueDelay sockets.
	toleratedQueueDelay  = 2 * time.Millisecond
	socketsPerQueueDelay = 128
	// A round below minRound would rarely combine two broadcasts. maxRound is the most latency that pacing adds.
	minRound = 5 * time.Millisecond
	maxRound = 80 * time.Millisecond
	// roundGranularity lets the rounds of several streams end in one iteration of the loop.
	roundGranularity = 2 * time.Millisecond
)

// outputPacer limits how often a large room writes to one gateway.
//
// Each write to a gateway causes a packet to each of its sockets, however many frames it carries. After
// a write, the stream therefore holds its output until the end of a round. Held outputs stay in the
// outbox, as they do behind a congested link, so other rooms on the link neither wait for them nor
// release them. Output that arrives after the end of a round leaves at once, and so does the answer to
// the stream's own events. Acknowledgments, joins and the gateway's flow control thus never see the delay.
type outputPacer struct {
	roundEnd  env.Instant
	timer     env.Timer // fires at roundEnd if isHolding
	isHolding bool
	// heldPresence lists the sockets whose current value the gateway lacks.
	heldPresence slicesx.OrderedSet[protocol.SocketKey]
}

// computeRound returns the time between a room's writes to one of its gatewayCount gateways, or zero
// if they are not paced. That gateway has socketCount of the room's sockets, and queueDelay on its link.
func computeRound(gatewayCount, socketCount int, queueDelay time.Duration) time.Duration {
	if gatewayCount*(1+socketCount) <= maxUnpacedWrites {
		return 0
	}
	// The gateway paces the sockets beyond its burst, so counting those here would delay them twice.
	socketTime := time.Duration(min(socketCount, protocol.BurstWriteCount)) * max(queueDelay-toleratedQueueDelay, 0) / socketsPerQueueDelay
	round := time.Duration(gatewayCount) * (roundPerGateway + socketTime)
	if round < minRound {
		return 0
	}
	return min(round, maxRound)
}

// startRound must follow each write of output or presence to the stream's gateway.
func (s *stream) startRound(wasHolding bool) {
	round := computeRound(len(s.room.streams), int(s.socketCount), s.link.GetQueueDelay())
	if round == 0 {
		return
	}
	loop := s.room.host.loop
	if !wasHolding {
		// The first broadcast in a quiet room reaches all gateways at once. A first round of
		// random length spreads their later writes, which would otherwise remain one burst.
		round = time.Duration(loop.Rand().Int64N(int64(round)))
	}
	if s.pacer == nil {
		s.pacer = new(outputPacer)
	}
	roundEnd := loop.Now().Add(round)
	s.pacer.roundEnd = roundEnd - roundEnd%env.Instant(roundGranularity)
}

// holdUntilRoundEnd reports whether the stream's output must wait, and then arranges a later flush.
func (s *stream) holdUntilRoundEnd() bool {
	p, r := s.pacer, s.room
	if p == nil || r.phase != phaseServing {
		return false
	}
	remaining := p.roundEnd.Sub(r.host.loop.Now())
	if remaining <= 0 || s.progress.HasUrgentProgress() {
		return false
	}
	if p.timer == nil {
		p.timer = r.host.loop.AfterFunc(remaining, s.releaseHeldOutput)
	} else if !p.isHolding {
		p.timer.Reset(remaining)
	}
	p.isHolding = true
	return true
}

// stopHolding ends the round of a pacer that holds output, and reports whether it did. p may be nil.
func (p *outputPacer) stopHolding() (wasHolding bool) {
	if p == nil || !p.isHolding {
		return false
	}
	p.timer.Stop()
	p.isHolding = false
	p.roundEnd = 0
	return true
}

// releaseHeldOutput ends the stream's round, if it holds output.
func (s *stream) releaseHeldOutput() {
	if p := s.pacer; p != nil && p.isHolding {
		p.endRound()
		s.flushOutputs()
	}
}

// endRound lets the next flush pass. p may be nil.
func (p *outputPacer) endRound() {
	if p != nil {
		p.roundEnd = 0
	}
}

func (r *room) releaseHeldOutput() {
	for _, s := range r.streams {
		s.releaseHeldOutput()
	}
}

// releaseOutputAboveLimit flushes the streams that would lose waiting output if the outbox were trimmed to limit.
// The other streams stay paced, because one gateway that acknowledges nothing suffices to fill the outbox.
func (r *room) releaseOutputAboveLimit(limit int) {
	for _, s := range r.streams {
		isWaiting := s.isBulkFlushQueued || s.pacer != nil && s.pacer.isHolding
		if isWaiting && r.outbox.CountUnreadBytes(&s.cursor) > limit {
			s.pacer.endRound()
			s.flushOutputsNow()
		}
	}
}

// resetPacer lets the stream's next output leave at once. The stream must have been sent all presence values, or have needsPresence.
func (s *stream) resetPacer() {
	s.pacer.stopHolding()
	s.pacer = nil
}
