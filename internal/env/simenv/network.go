package simenv

import (
	"container/list"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// keepaliveInterval is when TCP probes an idle connection, as package net configures it. Only
// dialers benefit here, so that a listener's own timeouts have to detect its dead peers.
const keepaliveInterval = 15 * time.Second

// Network models TCP between machines. Bytes arrive in order and may be split or
// coalesced. A blocked route holds them until it is healed, as retransmission does.
type Network struct {
	// Latency is the one-way delay of routes that have none of their own.
	Latency Latency
	// WindowSize is how many unread bytes the kernels hold per direction of a connection.
	WindowSize int
	// RemoteAddresses has the machines whose connections have an address of their own.
	RemoteAddresses map[string]netip.AddrPort
	// Tap, if set, is called for each new connection. The functions that it
	// returns, if any, see the bytes of one direction just before the receiver does.
	Tap func(dialer, listener *Process) (toListener, toDialer func(data []byte))

	world        *World
	listeners    map[string]*listener
	conns        list.List // the open *conn
	blocked      map[route]bool
	rejected     map[route]bool
	latencies    map[route]Latency
	lossShares   map[route]float64
	queues       map[route]*transmitQueue // by routes with only one end
	packetQueues map[string]*packetQueue  // by machine
	interfaces   map[string]string        // by machine, if it has a shared one
	onHeal       []func()
	buffers      bufferPool
	lastPort     int
}

// route is one direction between two machines.
type route struct {
	from, to string
}

func newNetwork(world *World) *Network {
	return &Network{
		Latency:         Latency{50 * time.Microsecond, 300 * time.Microsecond},
		WindowSize:      256 << 10,
		RemoteAddresses: map[string]netip.AddrPort{},
		world:           world,
		listeners:       map[string]*listener{},
		blocked:         map[route]bool{},
		rejected:        map[route]bool{},
		latencies:       map[route]Latency{},
		lossShares:      map[route]float64{},
		queues:          map[route]*transmitQueue{},
		packetQueues:    map[string]*packetQueue{},
		interfaces:      map[string]string{},
		lastPort:        32767,
	}
}

// SetBlocked holds or releases what machine from sends to machine to.
func (n *Network) SetBlocked(from, to string, isBlocked bool) {
	if n.blocked[route{from, to}] = isBlocked; !isBlocked {
		n.retryBlocked()
	}
}

// RejectConnections resets the connections between machines a and b, and refuses new ones
// until Heal, like a firewall that answers with TCP resets.
func (n *Network) RejectConnections(a, b string) {
	n.rejected[route{a, b}] = true
	n.rejected[route{b, a}] = true
	n.ResetConnections(func(dialer, listener *Process) bool { return n.rejected[route{dialer.machine, listener.machine}] })
}

// SetLatency overrides the delay from machine from to machine to.
func (n *Network) SetLatency(from, to string, latency Latency) {
	n.latencies[route{from, to}] = latency
}

// Heal removes every block, rejection, loss and latency override.
func (n *Network) Heal() {
	clear(n.blocked)
	clear(n.rejected)
	clear(n.latencies)
	clear(n.lossShares)
	n.retryBlocked()
}

// ResetConnections resets both ends of the connections that match selects, and
// loses their bytes in flight. It returns their number.
func (n *Network) ResetConnections(match func(dialer, listener *Process) bool) (count int) {
	for _, c := range n.listConns() {
		if c.isDialer && c.peer != nil && match(c.process, c.peer.process) {
			c.reset()
			c.peer.reset()
			count++
		}
	}
	return count
}

func (n *Network) retryBlocked() {
	for _, retry := range n.onHeal {
		n.world.scheduleEvent(nil, n.world.drawDelay(n.Latency), retry)
	}
	n.onHeal = nil
}

func (n *Network) getLatency(r route) Latency {
	if latency, ok := n.latencies[r]; ok {
		return latency
	}
	return n.Latency
}

func (n *Network) drawDelay(r route) time.Duration { return n.world.drawDelay(n.getLatency(r)) }

func (n *Network) listConns() []*conn {
	conns := make([]*conn, 0, n.conns.Len())
	for element := n.conns.Front(); element != nil; element = element.Next() {
		conns = append(conns, element.Value.(*conn))
	}
	return conns
}

func (n *Network) removeProcess(process *Process, isSilent bool) {
	for _, l := range n.listeners {
		if l.process == process {
			l.Close()
		}
	}
	for _, c := range n.listConns() {
		if c.process != process {
			continue
		}
		if isSilent {
			c.discardOutput(0)
			c.release()
			if !c.isDialer {
				n.world.scheduleEvent(nil, keepaliveInterval, func() { c.send(segment{err: syscall.ECONNRESET}) })
			}
		} else {
			c.Abort()
		}
	}
}

type listener struct {
	process *Process
	address string
	accept  func(env.Conn) env.ConnHandler
}

// Listen implements [env.Loop]. The host part of address is replaced by the process's machine.
func (p *Process) Listen(address string, accept func(env.Conn) env.ConnHandler) (env.Listener, error) {
	n := p.world.Network
	_, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if port == "0" {
		n.lastPort++
		port = strconv.Itoa(n.lastPort)
	}
	l := &listener{process: p, address: net.JoinHostPort(p.machine, port), accept: accept}
	if n.listeners[l.address] != nil {
		return nil, fmt.Errorf("listen on %s: %w", l.address, syscall.EADDRINUSE)
	}
	n.listeners[l.address] = l
	return l, nil
}

func (l *listener) Addr() string { return l.address }

func (l *listener) isOpen() bool { return l.process.world.Network.listeners[l.address] == l }

func (l *listener) Close() {
	if l.isOpen() {
		delete(l.process.world.Network.listeners, l.address)
	}
}

// Dial implements [env.Loop].
func (p *Process) Dial(address string, handler env.ConnHandler) env.Conn {
	n := p.world.Network
	machine, _, _ := net.SplitHostPort(address)
	c := n.newConn(p, route{p.machine, machine})
	c.handler, c.isDialer = handler, true
	n.world.scheduleEvent(nil, 2*n.drawDelay(c.route), func() { n.connect(c, address) })
	return c
}

// connect completes the TCP handshake of dialer, which needs both directions but
// not the listening process itself.
func (n *Network) connect(dialer *conn, address string) {
	reverse := route{dialer.route.to, dialer.route.from}
	l := n.listeners[address]
	switch {
	case dialer.process.isDead || dialer.isClosed() && dialer.outputSize == 0:
	case n.blocked[dialer.route] || n.blocked[reverse]:
		n.onHeal = append(n.onHeal, func() { n.connect(dialer, address) })
	case l == nil || n.rejected[dialer.route]:
		dialer.process.Post(func() { dialer.fail(fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)) })
	default:
		accepted := n.newConn(l.process, reverse)
		dialer.peer, accepted.peer = accepted, dialer
		if n.Tap != nil {
			dialer.tap, accepted.tap = n.Tap(dialer.process, l.process)
		}
		l.process.Post(func() {
			if l.isOpen() {
				accepted.handler = l.accept(accepted)
			}
			if accepted.handler == nil {
				accepted.Abort()
			}
		})
		dialer.scheduleDelivery()
	}
}
