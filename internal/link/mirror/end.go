// Package mirror sends the bytes of a gateway's data links a second time, through other hosts.
//
// On a starved machine, each route has its own queue and its own losses, so a few of hundreds of links are seconds
// late at any time. A mirrored link takes each byte from the path that delivers it first. Its messages keep their
// order and their meaning, so no deadline has an exception for it, and a lost copy costs only time.
//
//	gateway ─────────────── data link ─────────────── host
//	   └──── carrier ──── forwarding host ──── link ────┘
//
// The copies of all links share the packets of a few carriers. See journal/link-mirrors.md.
package mirror

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A path ends pathTimeout after its last renewal, which the gateway repeats every renewalInterval.
	renewalInterval = 2 * time.Second
	pathTimeout     = 3 * renewalInterval
	// resendRequestInterval is the least time between the requests on one path.
	resendRequestInterval = 500 * time.Millisecond
	// initialCopySize is what a gateway resends on a new path before it knows the host's offset.
	initialCopySize = 2 << 10
	// carrierWriteInterval is the least time between the writes on a carrier, in each direction.
	carrierWriteInterval = 100 * time.Millisecond
)

// End is one end of a link that can be mirrored. The invariant is that each path has been sent every write since its
// last resend, except while it was congested. The peer reports any gap, which the history then fills.
//
// Suppose that a route stalls, with the host's bytes 100 to 150 in its queue. The gateway adds a path, and requests a resend
// from 100. The host sends those 50 bytes from its history, and then a copy of each write until the path expires.
type End struct {
	loop env.Loop
	link *link.Link
	// header has the fields that identify the link, and the gateway's last value of DefersWrites.
	header  protocol.MirrorSegment
	history history
	paths   []*path
}

// path leads to one forwarding host.
type path struct {
	link          *link.Link
	carrierID     uint64
	writeInterval time.Duration

	renewalTime, nextRequestTime env.Instant
	// hasDelivered says that a segment has arrived on the path.
	hasDelivered bool
}

func (p *path) hasEnded(now env.Instant) bool {
	return p.link.IsClosed() || now.Sub(p.renewalTime) >= pathTimeout
}

func newEnd(loop env.Loop, l *link.Link, header protocol.MirrorSegment) *End {
	e := &End{loop: loop, link: l, header: header}
	e.history.endOffset = l.ObserveWrites(e.copyWrite)
	return e
}

func (e *End) copyWrite(offset uint64, data []byte) (mayDefer bool) {
	e.history.appendWrite(data, e.loop.Now())
	if len(e.paths) == 0 || len(data) > maxGenerationSize {
		return false
	}
	e.removeEndedPaths()
	copyCount := 0
	for _, p := range e.paths {
		if e.sendSegment(p, offset, data, false) {
			copyCount++
		}
	}
	return e.header.DefersWrites && copyCount >= minDeferringPathCount
}

func (e *End) removeEndedPaths() {
	e.paths = slices.DeleteFunc(e.paths, func(p *path) bool { return p.hasEnded(e.loop.Now()) })
}

func (e *End) findPath(l *link.Link, carrierID uint64) *path {
	for _, p := range e.paths {
		if p.link == l && p.carrierID == carrierID && !p.hasEnded(e.loop.Now()) {
			return p
		}
	}
	return nil
}

func (e *End) addPath(l *link.Link, carrierID uint64, writeInterval time.Duration) *path {
	e.removeEndedPaths()
	p := &path{link: l, carrierID: carrierID, writeInterval: writeInterval, renewalTime: e.loop.Now()}
	e.paths = append(e.paths, p)
	return p
}

func (e *End) sendSegment(p *path, offset uint64, data []byte, requestsResend bool) (isSent bool) {
	if p.link.IsCongested() {
		return false
	}
	segment := e.header
	segment.CarrierID, segment.Offset, segment.Data = p.carrierID, offset, data
	segment.RequestsResend, segment.ReceivedOffset = requestsResend, e.link.GetInputOffset()
	p.link.SendCoalesced(&segment, p.writeInterval)
	return true
}

// receiveSegment delivers the segment's data, and answers on p unless that is nil. A new path begins with a resend.
func (e *End) receiveSegment(p *path, segment *protocol.MirrorSegment, isNewPath bool) {
	hasGap, now := e.link.ReceiveCopy(segment.Offset, segment.Data), e.loop.Now()
	if p == nil || e.link.IsClosed() {
		return
	}
	p.hasDelivered = true
	offset, data := e.history.endOffset, []byte(nil)
	if (segment.RequestsResend || isNewPath) && e.history.containsOffset(segment.ReceivedOffset) {
		offset, data = segment.ReceivedOffset, e.history.readFrom(segment.ReceivedOffset)
	}
	requestsResend := hasGap && now >= p.nextRequestTime
	if requestsResend {
		p.nextRequestTime = now.Add(resendRequestInterval)
	}
	if requestsResend || len(data) > 0 {
		e.sendSegment(p, offset, data, requestsResend)
	}
}
