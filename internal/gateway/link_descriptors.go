package gateway

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// processDescriptors covers the links to controllers, monitoring, name lookups and reloaded files.
	processDescriptors = 16
	// relayDescriptors covers one loop's search for a relay.
	relayDescriptors = 8
	// optionalHostDescriptors covers one loop's blob link to a host, and a path test or the replacement of a link.
	optionalHostDescriptors = 2

	descriptorWarningInterval = time.Minute
)

// linkReserve keeps descriptors for the gateway's links. Without them, the open sockets could not
// follow their rooms to a restarted host. MaxSockets alone leaves too few if the limit is low.
type linkReserve struct {
	loop      env.Loop
	loopCount int
	// maxHostCount is the highest number of hosts in any view, because those that are down will return.
	maxHostCount int

	refusals       prometheus.Counter
	logger         *slog.Logger
	warningLimiter *rate.Limiter
}

func (g *Gateway) startLinkReserve() *linkReserve {
	r := &linkReserve{
		loop: g.workers[0].loop, loopCount: len(g.workers),
		refusals: g.metrics.refusals.WithLabelValues("descriptor_limit"), logger: g.config.Logger,
		warningLimiter: rate.NewLimiter(rate.Every(descriptorWarningInterval), 1),
	}
	env.ReserveDescriptors(g.listener, env.DescriptorReserve{GetSize: r.getSize, OnRefusal: r.recordRefusal})
	return r
}

func (r *linkReserve) setView(view *membership.View) {
	r.maxHostCount = max(r.maxHostCount, len(view.ListMembers(protocol.RoleHost)))
}

// getSize always covers a data link from each loop to each host. The other terms
// are worst cases that rarely coincide, so they get at most a third of the rest.
func (r *linkReserve) getSize(availableCount int) int {
	dataLinkCount := r.loopCount * r.maxHostCount
	optionalCount := processDescriptors + r.loopCount*relayDescriptors + dataLinkCount*optionalHostDescriptors
	return dataLinkCount + min(optionalCount, max(availableCount-dataLinkCount, 0)/3)
}

func (r *linkReserve) recordRefusal(limit, reserveSize int) {
	r.refusals.Inc()
	if takeToken(r.warningLimiter, r.loop) {
		r.logger.Warn("refusing connections for lack of file descriptors; raise the open-file limit, or lower --loops",
			"descriptor_limit", limit, "reserved_for_links", reserveSize)
	}
}
