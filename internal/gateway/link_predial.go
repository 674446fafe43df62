package gateway

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxPredialsPerSweep links a worker to 300 hosts in 15 s, so a fleet's start spreads each host's handshakes over that time.
	maxPredialsPerSweep = 2
	// surplusLinkInterval is the time between calls to closeSurplusLinks.
	surplusLinkInterval = time.Minute
)

// planPredials lists, in random order, the hosts that may get the worker's rooms and that it has not dialed.
//
// A link that waits for its first stream costs its handshake at the worst time: all gateways need it at
// once, when clients first connect or when a move or takeover, whose pause includes the handshake, fills the host.
func (w *worker) planPredials() {
	w.undialedHosts = w.undialedHosts[:0]
	for _, host := range w.view.ListMembers(protocol.RoleHost) {
		if w.hosts[host.Incarnation] == nil && w.needsPredial(host) {
			w.undialedHosts = append(w.undialedHosts, host)
		}
	}
	hosts := w.undialedHosts
	w.loop.Rand().Shuffle(len(hosts), func(a, b int) { hosts[a], hosts[b] = hosts[b], hosts[a] })
}

func (w *worker) predialHosts(now env.Instant) {
	count := min(len(w.undialedHosts), maxPredialsPerSweep)
	for _, host := range w.undialedHosts[:count] {
		if w.hosts[host.Incarnation] == nil {
			w.addHostLink(host.Incarnation, now).dialHost(host.Address, now)
		}
	}
	w.undialedHosts = w.undialedHosts[count:]
}

func (w *worker) needsPredial(host *protocol.Member) bool {
	return w.view.NeedsPredial(host, slices.Index(w.gateway.workers, w), len(w.gateway.workers))
}

// closeSurplusLinks closes the links to active hosts that the worker would not dial in advance, and that no stream has
// recently selected. A cluster that grows from a few hosts would otherwise keep the links of each earlier ring.
func (w *worker) closeSurplusLinks() {
	if w.view == nil {
		return
	}
	now := w.loop.Now()
	for _, host := range w.view.ListMembers(protocol.RoleHost) {
		h := w.hosts[host.Incarnation]
		isUnused := h != nil && len(h.streams) == 0 && now.Sub(h.lastSelected) >= surplusLinkInterval
		if isUnused && host.State == protocol.MemberActive && !w.needsPredial(host) {
			w.removeHostLink(h)
		}
	}
}
