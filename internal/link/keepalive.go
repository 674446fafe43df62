package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	tickInterval = 100 * time.Millisecond
	// maxLazyTicks bounds the delay of [Link.SendLazily].
	maxLazyTicks = 10
)

// keepalivePolicy applies to one direction of a link. Timeouts are counted in ticks
// and not in elapsed time, so that a process which was itself paused reads its
// sockets before it blames its peers.
type keepalivePolicy struct {
	intervalTicks, timeoutTicks int
}

var (
	// The interval of dataKeepalives is the age that the confirmation of a healthy host can reach.
	// With a longer one, gateways would report a host as lagging before they have replaced a stalled connection to it.
	dataKeepalives = keepalivePolicy{intervalTicks: 4, timeoutTicks: 12}
	// controlKeepalives apply to the other classes, which delay no edit.
	controlKeepalives = keepalivePolicy{intervalTicks: 20, timeoutTicks: 50}
	relaxedKeepalives = keepalivePolicy{intervalTicks: 100, timeoutTicks: 200}
)

func (l *Link) getKeepalivePolicy(isReceiverRelaxed bool) keepalivePolicy {
	switch {
	case isReceiverRelaxed && l.IsEstablished():
		return relaxedKeepalives
	case l.class == protocol.ClassData:
		return dataKeepalives
	default:
		return controlKeepalives
	}
}

// RelaxKeepalives raises the timeout of this end to 20 seconds, and tells the peer
// to send fewer keepalives. It suits an end that has no alternative to this link, or
// that has its own timeout. The other direction is not affected.
func (l *Link) RelaxKeepalives() {
	if !l.isRelaxed {
		l.isRelaxed = true
		l.sendKeepalive()
	}
}

// ResumeKeepalives reverses [Link.RelaxKeepalives]. The peer answers at once, so a path that
// broke unnoticed is found as quickly as on a new link. The earlier silence counts for no timeout.
func (l *Link) ResumeKeepalives() {
	if !l.isRelaxed {
		return
	}
	l.isRelaxed = false
	l.lastReceived = l.endpoint.loop.Now()
	l.ticksSinceReceive = 0
	l.receipts.waitStartTime = 0
	l.sendKeepalive()
	l.ExpectReply()
}

func (l *Link) sendKeepalive() {
	keepalive := &l.endpoint.scratch.sentKeepalive
	*keepalive = protocol.Keepalive{IsRelaxed: l.isRelaxed}
	l.Send(keepalive)
}

// WriteKeepalive writes a keepalive at once to the established link, and returns
// its connection. TCP acknowledges that write however slow the peer's process is.
func (l *Link) WriteKeepalive() env.Conn {
	l.sendKeepalive()
	l.flushOutput()
	l.writeDeferredOutput()
	return l.transport
}

func (l *Link) handleKeepalive(keepalive *protocol.Keepalive) {
	if l.isPeerRelaxed && !keepalive.IsRelaxed {
		l.sendKeepalive()
	}
	l.isPeerRelaxed = keepalive.IsRelaxed
}

// hasTimedOut does not relax the timeout of an expected reply. After a partition, a new
// connection works at once, while one with unacknowledged data waits out TCP's retransmission backoff.
func (l *Link) hasTimedOut() bool {
	idleTicks := l.ticksSinceReceive - int(l.getTimeoutExtension()/tickInterval)
	return idleTicks > l.getKeepalivePolicy(l.isRelaxed).timeoutTicks || idleTicks-dataKeepalives.timeoutTicks > l.replyDueTicks
}

func (l *Link) tickKeepalive() {
	if !l.isReadPaused {
		l.ticksSinceReceive++
	}
	if len(l.output) > 0 {
		l.lazyTicks++
	}
	if cap(l.output) > maxRetainedOutput && !l.hasLargeFlush {
		l.output = append([]byte(nil), l.output...)
	}
	l.hasLargeFlush = false
	l.recentInputSize = min(l.recentInputSize/2, busyInputSize)
	l.ticksSinceSend++
	l.scheduleProbe()
	l.tickDeferredOutput()
	switch {
	case l.hasTimedOut():
		l.Fail(ErrKeepaliveTimeout)
	case l.lazyTicks >= maxLazyTicks:
		l.scheduleFlush()
	case l.ticksSinceSend >= l.getKeepalivePolicy(l.isPeerRelaxed).intervalTicks && l.IsEstablished():
		if handler, ok := l.handler.(KeepaliveHandler); ok {
			handler.OnKeepalive(l)
		}
		l.sendKeepalive()
	}
}
