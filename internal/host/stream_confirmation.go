package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxOutputWait bounds the time for which output waits for a congested link.
// The link adds less than the handoff deadline, so a gateway lags by less than the stall timeout.
const maxOutputWait = protocol.StallTimeout - protocol.HandoffDeadline

// transferReplyTimeout is how long the streams of a room stay attached while its transfer has no reply.
const transferReplyTimeout = 200 * time.Millisecond

// clockPeriod is long enough that a queue of some seconds does not delay all samples of two periods.
const clockPeriod = 16 * time.Second

// remoteClock converts instants to lower bounds on a peer's clock. It uses the least delayed sample
// of the current and the previous clockPeriod. Older ones would accumulate the drift between the clocks.
type remoteClock struct {
	offsets     [2]env.Instant
	periodStart env.Instant
	hasSamples  bool
}

func (c *remoteClock) addSample(remoteTime, now env.Instant) {
	switch offset := remoteTime - now; {
	case !c.hasSamples:
		*c = remoteClock{offsets: [...]env.Instant{offset, offset}, periodStart: now, hasSamples: true}
	case now.Sub(c.periodStart) >= clockPeriod:
		c.offsets, c.periodStart = [...]env.Instant{c.offsets[1], offset}, now
	default:
		c.offsets[1] = max(c.offsets[1], offset)
	}
}

func (c *remoteClock) convertTime(local env.Instant) env.Instant {
	return local + max(c.offsets[0], c.offsets[1])
}

// sendConfirmation adds no packet, because the link's next write or keepalive carries the message.
func (g *gatewayLink) sendConfirmation() {
	if g.clock.hasSamples {
		g.SendLazily(g.buildConfirmation())
	}
}

func (g *gatewayLink) sendConfirmationNow() {
	if g.clock.hasSamples {
		g.Send(g.buildConfirmation())
	}
}

func (g *gatewayLink) buildConfirmation() *protocol.Confirmation {
	h := g.host
	message := &protocol.Confirmation{Time: int64(g.clock.convertTime(h.contact.getOwnershipTime(h.loop.Now())))}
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
		if s.isAttached() && s.link.clock.hasSamples {
			detach.ConfirmedTime = int64(s.link.clock.convertTime(confirmedTime))
		}
		s.detachLink(detach)
	}
}

func (g *gatewayLink) hasStreams() bool { return len(g.streams)+len(g.waiting) > 0 }

func (g *gatewayLink) handleTick(now env.Instant) {
	for _, s := range g.blockedStreams {
		if s.link == g && s.room.outbox.GetUnreadAge(&s.cursor, now) > maxOutputWait {
			s.reportLostOutput()
		}
	}
	if g.hasStreams() {
		g.sendConfirmation()
	}
}
