package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxConfirmationAge is the age of a link's last confirmation from which its streams are unconfirmed.
// It leaves a sweep to notice that before their earliest deadline. An idle link reaches about half of it.
const maxConfirmationAge = minHandoffLimit - sweepInterval

// clockSampleBackoff makes clock samples frequent at first, because the handshake delays the first ones.
var clockSampleBackoff = flow.Backoff{Min: sweepInterval, Max: 8 * time.Second}

// confirmationTracker follows the [protocol.Confirmation] messages of one link.
//
// Late confirmations never reset the link. A new connection would add a handshake and a replay
// to a host that is already behind. The link's streams become unconfirmed instead, until the
// link catches up, the controller removes the host, or the handoff deadline closes their clients.
type confirmationTracker struct {
	// confirmedTime is zero before the first confirmation.
	confirmedTime env.Instant
	// useTime is when an unused link got a stream, or zero after the next confirmation. A host confirms only links with streams.
	useTime          env.Instant
	storeOutageStart env.Instant // zero while the host reaches its stores
	wasLate          bool        // when the link's streams were last updated
	nextSampleTime   env.Instant
	sampleInterval   time.Duration
}

func (c *confirmationTracker) hasStoreOutage() bool { return c.storeOutageStart != 0 }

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
	if c.confirmedTime == 0 {
		return h.link.LastReceived()
	}
	return min(max(c.confirmedTime, c.useTime), h.link.LastReceived())
}

func (h *hostLink) sendClockSample(now env.Instant) {
	if h.confirmation.takeSample(now) {
		h.link.Send(&protocol.ClockSample{Time: int64(now)})
	}
}

func (h *hostLink) handleConfirmation(message *protocol.Confirmation) {
	c := &h.confirmation
	c.confirmedTime = env.Instant(message.Time)
	c.useTime = 0
	if c.wasLate {
		h.updateOwnerStates(h.worker.loop.Now())
	}
	if message.StoreOutageMilliseconds == 0 {
		c.storeOutageStart = 0
	} else {
		h.recordStoreOutage(c.confirmedTime.Add(-time.Duration(message.StoreOutageMilliseconds) * time.Millisecond))
	}
}

// recordStoreOutage gives the link's waiting events the handoff deadline, counted from outageStart.
func (h *hostLink) recordStoreOutage(outageStart env.Instant) {
	isOutageNew := !h.confirmation.hasStoreOutage()
	h.confirmation.storeOutageStart = outageStart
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

// updateOwnerStates tells the link's streams whether their owner is confirmed.
func (h *hostLink) updateOwnerStates(now env.Instant) {
	confirmedTime := h.getConfirmedTime()
	isLate := now.Sub(confirmedTime) >= maxConfirmationAge
	if !isLate && !h.confirmation.wasLate {
		return
	}
	h.confirmation.wasLate = isLate
	for _, st := range h.streams {
		if isLate {
			st.handoff.recordLateConfirmation(confirmedTime)
			st.startTicking()
		} else {
			st.handoff.recordTimelyConfirmation()
		}
	}
}

func (w *worker) checkConfirmations(now env.Instant) {
	for _, incarnation := range slices.Sorted(maps.Keys(w.hosts)) {
		if h := w.hosts[incarnation]; h.link != nil {
			h.updateOwnerStates(now)
			h.updateKeepalives(now)
			h.sendClockSample(now)
		}
	}
}
