package mirror

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// carrierCount carriers and the link's own route must all be late to delay a message.
	carrierCount = 3
	// minDeferringPathCount paths must work before a link writes less often to its own connection.
	minDeferringPathCount = 2
	// A carrier is late if its silence or its queue exceeds the links' median delay by maxExtraDelay.
	// It then gets a substitute, and stays until that is established, because its route can recover first.
	maxExtraDelay = 700 * time.Millisecond
	// maxCarrierCount includes the late ones.
	maxCarrierCount = carrierCount + 2
	// dialInterval is the least time between two rounds of dials.
	dialInterval = 500 * time.Millisecond
	// maxNewPathCount bounds the paths that one carrier gets per update, because each can cost its host a handshake.
	maxNewPathCount = 20
)

// Carriers are the links from one loop of a gateway to its forwarding hosts. They are never mirrored themselves.
type Carriers struct {
	endpoint     *link.Endpoint
	lastLinkID   *atomic.Uint64
	findEnd      func(host protocol.Incarnation) *End
	carriers     []*carrier
	nextDialTime env.Instant
}

type carrier struct {
	owner *Carriers
	link  *link.Link
	id    uint64
	host  protocol.Member
	// newPathCount is the number of paths that the carrier has got since the last update.
	newPathCount int
	// isTimely says that the carrier was not late at that update.
	isTimely bool
}

// NewCarriers returns an empty set. The gateway's loops share lastLinkID. findEnd returns the end of the current link to host, or nil.
func NewCarriers(endpoint *link.Endpoint, lastLinkID *atomic.Uint64, findEnd func(host protocol.Incarnation) *End) *Carriers {
	return &Carriers{endpoint: endpoint, lastLinkID: lastLinkID, findEnd: findEnd}
}

// OfferLink lets l, which leads to host, be mirrored later. Both its ends retain their recent output from now on.
func (c *Carriers) OfferLink(l *link.Link, host protocol.Incarnation) *End {
	header := protocol.MirrorSegment{Gateway: c.endpoint.Identity().Incarnation, Host: host, LinkID: c.lastLinkID.Add(1)}
	l.SendLazily(&protocol.MirrorOffer{LinkID: header.LinkID})
	return newEnd(c.endpoint.Loop(), l, header)
}

// UpdateCarriers keeps carrierCount timely carriers, and must be called about ten times per second. medianDelay is that of the
// data links. isUsable reports whether a host can still forward, and listHosts returns those that can, the fastest first.
func (c *Carriers) UpdateCarriers(medianDelay time.Duration, isUsable func(protocol.Incarnation) bool, listHosts func() []*protocol.Member) {
	now := c.endpoint.Loop().Now()
	isLate := func(k *carrier) bool {
		tolerance := medianDelay + maxExtraDelay
		if !k.link.IsEstablished() {
			tolerance += 3 * medianDelay
		}
		return !isUsable(k.host.Incarnation) || max(now.Sub(k.link.LastReceived()), k.link.GetQueueDelay()) > tolerance
	}
	timelyCount, readyCount := 0, 0
	c.carriers = slices.DeleteFunc(c.carriers, func(k *carrier) bool {
		k.newPathCount, k.isTimely = 0, !isLate(k)
		switch {
		case k.link.IsClosed():
		case readyCount == carrierCount:
			k.link.Close()
		case k.isTimely:
			timelyCount++
			if k.link.IsEstablished() {
				readyCount++
			}
		}
		return k.link.IsClosed()
	})
	if index := slices.IndexFunc(c.carriers, isLate); index >= 0 &&
		(readyCount == carrierCount || timelyCount < carrierCount && len(c.carriers) == maxCarrierCount) {
		c.carriers[index].link.Fail(link.ErrReplaced)
		c.carriers = slices.Delete(c.carriers, index, index+1)
	}
	if missingCount := min(carrierCount-timelyCount, maxCarrierCount-len(c.carriers)); missingCount > 0 && now >= c.nextDialTime {
		c.nextDialTime = now.Add(dialInterval)
		c.dialCarriers(listHosts(), missingCount)
	}
}

// dialCarriers dials the first count hosts that share no machine, and so no route, with another carrier.
func (c *Carriers) dialCarriers(hosts []*protocol.Member, count int) {
	for _, host := range hosts {
		sharesRoute := func(k *carrier) bool { return k.sharesRoute(host) }
		if count > 0 && !slices.ContainsFunc(c.carriers, sharesRoute) {
			k := &carrier{owner: c, id: c.lastLinkID.Add(1), host: *host}
			k.link = c.endpoint.Dial(host.Address, host.Incarnation, protocol.ClassData, k)
			c.carriers = append(c.carriers, k)
			count--
		}
	}
}

func (k *carrier) sharesRoute(host *protocol.Member) bool {
	return k.host.Incarnation == host.Incarnation || host.Machine != "" && k.host.Machine == host.Machine
}

// CloseCarriers ends all mirrors.
func (c *Carriers) CloseCarriers() {
	for _, k := range c.carriers {
		k.link.Close()
	}
	c.carriers = nil
}

// MirrorLink adds or renews the paths of end, whose link must be established.
// It must follow each update for as long as the link needs them.
// With savesPackets, the link's own connection gets fewer writes while enough paths work.
func (c *Carriers) MirrorLink(end *End, savesPackets bool) {
	now, workingCount := end.loop.Now(), 0
	for _, k := range c.carriers {
		if p := end.findPath(k.link, k.id); p != nil && p.hasDelivered && k.isTimely {
			workingCount++
		}
	}
	defersWrites := savesPackets && workingCount >= minDeferringPathCount
	hasChanged := defersWrites != end.header.DefersWrites
	end.header.DefersWrites = defersWrites
	for _, k := range c.carriers {
		switch p, history := end.findPath(k.link, k.id), &end.history; {
		case k.host.Incarnation == end.header.Host:
		case p == nil && k.newPathCount < maxNewPathCount:
			k.newPathCount++
			offset := history.endOffset - min(history.endOffset-history.getStartOffset(), initialCopySize)
			end.sendSegment(end.addPath(k.link, k.id, carrierWriteInterval), offset, history.readFrom(offset), true)
		case p != nil && (hasChanged || now.Sub(p.renewalTime) >= renewalInterval):
			p.renewalTime = now
			end.sendSegment(p, history.endOffset, nil, false)
		}
	}
}

// OnMessage implements [link.Handler].
func (k *carrier) OnMessage(_ *link.Link, message protocol.Message) {
	segment, isSegment := message.(*protocol.MirrorSegment)
	if !isSegment {
		return
	}
	if end := k.owner.findEnd(segment.Host); end != nil && end.header.LinkID == segment.LinkID && end.header.Gateway == segment.Gateway {
		end.receiveSegment(end.findPath(k.link, k.id), segment, false)
	}
}

// OnClose implements [link.Handler].
func (*carrier) OnClose(*link.Link, error) {}
