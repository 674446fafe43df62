package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const maxTimeoutExtension = 8 * time.Second

// Health returns the monitor that receives the samples of the endpoint's links.
func (e *Endpoint) Health() *peerhealth.Monitor { return e.health }

// SetHealth replaces the monitor, so that the endpoints of one node can share one.
func (e *Endpoint) SetHealth(monitor *peerhealth.Monitor) { e.health = monitor }

// SetCongested says whether the endpoint's own machine delays its packets. Its links then have the longest timeout, and start
// no test of their paths. Their silence says nothing about their peers, and new connections would wait in the same queue.
func (e *Endpoint) SetCongested(isCongested bool) { e.isCongested = isCongested }

// SetLinearRetransmission applies [env.SetLinearRetransmission] to what this end sends.
func (l *Link) SetLinearRetransmission() {
	l.hasLinearRetransmission = true
	env.SetLinearRetransmission(l.transport)
}

// getTimeoutExtension returns the link's round trip, which begins as the age of its handshake. A slow
// peer is reachable but overloaded, and a redial would only cost it another TLS handshake.
func (l *Link) getTimeoutExtension() time.Duration {
	if l.endpoint.isCongested {
		return maxTimeoutExtension
	}
	return min(l.prober.SmoothedRoundTrip, maxTimeoutExtension)
}

// GetQueueDelay returns by how much the latest round trip exceeded the shortest one.
func (l *Link) GetQueueDelay() time.Duration { return l.prober.LatestRoundTrip - l.prober.MinRoundTrip }

// scheduleProbe accounts for one tick. Bulk links are not probed, because their own backlog delays them.
func (l *Link) scheduleProbe() {
	now := l.endpoint.loop.Now()
	if now > l.roundTripExpiry {
		l.lastRoundTrip = 0
	}
	if l.IsEstablished() {
		l.isProbeDue = l.class != protocol.ClassBulk
	} else if !l.conn.IsConnecting() {
		l.prober.SmoothedRoundTrip += tickInterval // the wait for the peer's Hello is the first round trip
		if !l.isRelayed {
			l.recordRoundTrip(now.Sub(l.lastReceived))
		}
	}
}

func (l *Link) recordRoundTrip(roundTrip time.Duration) {
	l.lastRoundTrip, l.roundTripExpiry = roundTrip, l.endpoint.loop.Now().Add(maxTimeoutExtension)
}

func (l *Link) appendProbe() {
	l.isProbeDue = false
	probe := &l.endpoint.scratch.sentProbe
	*probe = l.prober.BuildProbe(l.endpoint.loop.Now(), env.CountSegments(l.transport))
	probe.ReceivedCount = uint32(l.decoder.messageCount)
	probe.Period = l.endpoint.loop.GetPeriod()
	l.appendMessage(probe)
}

func (l *Link) handleProbe(probe *protocol.Probe) {
	l.receipts.recordReceipt(probe.ReceivedCount)
	sample := l.prober.HandleProbe(l.endpoint.loop.Now(), l.endpoint.loop.GetPeriod(), probe)
	if sample.RoundTrip > 0 {
		l.recordRoundTrip(sample.RoundTrip)
	}
	l.endpoint.health.AddSample(l.peer, sample)
	// On a lossy machine, two losses of a segment are common. With exponential backoff they would delay it beyond the link's replacement.
	if !l.hasLinearRetransmission && l.class == protocol.ClassData && l.endpoint.health.IsLossy() {
		l.SetLinearRetransmission()
	}
}
