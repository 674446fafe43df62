package gateway

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPredialsPerSweep links a worker to 300 hosts in 15 s, so a fleet's start spreads each host's handshakes over that time.
const maxPredialsPerSweep = 2

// planPredials lists, in random order, the active hosts that the worker has never dialed.
//
// A link that waits for its first stream costs its handshake at the worst time: all gateways need it at
// once, when clients first connect or when a move or takeover, whose pause includes the handshake, fills the host.
func (w *worker) planPredials() {
	w.undialedHosts = w.undialedHosts[:0]
	for _, host := range w.view.ListMembers(protocol.RoleHost) {
		if host.State == protocol.MemberActive && w.hosts[host.Incarnation] == nil {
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
