package gateway

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// defaultRetention is the default of [Config.DrainDuration] for a gateway that has been replaced.
	// It leaves time to replace the other gateways.
	defaultRetention       = 10 * time.Minute
	retentionCheckInterval = 100 * time.Millisecond
)

// Retire stops accepting connections, because another process accepts from the same listening socket.
// The gateway serves those that it has, and calls onExpiry when Shutdown must begin: once none is left,
// or in time for the last to close at the end of Config.DrainDuration.
//
// The closes come last so that a plain socket closes only once. Suppose that three gateways are replaced
// within a minute. If the first closed its sockets at once, two thirds of them would reconnect to old processes.
func (g *Gateway) Retire(onExpiry func()) {
	g.listener.Close()
	if g.isDraining {
		return
	}
	g.isReplaced.Store(true)
	g.agent.RequestDrain()
	loop := g.workers[0].loop
	endTime := loop.Now().Add(cmp.Or(g.config.DrainDuration, defaultRetention))
	var timer env.Timer
	timer = env.Repeat(loop, retentionCheckInterval, func() {
		if g.connectionCount.Load() == 0 || loop.Now().Add(g.getMinDrainDuration()+retentionCheckInterval) >= endTime {
			timer.Stop()
			onExpiry()
		}
	})
}
