package mirror

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// peerTimeout closes a link to another host that has forwarded nothing for that long.
	peerTimeout = 5 * pathTimeout
	// redialInterval is the least time between two dials to one host.
	redialInterval = time.Second
	expiryInterval = time.Second
)

// linkKey identifies a gateway's data link or carrier.
type linkKey struct {
	gateway protocol.Incarnation
	linkID  uint64
}

// Host has the ends of a host's own links, and forwards the segments of other hosts' links.
// It drops a segment that it cannot send at once, so it buffers no more than its links do.
type Host struct {
	endpoint       *link.Endpoint
	ends           map[linkKey]*End
	carriers       map[linkKey]*link.Link
	peers          map[protocol.Incarnation]*peer
	nextExpiryTime env.Instant
}

// peer is a link to a host for which this one forwards. It receives that host's segments.
type peer struct {
	host              *Host
	link              *link.Link
	dialTime, useTime env.Instant
}

// NewHost returns a Host that dials from endpoint.
func NewHost(endpoint *link.Endpoint) *Host {
	return &Host{
		endpoint: endpoint,
		ends:     map[linkKey]*End{}, carriers: map[linkKey]*link.Link{}, peers: map[protocol.Incarnation]*peer{},
	}
}

// AcceptOffer begins to retain the output of l, on which a gateway has sent offer.
func (h *Host) AcceptOffer(l *link.Link, offer *protocol.MirrorOffer) {
	header := protocol.MirrorSegment{Gateway: l.Peer().Incarnation, Host: h.endpoint.Identity().Incarnation, LinkID: offer.LinkID}
	h.ends[linkKey{header.Gateway, offer.LinkID}] = newEnd(h.endpoint.Loop(), l, header)
}

// DeliverSegment takes a segment for one of the host's own links, which has arrived on a forwarding host's link.
func (h *Host) DeliverSegment(source *link.Link, segment *protocol.MirrorSegment) {
	end := h.ends[linkKey{segment.Gateway, segment.LinkID}]
	if end == nil || end.header.Host != segment.Host {
		return
	}
	p := end.findPath(source, segment.CarrierID)
	isNewPath := p == nil
	if isNewPath {
		p = end.addPath(source, segment.CarrierID, 0)
	}
	p.renewalTime, end.header.DefersWrites = end.loop.Now(), segment.DefersWrites
	end.receiveSegment(p, segment, isNewPath)
}

// ForwardToHost takes a segment that a gateway has sent on carrier. destination is the member segment.Host, or nil if that is unknown.
func (h *Host) ForwardToHost(carrier *link.Link, segment *protocol.MirrorSegment, destination *protocol.Member) {
	if destination == nil || destination.Role != protocol.RoleHost || segment.Gateway != carrier.Peer().Incarnation {
		return
	}
	h.carriers[linkKey{segment.Gateway, segment.CarrierID}] = carrier
	p, now := h.peers[segment.Host], h.endpoint.Loop().Now()
	if p == nil || p.link.IsClosed() && now.Sub(p.dialTime) >= redialInterval {
		p = &peer{host: h, dialTime: now}
		p.link = h.endpoint.Dial(destination.Address, segment.Host, protocol.ClassBulk, p)
		h.peers[segment.Host] = p
	}
	p.useTime = now
	if !p.link.IsCongested() {
		p.link.Send(segment)
	}
}

// OnMessage implements [link.Handler].
func (p *peer) OnMessage(l *link.Link, message protocol.Message) {
	segment, isSegment := message.(*protocol.MirrorSegment)
	if !isSegment || segment.Host != l.Peer().Incarnation {
		return
	}
	if carrier := p.host.carriers[linkKey{segment.Gateway, segment.CarrierID}]; carrier != nil && !carrier.IsCongested() {
		carrier.SendCoalesced(segment, carrierWriteInterval)
	}
}

// OnClose implements [link.Handler].
func (*peer) OnClose(*link.Link, error) {}

// ExpireState forgets closed links, and closes unused ones. It must be called periodically.
func (h *Host) ExpireState() {
	now := h.endpoint.Loop().Now()
	if now < h.nextExpiryTime {
		return
	}
	h.nextExpiryTime = now.Add(expiryInterval)
	maps.DeleteFunc(h.ends, func(_ linkKey, end *End) bool { return end.link.IsClosed() })
	maps.DeleteFunc(h.carriers, func(_ linkKey, carrier *link.Link) bool { return carrier.IsClosed() })
	for _, incarnation := range slices.Sorted(maps.Keys(h.peers)) {
		if p := h.peers[incarnation]; now.Sub(p.useTime) >= peerTimeout {
			p.link.Close()
			delete(h.peers, incarnation)
		}
	}
}
