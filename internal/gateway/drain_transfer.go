package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
)

// minTransferRate, per second and gateway, lets a gateway with few sessions drain quickly.
const minTransferRate = 1000

// sessionDrain paces the transfers of a draining worker. It asks the sockets of a room
// together, so that the room wakes once, and its stream ends with the last of them.
//
// Suppose that all gateways get SIGTERM at once. Each may ask some clients before its view shows
// that no gateway takes them. Those sockets then close at once, instead of after transferTimeout.
type sessionDrain struct {
	worker  *worker
	sockets []*socket
	// The first askedCount sockets were asked. allowance is the number that the rate permits so far.
	askedCount                  int
	allowance, allowancePerTick float64
	hadTarget                   bool
}

// planSessionDrain returns the plan for the sockets that can transfer, and the others.
func (w *worker) planSessionDrain() (_ *sessionDrain, otherSockets []*socket) {
	d := &sessionDrain{worker: w, hadTarget: w.hasTransferTarget()}
	for _, s := range w.sockets.sockets {
		if d.hadTarget && s.canTransfer() {
			d.sockets = append(d.sockets, s)
		} else {
			otherSockets = append(otherSockets, s)
		}
	}
	slices.SortStableFunc(d.sockets, func(a, b *socket) int { return cmp.Compare(a.stream.id, b.stream.id) })
	rate := max(minTransferRate/float64(len(w.gateway.workers)), float64(len(d.sockets))/w.config.DrainDuration.Seconds())
	d.allowancePerTick = rate * deadline.TickInterval.Seconds()
	return d, otherSockets
}

// getExtraTime returns how long after Config.DrainDuration the last socket may begin to close.
func (d *sessionDrain) getExtraTime() time.Duration {
	if len(d.sockets) == 0 {
		return 0
	}
	return transferTimeout
}

// advance must be called every [deadline.TickInterval].
func (d *sessionDrain) advance() {
	if d.hadTarget && !d.worker.hasTransferTarget() {
		d.hadTarget, d.askedCount, d.allowance = false, 0, 0
	}
	d.allowance = min(d.allowance+d.allowancePerTick, float64(len(d.sockets)))
	for ; d.askedCount < int(d.allowance); d.askedCount++ {
		d.sockets[d.askedCount].transferOrDrain(closeDraining)
	}
}
