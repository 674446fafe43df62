package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// unreachableHostThreshold is above the keepalive interval of a link with streams.
	unreachableHostThreshold = 600 * time.Millisecond
	// laggingHostThreshold is the age of a confirmation at which its host is reported. On an idle link, a healthy host's
	// confirmation gets 400 ms old, because it waits for a keepalive. The rest of the handoff deadline is for a takeover.
	laggingHostThreshold = 700 * time.Millisecond
	// maxLagAllowance bounds what the gateway's own queues add to that threshold, so that a takeover still fits.
	maxLagAllowance = 300 * time.Millisecond
	// From maxTakeoverLag on, a report, an eviction and a takeover no longer fit into the handoff deadline.
	maxTakeoverLag = 1500 * time.Millisecond
	// A link that delivers gets the whole allowance, unless an event has waited for minEventWait.
	// On an idle link, a short queue reaches laggingHostThreshold, and then delays no client.
	minEventWait = 500 * time.Millisecond
	// awaitedHostThreshold is the wait of an event from which a slow host's eviction costs its clients less than its drain.
	awaitedHostThreshold = 400 * time.Millisecond
)

// hostEvidence lists the hosts that a gateway waits for. The controller compares the lists of all gateways.
type hostEvidence struct {
	// unreachable hosts deliver nothing. lagging hosts deliver nothing, or only what has queued for long.
	unreachable, lagging []protocol.Incarnation
	// awaited is [protocol.Report.AwaitedHosts].
	awaited []protocol.Incarnation
	// unconfirmed is [protocol.Heartbeat.UnconfirmedHosts].
	unconfirmed []protocol.Incarnation
}

func (w *worker) collectHostEvidence(now env.Instant) (evidence hostEvidence) {
	threshold := laggingHostThreshold + min(2*w.endpoint.Health().GetTypicalDelay(), maxLagAllowance)
	for incarnation, host := range w.hosts {
		if host.isNeededAndUnreachable(now) {
			evidence.unreachable = append(evidence.unreachable, incarnation)
		}
		if host.isLagging(now, threshold) {
			evidence.lagging = append(evidence.lagging, incarnation)
		}
		if host.needsRelayedConfirmation(now) {
			evidence.unconfirmed = append(evidence.unconfirmed, incarnation)
		}
	}
	slices.Sort(evidence.lagging)
	for _, st := range w.busyStreams {
		if st.host != nil && st.getEventWait(now) >= awaitedHostThreshold && !slices.Contains(evidence.awaited, st.host.incarnation) {
			evidence.awaited = append(evidence.awaited, st.host.incarnation)
		}
	}
	return evidence
}

// getEventWait returns the time since the stream's oldest event was accepted, or zero.
func (st *stream) getEventWait(now env.Instant) time.Duration {
	if len(st.events) == 0 {
		return 0
	}
	return now.Sub(st.events[0].acceptance.getTimeOr(now))
}

// isLagging reports whether either direction of the link is late: the host's confirmations, or its receipts.
// Handshakes come in bursts, whose length says little about a host. Before its first confirmation, a link therefore counts
// only if it is established and has a stream whose handoff deadline is running, as after the return from a relay to a slow path.
// The lag of a lost link continues until the next one has a confirmation, or else dropping a stalled link would clear its host.
func (h *hostLink) isLagging(now env.Instant, threshold time.Duration) bool {
	if h.lostLagStart != 0 && !h.isPastTakeover(now) {
		return now.Sub(h.lostLagStart) > threshold
	}
	c := &h.confirmation
	hasDeadline := func(st *stream) bool { return st.handoff.IsDeadlineRunning() }
	if len(h.streams) == 0 || !c.hasConfirmation && (!h.isEstablished() || !slices.ContainsFunc(h.streams, hasDeadline)) {
		return false
	}
	waitStart := c.useTime
	if c.hasConfirmation {
		waitStart = c.skipUnusedTime(min(c.confirmedTime, cmp.Or(h.link.GetOldestUnreceivedTime(), now)))
	}
	lag := now.Sub(waitStart)
	hasWaitingEvent := func(st *stream) bool { return st.getEventWait(now) >= minEventWait }
	if lag <= threshold {
		return false
	}
	isSilent := now.Sub(h.link.LastReceived()) > threshold
	return isSilent || lag > laggingHostThreshold+maxLagAllowance || slices.ContainsFunc(h.streams, hasWaitingEvent)
}

// isPastTakeover reports whether a lost link's sockets can still wait for their host, although an eviction would now close them.
// When many hosts stall briefly, the last one to recover would otherwise look faulty.
func (h *hostLink) isPastTakeover(now env.Instant) bool {
	_, isFresh := h.findRelayedConfirmation(now)
	lag := now.Sub(h.lostLagStart)
	return isFresh && lag > maxTakeoverLag && lag < stallLimit
}

// addEvidence merges the evidence of another worker.
func (e *hostEvidence) addEvidence(other hostEvidence) {
	mergeLists := func(a, b []protocol.Incarnation) []protocol.Incarnation {
		return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
	}
	e.unreachable = mergeLists(e.unreachable, other.unreachable)
	e.lagging = mergeLists(e.lagging, other.lagging)
	e.awaited = mergeLists(e.awaited, other.awaited)
	e.unconfirmed = mergeLists(e.unconfirmed, other.unconfirmed)
}
