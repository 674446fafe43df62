package host

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxOutputWait bounds the time for which output waits for a congested link.
// A gateway lets the link add the handoff deadline to that, or else what remains of the stall timeout.
const maxOutputWait = protocol.StallTimeout - protocol.HandoffDeadline

// transferReplyTimeout is how long the streams of a room stay attached while its transfer has no reply.
const transferReplyTimeout = 200 * time.Millisecond

// sendConfirmation adds no packet, because the link's next write or keepalive carries the message.
func (g *gatewayLink) sendConfirmation() {
	if g.clock.HasSamples() {
		g.SendLazily(g.buildConfirmation())
	}
}

func (g *gatewayLink) sendConfirmationNow() {
	if g.clock.HasSamples() {
		g.Send(g.buildConfirmation())
	}
}

func (g *gatewayLink) buildConfirmation() *protocol.Confirmation {
	h := g.host
	message := &protocol.Confirmation{Time: int64(g.clock.ConvertTime(h.contact.getOwnershipTime(h.loop.Now())))}
	if g.oldestOutputTime != 0 {
		message.OutputWaitMilliseconds = uint32(h.loop.Now().Sub(g.oldestOutputTime).Milliseconds())
	}
	if h.hasController() {
		duration := min(h.store.GetOutageDuration(), h.loop.Now().Sub(h.contact.lastWithoutController))
		message.StoreOutageMilliseconds = uint32(duration.Milliseconds())
	}
	return message
}

// OnKeepalive implements link.KeepaliveHandler. The confirmation of the last tick can be a whole tick old.
func (g *gatewayLink) OnKeepalive(*link.Link) {
	if g.hasStreams() {
		g.sendConfirmation()
	}
}

// detachUnansweredTransfers starts the handoff deadline of each room that may have moved without the host's
// knowledge, because the store can apply a transfer whose reply is lost. The gateways attach again, and get
// an answer once the outcome is known. The confirmations of the host's other rooms are not affected.
func (h *Host) detachUnansweredTransfers(now env.Instant) {
	for _, r := range h.mover.leaving.Items {
		m := r.outgoing
		if m == nil || m.step != stepTransfer || now.Sub(m.stepStart) < transferReplyTimeout {
			continue
		}
		r.detachStreams(m.stepStart)
	}
}

// detachStreams makes the room's gateways attach again, under a handoff deadline that counts from confirmedTime at the latest.
func (r *room) detachStreams(confirmedTime env.Instant) {
	for _, s := range r.streams {
		detach := protocol.Detach{Reason: protocol.DetachRetry}
		if s.isAttached() && s.link.clock.HasSamples() {
			detach.ConfirmedTime = int64(s.link.clock.ConvertTime(confirmedTime))
		}
		s.detachLink(detach)
	}
}

func (g *gatewayLink) hasStreams() bool { return len(g.streams)+len(g.waiting) > 0 }

func (g *gatewayLink) handleTick(now env.Instant) {
	g.oldestOutputTime = 0
	for _, s := range g.blockedStreams {
		if s.link != g {
			continue
		}
		outputWait := s.room.outbox.GetUnreadAge(&s.cursor, now)
		g.oldestOutputTime = min(cmp.Or(g.oldestOutputTime, now), now.Add(-outputWait))
		if outputWait > maxOutputWait {
			s.reportLostOutput()
		}
	}
	if g.hasStreams() {
		g.sendConfirmation()
	}
}
