package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxConfirmationAge is the age of a link's last confirmation from which its streams are unconfirmed.
// It leaves a sweep to notice that before their earliest deadline. An idle link reaches about half of it.
const maxConfirmationAge = deadline.MinHandoffLimit - sweepInterval

// clockSampleBackoff makes clock samples frequent at first, because the handshake delays the first ones.
var clockSampleBackoff = flow.Backoff{Min: sweepInterval, Max: 8 * time.Second}

// confirmationTracker follows the [protocol.Confirmation] messages of one link. With each, the host states a time on the
// gateway's clock until which it owned the rooms of the link's streams. The invariant is that only a confirmation advances
// that time, and other traffic does not: a host that is cut off together with the gateway keeps sending, while its rooms move.
//
// Suppose that a saturated host delivers its confirmation of 1.0 s at 2.2 s. From 1.9 s on, the link's streams are unconfirmed.
// They stay so until the link catches up, the controller removes the host, or a deadline closes their clients.
// The link is never reset for that, because a new connection would add a handshake and a replay to a host that is already behind.
type confirmationTracker struct {
	// confirmedTime is valid if hasConfirmation is set.
	hasConfirmation bool
	confirmedTime   env.Instant
	// advanceTime is when a confirmation last raised confirmedTime.
	advanceTime env.Instant
	// useTime is when the link last got its first stream. isNewlyUsed is set from then until the next confirmation.
	isNewlyUsed bool
	useTime     env.Instant
	// hasStoreOutage says that the host has not reached one of its stores since storeOutageStart.
	hasStoreOutage   bool
	storeOutageStart env.Instant
	// outputWait is the last [protocol.Confirmation.OutputWaitMilliseconds].
	outputWait time.Duration
	// wasLate says that the link's streams were last told that their owner is unconfirmed.
	wasLate bool

	nextSampleTime env.Instant
	sampleInterval time.Duration
}

// recordFirstStream notes that a link without streams has got one.
func (c *confirmationTracker) recordFirstStream(now env.Instant) {
	c.isNewlyUsed = true
	c.useTime = now
}

func (c *confirmationTracker) recordConfirmation(confirmedTime, now env.Instant) {
	if confirmedTime > c.confirmedTime {
		c.advanceTime = now
	}
	c.hasConfirmation = true
	c.confirmedTime = confirmedTime
	c.isNewlyUsed = false
}

func (c *confirmationTracker) recordStoreOutage(outageStart env.Instant) {
	c.hasStoreOutage = true
	c.storeOutageStart = outageStart
}

func (c *confirmationTracker) recordStoreContact() { c.hasStoreOutage = false }

// skipUnusedTime returns the start of a wait for the host, without the time in which the link had no stream. A host confirms no such link.
func (c *confirmationTracker) skipUnusedTime(waitStart env.Instant) env.Instant {
	if c.isNewlyUsed {
		return max(waitStart, c.useTime)
	}
	return waitStart
}

// takeSample reports whether a clock sample is due.
func (c *confirmationTracker) takeSample(now env.Instant) bool {
	if now < c.nextSampleTime {
		return false
	}
	c.sampleInterval = clockSampleBackoff.DoubleDelay(c.sampleInterval)
	c.nextSampleTime = now.Add(c.sampleInterval)
	return true
}

// getConfirmedTime returns the time until which the link's attached streams are known to have had their owner.
func (h *hostLink) getConfirmedTime() env.Instant {
	c := &h.confirmation
	if !c.hasConfirmation {
		return h.link.LastReceived()
	}
	return min(c.skipUnusedTime(c.confirmedTime), h.link.LastReceived())
}

func (h *hostLink) sendClockSample(now env.Instant) {
	c := &h.confirmation
	// Further samples would only wait for the handshake, and use up the short intervals.
	if (c.sampleInterval == 0 || h.isEstablished()) && c.takeSample(now) {
		h.link.Send(&protocol.ClockSample{Time: int64(now)})
	}
}

// prepareFirstStream precedes the Attach of a link without streams. The host answers that with a
// confirmation, which would be as old as a slow handshake if the host had only the sample of the dial.
func (h *hostLink) prepareFirstStream(now env.Instant) {
	h.confirmation.recordFirstStream(now)
	if !h.confirmation.hasConfirmation {
		h.link.SendLazily(&protocol.ClockSample{Time: int64(now)})
	}
}

func (h *hostLink) handleConfirmation(message *protocol.Confirmation) {
	c := &h.confirmation
	c.recordConfirmation(env.Instant(message.Time), h.worker.loop.Now())
	h.lostLagStart = 0
	c.outputWait = time.Duration(message.OutputWaitMilliseconds) * time.Millisecond
	if c.wasLate {
		h.updateOwnerStates(h.worker.loop.Now())
	}
	if message.StoreOutageMilliseconds == 0 {
		c.recordStoreContact()
	} else {
		h.handleStoreOutage(c.confirmedTime.Add(-time.Duration(message.StoreOutageMilliseconds) * time.Millisecond))
	}
}

// handleStoreOutage gives the link's waiting events the handoff deadline, counted from outageStart.
func (h *hostLink) handleStoreOutage(outageStart env.Instant) {
	isOutageNew := !h.confirmation.hasStoreOutage
	h.confirmation.recordStoreOutage(outageStart)
	for _, st := range h.streams {
		if len(st.events) > 0 {
			st.expiry.recordWait(outageStart)
			if isOutageNew {
				st.expiry.recordNewCause()
			}
			st.startTicking()
		}
	}
}

// getMaxConfirmationAge returns the age of the link's confirmation from which its streams are unconfirmed.
//
// Sockets close early so that all Close frames of a lost host or zone arrive in time. A link whose confirmations still advance is only
// behind. If it counted as lost, a delay of 1 s on most links would close every socket, and their rejoins would sustain that delay.
// So is each link of a congested machine, whose Close frames would wait in the same queue as the confirmations.
//
// A machine whose network delivers nothing cannot close a socket. It reads the confirmations that the stall has delayed before it judges
// them. A room that has moved meanwhile still closes at once, because its handoff counts from the last confirmation before its Detach.
func (h *hostLink) getMaxConfirmationAge(now env.Instant) time.Duration {
	c := &h.confirmation
	if h.worker.overload.IsNetworkStalled(now) {
		return stallLimit
	}
	if c.hasConfirmation && (now.Sub(c.advanceTime) < laggingHostThreshold || h.worker.overload.IsMachineCongested(now)) {
		return h.worker.closeSlack.GetMaxLimit() - sweepInterval
	}
	return maxConfirmationAge
}

// updateOwnerStates tells the link's streams whether their owner is confirmed.
func (h *hostLink) updateOwnerStates(now env.Instant) {
	confirmedTime := h.getConfirmedTime()
	isLate := now.Sub(confirmedTime) >= h.getMaxConfirmationAge(now)
	if !isLate && !h.confirmation.wasLate {
		return
	}
	h.confirmation.wasLate = isLate
	for _, st := range h.streams {
		if isLate {
			st.recordOutputWait()
			st.handoff.RecordLateConfirmation(confirmedTime)
			st.startTicking()
		} else {
			st.handoff.RecordTimelyConfirmation()
		}
	}
}

func (w *worker) checkConfirmations(now env.Instant) {
	for _, incarnation := range slices.Sorted(maps.Keys(w.hosts)) {
		h := w.hosts[incarnation]
		if !h.isNeeded(now) {
			h.lostLagStart = 0
		}
		if h.link != nil {
			h.updateOwnerStates(now)
			h.updateKeepalives(now)
			h.sendClockSample(now)
			h.offerMirror()
		}
	}
}
