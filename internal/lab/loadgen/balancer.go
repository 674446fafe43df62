package loadgen

import (
	"net/url"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// unreadyDuration is how long a gateway gets no dial after it has said that it is unready.
	unreadyDuration = 5 * time.Second
	// reasonUnready is the reason of a close that such a refusal has caused.
	reasonUnready = "the gateway refused the upgrade with status 503, and is unready"
)

// balancer chooses the gateways of one loop's dials, as a load balancer with health checks does. Polling would cost
// a fleet of 216 generators and 180 gateways 39,000 requests per second, so a refusal with [protocol.UnreadyHeader] serves as the check.
// The invariant is that a gateway that has recently refused so is chosen only if all others have too.
//
// Suppose that gateway A refuses a dial as unready. That client dials another gateway at once, and its
// user notices nothing. After any other 503, or if no gateway is ready, the client waits for its Retry-After.
type balancer struct {
	gateways        []*url.URL
	hasRoomAffinity bool
	// readyTimes has the time from which each unready gateway is tried again.
	readyTimes map[*url.URL]time.Duration
}

func newBalancer(g *Generator) balancer {
	return balancer{gateways: g.gateways, hasRoomAffinity: g.config.HasRoomAffinity, readyTimes: map[*url.URL]time.Duration{}}
}

func (b *balancer) isReady(gateway *url.URL, now time.Duration) bool {
	return now >= b.readyTimes[gateway]
}

func (b *balancer) listReadyGateways(now time.Duration) []*url.URL {
	return slicesx.Filter(b.gateways, func(gateway *url.URL) bool { return b.isReady(gateway, now) })
}

// selectGateway moves only the rooms of an unready gateway, as consistent hashing does.
func (w *worker) selectGateway(roomName string) *url.URL {
	b, now := &w.balancer, w.getTime()
	chooseGateway := func(gateways []*url.URL) *url.URL {
		if b.hasRoomAffinity {
			return gateways[xxhash.Sum64String(roomName)%uint64(len(gateways))]
		}
		return gateways[w.loop.Rand().IntN(len(gateways))]
	}
	gateway := chooseGateway(b.gateways)
	if !b.isReady(gateway, now) {
		if ready := b.listReadyGateways(now); len(ready) > 0 {
			return chooseGateway(ready)
		}
	}
	return gateway
}

// recordDialFailure takes the reason why a dial of gateway has failed, and reports whether another gateway can be dialed at once.
func (w *worker) recordDialFailure(gateway *url.URL, reason string) (canRedial bool) {
	if reason != reasonUnready {
		return false
	}
	now := w.getTime()
	w.balancer.readyTimes[gateway] = now + unreadyDuration
	return len(w.balancer.listReadyGateways(now)) > 0
}
