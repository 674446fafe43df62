package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
)

const (
	// minRemovalRate is the number of sockets per second that a gateway gives up at least, so that one
	// with few sockets drains quickly. Only an explicit [Config.DrainDuration] makes its closes slower.
	minRemovalRate          = 1000
	defaultMaxDrainDuration = 15 * time.Second
)

func (c *Config) getMaxDrainDuration() time.Duration {
	return cmp.Or(c.DrainDuration, defaultMaxDrainDuration)
}

// getMinDrainDuration returns the time in which the gateway gives up its sockets if nothing requires a longer one.
func (g *Gateway) getMinDrainDuration() time.Duration {
	return min(time.Duration(g.connectionCount.Load())*time.Second/minRemovalRate, g.config.getMaxDrainDuration())
}

// drainPlan spreads the transfers and the closes of a draining worker over the same time as those of the other workers.
// It asks the sessions of a room together, so that the room wakes once. It does not close a room's
// other sockets together, because each of them costs that room a snapshot.
//
// Suppose that all gateways get SIGTERM at once. Each may ask some clients before its view shows
// that no gateway takes them. Those sockets then close without waiting for transferTimeout.
type drainPlan struct {
	worker           *worker
	sessions, others pacedSockets
	hadTarget        bool
}

// pacedSockets yields its sockets at a constant rate.
type pacedSockets struct {
	sockets           []*socket
	dueCount, perTick float64
}

func (p *pacedSockets) spreadOver(duration time.Duration) {
	p.perTick = float64(len(p.sockets)) / max(1, duration.Seconds()/deadline.TickInterval.Seconds())
}

func (p *pacedSockets) takeDueSockets() []*socket {
	firstIndex := int(p.dueCount)
	p.dueCount = min(p.dueCount+p.perTick, float64(len(p.sockets)))
	return p.sockets[firstIndex:int(p.dueCount)]
}

func (w *worker) planDrain() *drainPlan {
	p := &drainPlan{worker: w, hadTarget: w.hasTransferTarget()}
	for _, s := range w.sockets.sockets {
		if p.hadTarget && s.canTransfer() {
			p.sessions.sockets = append(p.sessions.sockets, s)
		} else {
			p.others.sockets = append(p.others.sockets, s)
		}
	}
	slices.SortStableFunc(p.sessions.sockets, func(a, b *socket) int { return cmp.Compare(a.stream.id, b.stream.id) })
	transferDuration := w.gateway.getMinDrainDuration()
	closeDuration := transferDuration
	if !w.gateway.isReplaced.Load() { // Otherwise DrainDuration began at Retire.
		closeDuration = cmp.Or(w.config.DrainDuration, transferDuration)
	}
	p.sessions.spreadOver(transferDuration)
	p.others.spreadOver(closeDuration)
	return p
}

// getExtraTime returns how long after the drain's duration the last socket may begin to close.
func (p *drainPlan) getExtraTime() time.Duration {
	if len(p.sessions.sockets) == 0 {
		return 0
	}
	return transferTimeout
}

// advance must be called every [deadline.TickInterval].
func (p *drainPlan) advance() {
	if p.hadTarget && !p.worker.hasTransferTarget() {
		p.hadTarget, p.sessions.dueCount = false, 0
	}
	for _, s := range p.sessions.takeDueSockets() {
		s.transferOrDrain(closeDraining)
	}
	for _, s := range p.others.takeDueSockets() {
		s.beginDrain(closeDraining)
	}
}
