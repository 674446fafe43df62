package link

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// overdueTolerance is how late a message may be, beyond two round trips, before other paths
// are tested. A relayed handshake then reaches a controller about 100 ms before the host timeout.
const overdueTolerance = 150 * time.Millisecond

// busyInputSize is the input per tick from which a link's own traffic can explain a delay.
const busyInputSize = 128 << 10

// ErrReplaced is wrapped by the error of a link that was closed because a redial will work better.
var ErrReplaced = errors.New("link: replaced")

var (
	errRerouted = fmt.Errorf("%w, because the route to the peer has changed", ErrReplaced)
	errStalled  = fmt.Errorf("%w, because it is stalled by packet loss", ErrReplaced)
)

// SetView makes new links refuse peers of any other cluster. It also enables relaying,
// through and to the hosts and stores of view and the controllers.
func (e *Endpoint) SetView(view *protocol.View, config *node.Config) {
	e.SetCluster(view.Cluster)
	e.clusterFormat = view.Format
	if !config.DisablesRelaying {
		e.router.directory = directory{members: view.Members, controllers: config.Controllers}
	}
}

// ListDetours returns the addresses that the endpoint reaches through a relay.
func (e *Endpoint) ListDetours() (detours []protocol.Detour) {
	for _, route := range e.router.routes {
		if route.path != directPath {
			detours = append(detours, protocol.Detour{Destination: route.address, Relay: route.path})
		}
	}
	return detours
}

// ExpectReply says that the peer answers the last message at once. A broken path is then
// detected without waiting for a keepalive, and sooner still if the call is repeated.
func (l *Link) ExpectReply() {
	l.replyDueTicks, l.replyDueTime = min(l.replyDueTicks, l.ticksSinceReceive), cmp.Or(l.replyDueTime, l.endpoint.loop.Now())
	if l.IsEstablished() {
		l.reportIfOverdue()
	}
}

// getTolerance includes the round trip of the other links, because races would add to an overload that delays most of them.
func (l *Link) getTolerance() time.Duration {
	return overdueTolerance + 2*max(l.lastRoundTrip, l.endpoint.typicalRoundTrip)
}

// watchConnect calls onTimeout if the link's TCP connect takes longer than timeout.
func (l *Link) watchConnect(timeout time.Duration, onTimeout func()) {
	l.endpoint.loop.AfterFunc(timeout, func() {
		if !l.IsClosed() && l.transport.IsConnecting() {
			onTimeout()
		}
	})
}

func (e *Endpoint) listDialedLinks() []*Link {
	return slices.DeleteFunc(e.listLinks(), func(l *Link) bool { return l.address == "" || isTestClass(l.class) })
}

func (e *Endpoint) reportOverdueLinks() {
	links := e.listDialedLinks()
	var roundTrips []time.Duration
	for _, l := range links {
		if l.lastRoundTrip != 0 {
			roundTrips = append(roundTrips, l.lastRoundTrip)
		}
	}
	e.typicalRoundTrip = peerhealth.FindMedian(roundTrips)
	for _, l := range links {
		l.reportIfOverdue()
	}
}

func (l *Link) reportIfOverdue() {
	switch {
	case l.endpoint.isCongested || !l.isOverdue():
	case l.IsEstablished():
		l.endpoint.router.reportOverdue(l.address, l.findStallStart())
	default:
		l.endpoint.router.reportOverdue(l.address, 0)
	}
}

// isOverdue reports whether a message is missing. A link that is slow but delivers is not overdue, because tests would add to its peer's load.
func (l *Link) isOverdue() bool {
	if !l.IsEstablished() && l.lastRoundTrip > overdueTolerance {
		return true // findStallStart cannot tell, because its tolerance grows with the age of the handshake
	}
	return l.findStallStart() != 0
}

