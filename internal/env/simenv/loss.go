package simenv

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// These limits are those of Linux.
const (
	minRetransmissionTimeout = 200 * time.Millisecond
	maxLinearTimeoutCount    = 6
	maxThinSegmentCount      = 3
)

// SetLinearRetransmission implements [env.SetLinearRetransmission].
func (c *conn) SetLinearRetransmission() { c.hasLinearTimeouts = true }

// SetLoss makes the route from machine from to machine to lose a share of its segments, which must be below 1.
// Each write counts as one segment.
func (n *Network) SetLoss(from, to string, share float64) { n.lossShares[route{from, to}] = share }

// applyLoss delays s, which is about to be sent, for each time that it is lost. If it is not, its
// acknowledgment reveals a loss of the previous segment before that one's timeout, as in RFC 8985.
func (c *conn) applyLoss(s *segment) {
	n := c.network
	c.segmentCounts.Sent++
	timeout := minRetransmissionTimeout
	for share := n.lossShares[c.route]; share > 0 && n.world.random.Float64() < share; {
		c.segmentCounts.Sent++
		c.segmentCounts.Lost++
		s.arrival = s.arrival.Add(timeout)
		s.lossCount++
		if !c.hasLinearTimeouts || s.lossCount > maxLinearTimeoutCount || len(c.output) >= maxThinSegmentCount {
			timeout = min(2*timeout, time.Minute)
		}
	}
	if len(c.output) > 0 && s.lossCount == 0 {
		if previous := &c.output[len(c.output)-1]; previous.lossCount == 1 {
			previous.arrival = min(previous.arrival, s.arrival.Add(2*n.drawDelay(c.route)))
		}
	}
}

// CountSegments implements [env.CountSegments].
func (c *conn) CountSegments() env.SegmentCounts { return c.segmentCounts }
