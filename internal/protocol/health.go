package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Probe measures a link. It is appended to a write that happens anyway, and has no reply:
// the peer's next probe echoes it, as RTCP's reports do.
type Probe struct {
	// SentAt is a reading of the sender's clock.
	SentAt int64
	// EchoedSentAt is the SentAt of a probe that arrived HoldTime ago, or zero.
	EchoedSentAt int64
	HoldTime     time.Duration
	// SegmentCount and LostCount are the sender's totals of TCP segments. They wrap around.
	SegmentCount, LostCount uint32
	// ReceivedCount is the number of messages that the sender has received on the link. It wraps around.
	ReceivedCount uint32
	// Period is that of the sender's loop, for which the echoed probe may have waited before it was read.
	Period time.Duration
}

func (*Probe) Type() MessageType { return TypeProbe }

func (m *Probe) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.SentAt)
	wire.Int(c, &m.EchoedSentAt)
	wire.Int(c, &m.HoldTime)
	wire.Uint(c, &m.SegmentCount)
	wire.Uint(c, &m.LostCount)
	wire.Uint(c, &m.ReceivedCount)
	if c.HasMoreIf(m.Period != 0) {
		wire.Int(c, &m.Period)
	}
}

// LinkQuality describes the recent traffic between two nodes.
type LinkQuality struct {
	// Delay is the excess of the round trip over the shortest one so far, so distance does not
	// count. It includes the time for which input waits for either end's event loop, beyond its period.
	Delay time.Duration
	// LossPermille is the share of lost segments in the worse direction.
	LossPermille uint32
}

func (q *LinkQuality) VisitFields(c *wire.Codec) {
	wire.Int(c, &q.Delay)
	wire.Uint(c, &q.LossPermille)
}

// LinkHealth summarizes a node's links. A round trip has two ends, so a fault of
// the node shows in Typical, and a fault of one peer or one path in Outliers.
type LinkHealth struct {
	// Typical is what most peers have in common.
	Typical LinkQuality
	// LostCount is the number of segments on which the loss in Typical is based.
	LostCount uint32
	// Outliers has some of the peers whose links have been much worse than that for over a second.
	Outliers []PeerQuality
	// Detours has some of the links that use a relay.
	Detours []Detour
}

func (h *LinkHealth) VisitFields(c *wire.Codec) {
	h.Typical.VisitFields(c)
	wire.Uint(c, &h.LostCount)
	wire.List(c, &h.Outliers)
	wire.List(c, &h.Detours)
}

// Detour says that a node reaches the address Destination through the node at the address Relay.
type Detour struct {
	Destination, Relay string
}

func (d *Detour) VisitFields(c *wire.Codec) {
	wire.String(c, &d.Destination)
	wire.String(c, &d.Relay)
}

// PeerQuality is the quality of a node's links to Peer.
type PeerQuality struct {
	Peer NodeID
	LinkQuality
}

func (q *PeerQuality) VisitFields(c *wire.Codec) {
	wire.String(c, &q.Peer)
	q.LinkQuality.VisitFields(c)
}
