// Package gateway terminates WebSockets and HTTP requests, and connects them to
// the hosts that own their rooms.
//
// Each event loop has one worker. Once its request header has been parsed, a
// connection moves to the worker that its room hashes to, so workers share only
// counters and the immutable view.
//
//	httpConn -> socket -> stream -> hostLink     input, retained until committed
//	            socket <- fanout <- stream       output, admitted by epoch
//
// A stream numbers a room's events and replays the uncommitted ones to each new
// owner. Its fanout stores a broadcast once, in a log that each socket reads at
// its own position. An idle socket has no goroutine, buffer or timer, and an idle
// stream costs no periodic work.
package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/time/rate"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var (
	errDraining = errors.New("gateway is draining")
	errDegraded = errors.New("gateway is degraded until it has been healthy for its hold time")
)

// Gateway is a running gateway. Its methods must be called on its first loop.
type Gateway struct {
	config           Config
	metrics          *metrics
	overloadMetrics  overloadMetrics
	workers          []*worker
	listener         env.Listener
	endpoint         *link.Endpoint // of the agent
	agent            *membership.Agent
	contact          contactMonitor
	excessLimiter    *rate.Limiter
	handshakeLimiter *rate.Limiter
	isDraining       bool

	// Shared by the workers.
	isReplaced       atomic.Bool   // since Retire
	lastID           atomic.Uint64 // of streams and sockets
	lastLinkID       atomic.Uint64 // of mirrored links and their carriers
	connectionCount  atomic.Int64
	keepAliveCount   atomic.Int64 // HTTP connections that wait for their next request
	subjects         subjectLimiter
	earlyInputBytes  atomic.Int64 // the sum of httpConn.earlyInputBytes
	documentLimits   hocuspocus.Limits
	pendingJoinCount atomic.Int64
	joinLimiter      *rate.Limiter
	loopDelay        atomic.Int64 // the latest result of agent.GetLoopDelay

	relayedConfirmations atomic.Pointer[relayedConfirmations]
}

// Start starts a gateway. It must be called on loops[0], which also accepts
// connections and runs the membership agent.
func Start(loops []env.Loop, config Config) (*Gateway, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, fmt.Errorf("gateway configuration: %w", err)
	}
	g := &Gateway{config: config, joinLimiter: rate.NewLimiter(rate.Limit(config.MaxJoinRate), config.MaxJoinRate)}
	g.documentLimits = hocuspocus.Limits{
		MaxFrameRate: config.MaxFrameRate, IdleTimeout: config.HandshakeTimeout,
		MaxUnreadBytes: int64(config.ReassemblyLimit / earlyInputDivisor), ConnectionCount: &g.connectionCount,
	}
	excessBurst := 1 + config.MaxSockets/50
	g.excessLimiter = rate.NewLimiter(rate.Limit(float64(excessBurst)/config.HandshakeTimeout.Seconds()), excessBurst)
	g.handshakeLimiter = rate.NewLimiter(rate.Limit(config.MaxHandshakeRate), config.MaxHandshakeRate)
	var err error
	if config.Listen == nil {
		config.Listen = loops[0].Listen
	}
	g.listener, err = config.Listen(config.ListenAddress, g.acceptConn)
	if err != nil {
		return nil, fmt.Errorf("listen for clients: %w", err)
	}
	identity := protocol.Identity{Node: config.ID, Role: protocol.RoleGateway, Incarnation: protocol.NewIncarnation(loops[0].Rand())}
	for _, loop := range loops {
		g.workers = append(g.workers, newWorker(g, loop, len(loops)))
	}
	g.metrics = newMetrics(config.Metrics, g)
	g.overloadMetrics = newOverloadMetrics(config.Metrics, len(loops))
	reserve := g.startLinkReserve()
	g.endpoint = link.NewEndpoint(loops[0], identity, config.LinkTLS, config.Logger)
	g.postToWorkers(func(w *worker) {
		w.startEndpointAndTimers(identity)
		w.endpoint.SetHealth(g.endpoint.Health())
	})
	g.agent = membership.StartAgent(g.endpoint, membership.Config{
		Config:      config.Config,
		LoopCount:   len(loops),
		BuildReport: g.buildReport,
		OnOrder:     g.executeOrder,
		OnView: func(view *membership.View) {
			reserve.setView(view)
			g.postToWorkers(func(w *worker) { w.setView(view) })
		},
		OnRemoved:            func(next protocol.Incarnation) { g.postToWorkers(func(w *worker) { w.changeIncarnation(next) }) },
		ListUnconfirmedHosts: func() []protocol.Incarnation { return g.sumStatistics().hosts.unconfirmed },
		OnConfirmations:      g.setRelayedConfirmations,
		OnForcedRecoveries: func(added protocol.ForcedRecoveries) {
			g.postToWorkers(func(w *worker) { w.addRecoveries(added) })
		},
	})
	g.contact.startProbing(g.agent, g.endpoint)
	return g, nil
}

// Addr returns the address on which the gateway accepts clients.
func (g *Gateway) Addr() string { return g.listener.Addr() }

// CheckReady implements node.Node.
func (g *Gateway) CheckReady() error {
	if g.isDraining {
		return errDraining
	}
	if g.agent.IsDegraded() { // The agent is ready as soon as the fault ends, but new clients would bring it back.
		return cmp.Or(g.agent.CheckReady(), errDegraded)
	}
	return cmp.Or(g.agent.CheckReady(), g.contact.checkContact())
}

// Shutdown refuses new clients, closes the sockets gradually with 1012, each
// after its accepted frames have committed, and then leaves the cluster.
func (g *Gateway) Shutdown(done func(error)) {
	g.isDraining = true
	g.agent.RequestDrain()
	remainingCount := len(g.workers)
	onWorkerDrained := func() {
		remainingCount--
		if remainingCount == 0 {
			g.agent.Leave(func() {
				g.Close()
				done(nil)
			})
		}
	}
	g.postToWorkers(func(w *worker) {
		w.startDrain(func() { g.workers[0].loop.Post(onWorkerDrained) })
	})
}

// Close stops the listener, links and timers with no handover. Client connections end with the loops.
func (g *Gateway) Close() {
	g.listener.Close()
	g.contact.ticker.Stop()
	g.agent.Close()
	g.endpoint.Close()
	g.postToWorkers((*worker).stopEndpointAndTimers)
}

func (g *Gateway) postToWorkers(callback func(*worker)) {
	for _, w := range g.workers {
		w.loop.Post(func() { callback(w) })
	}
}

func (g *Gateway) selectWorker(room protocol.RoomID) *worker {
	return g.workers[hostring.SelectLoop(room.Hash(), len(g.workers))]
}