// findStallStart returns since when the link has waited for a message that is overdue, or zero.
func (l *Link) findStallStart() env.Instant {
	deadline := l.endpoint.loop.Now().Add(-l.getTolerance())
	interval := time.Duration(l.getKeepalivePolicy(l.isRelaxed).intervalTicks) * tickInterval
	// Only frequent keepalives carry a receipt for every write.
	expectsReceipt := l.class == protocol.ClassData && !l.isRelaxed && l.receipts.waitStartTime != 0
	switch {
	case l.isReadPaused:
	case l.replyDueTime != 0 && l.replyDueTime <= deadline:
		return l.replyDueTime
	case l.lastReceived.Add(interval) <= deadline:
		return l.lastReceived
	case expectsReceipt && l.receipts.waitStartTime.Add(interval) <= deadline:
		return l.receipts.waitStartTime
	}
	return 0
}

func (e *Endpoint) listLinksTo(address string) []*Link {
	return slices.DeleteFunc(e.listDialedLinks(), func(l *Link) bool { return l.address != address })
}

// isSilent reports whether a link to address has been stalled for longer than a growing queue explains.
func (e *Endpoint) isSilent(address string) bool {
	const maxQueueGrowth = 8
	return slices.ContainsFunc(e.listLinksTo(address), func(l *Link) bool {
		start := l.findStallStart()
		return start != 0 && e.loop.Now().Sub(start) >= raceTimeout+maxQueueGrowth*max(l.GetQueueDelay(), e.health.GetTypicalDelay())
	})
}

// failStalledLinks fails the links to address that wait for TCP's retransmission timeout, which doubles with each loss.
// A link that is late because of a queue stays, since a new one would add its resends to that queue.
func (e *Endpoint) failStalledLinks(address string) {
	for _, l := range e.listLinksTo(address) {
		hasLoss := env.CountSegments(l.transport).Lost > 0 || l.prober.HasPeerLoss()
		hasQueue := e.health.GetTypicalDelay() > peerhealth.DelayTolerance || l.GetQueueDelay() > overdueTolerance
		if l.findStallStart() != 0 && (l.transport.IsConnecting() || hasLoss && !hasQueue) {
			l.Fail(errStalled)
		}
	}
}

// watchAcks returns a function that reports whether TCP has since acknowledged all that
// the links to address have written until now, or on one of them, none of the rest.
func (e *Endpoint) watchAcks(address string) (getResult func() (isComplete, isStalled bool)) {
	statuses := map[*Link]env.TCPStatus{}
	for _, l := range e.listLinksTo(address) {
		statuses[l] = env.GetTCPStatus(l.transport)
	}
	return func() (isComplete, isStalled bool) {
		isComplete = true
		for l, before := range statuses {
			if ackedBytes := env.GetTCPStatus(l.transport).AckedBytes; ackedBytes < before.WrittenBytes {
				isComplete, isStalled = false, isStalled || ackedBytes == before.AckedBytes
			}
		}
		return isComplete, isStalled
	}
}

// isPathWorking accepts a delay that a large transfer causes. A redial would restart the transfer, and move the delay to the new path.
func (e *Endpoint) isPathWorking(address string) bool {
	links := e.listLinksTo(address)
	isLate := func(l *Link) bool { return !l.IsEstablished() || l.isOverdue() }
	isBusy := func(l *Link) bool { return l.recentInputSize >= busyInputSize }
	return len(links) > 0 && !slices.ContainsFunc(links, isLate) || slices.ContainsFunc(links, isBusy)
}

// GetLastRelayedHandshake returns when a peer last reached this node through a relay, or zero.
func (e *Endpoint) GetLastRelayedHandshake() env.Instant { return e.lastRelayedHandshake }

func (e *Endpoint) applyRoute(address, path string) {
	if path == directPath {
		e.logger.Info("the direct path to a peer works again", "address", address)
	} else {
		e.logger.Warn("relaying the links to a peer, because their path has failed", "address", address, "relay_address", path)
	}
	for _, l := range e.listLinks() {
		if l.address == address {
			l.Fail(errRerouted)
		}
	}
}
