package simenv

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// pendingAck is the acknowledgment of one write.
type pendingAck struct {
	endOffset uint64
	arrival   env.Instant
}

func (c *conn) getRouteDelays() (roundTrip, returnDelay time.Duration) {
	returnDelay = c.network.getLatency(route{c.route.to, c.route.from}).Min
	return c.network.getLatency(c.route).Min + returnDelay, returnDelay
}

// expectAck accounts for s, which the peer's kernel acknowledges on arrival, whether or not the peer reads.
func (c *conn) expectAck(s *segment) {
	roundTrip, returnDelay := c.getRouteDelays()
	if c.status.WrittenBytes == 0 || roundTrip < c.status.MinRoundTrip {
		c.status.MinRoundTrip = roundTrip
	}
	c.applyAcks()
	c.status.WrittenBytes += uint64(len(s.data))
	c.pendingAcks = append(c.pendingAcks, pendingAck{c.status.WrittenBytes, s.arrival.Add(returnDelay)})
}

func (c *conn) applyAcks() {
	isBlocked := c.network.blocked[c.route] || c.network.blocked[route{c.route.to, c.route.from}]
	for len(c.pendingAcks) > 0 && c.pendingAcks[0].arrival <= c.process.Now() && !isBlocked {
		c.status.AckedBytes = c.pendingAcks[0].endOffset
		c.pendingAcks = dropFirst(c.pendingAcks)
	}
}

// GetTCPStatus implements [env.GetTCPStatus]. It reports no timeouts, so that no simulated wait counts as a client-side outage.
func (c *conn) GetTCPStatus() env.TCPStatus {
	if c.isClosed() {
		return env.TCPStatus{}
	}
	if c.status.WrittenBytes == 0 { // The route's round trip stands for that of the handshake.
		c.status.MinRoundTrip, _ = c.getRouteDelays()
	}
	c.applyAcks()
	return c.status
}
