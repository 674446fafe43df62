package loadgen

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// minSharedRouteCount is the fewest delayed routes that show a queue on the generator's side.
// With fewer, the gateways' machines are as likely a cause.
const minSharedRouteCount = 3

// minGeneratorShortage is the [env.Loop.GetCPUShortage] from which the generator's own machine explains a queue on only some of its routes.
const minGeneratorShortage = 0.5

// pongSize is the size of a masked frame without payload.
const pongSize = 6

// sharedDelayMeter measures the network delay that all routes of a loop share, such as that of a packet queue in the
// generator's own machine. While any socket waits, it sends pongs on one socket per route, and times their TCP acknowledgments.
//
// Invariant: the delay exceeds the round trip of no route in use. It is therefore zero while only other loops have sockets on one.
// A gateway's kernel acknowledges a pong however slow the
// process is, so neither a slow cluster nor one slow route causes a delay. For example, if 89 routes take 4 s and one takes 30 ms, it is zero.
//
// The one exception is a machine that lacks CPU time, whose routes can have separate queues. See [sharedDelayMeter.measureRouteDelay].
type sharedDelayMeter struct {
	// probes has an element for each route that has a socket.
	probes        []*routeProbe
	nextProbeTime time.Duration
	// delay was measured at measurementTime.
	delay, measurementTime time.Duration
}

// routeProbe is the socket that stands for a route, with its unacknowledged pongs in order.
type routeProbe struct {
	client *client
	path   *pathMonitor
	pongs  []requestWrite
	// delay is the age of the oldest of pongs at the meter's measurementTime.
	delay time.Duration
}

func (p *routeProbe) isOpen() bool { return p.client.hasJoined() && p.client.path == p.path }

// measureDelay returns for how long every route has had an unacknowledged pong, if that is at least minProbedWait.
// It probes at most once per pathCheckInterval.
func (m *sharedDelayMeter) measureDelay(clients []*client, routes map[string]*route, now time.Duration) time.Duration {
	if now >= m.nextProbeTime {
		m.nextProbeTime = now + pathCheckInterval
		m.selectProbes(clients)
		m.delay, m.measurementTime = m.probeRoutes(routes, now), now
	}
	if m.delay < minProbedWait {
		return 0
	}
	// The delay may have ended since the measurement.
	return max(m.delay-(now-m.measurementTime), 0)
}

// measureRouteDelay follows measureDelay. It returns the part of the delay of path's route that is attributable to the
// generator's machine: a hypervisor withholds its CPU time, and minSharedRouteCount routes have at least that delay.
// The socket's own input must have waited as long. For example, if one route takes 10 s and two take 1 s, it is 1 s.
func (m *sharedDelayMeter) measureRouteDelay(path *pathMonitor, cpuShortage float64, now time.Duration) time.Duration {
	if cpuShortage < minGeneratorShortage {
		return 0
	}
	// A failed route, as in a zone cut, is no evidence of a queue on a route that still gets acknowledgments.
	omitsFailedRoutes := path.route.hasRecentAck(now)
	var ownDelay time.Duration
	var delays []time.Duration
	for _, probe := range m.probes {
		if probe.delay < minProbedWait {
			continue
		}
		if probe.path.route == path.route {
			ownDelay = probe.delay
		} else if omitsFailedRoutes && probe.path.route.isInBackoff(0, now) {
			continue
		}
		delays = append(delays, probe.delay)
	}
	if len(delays) < minSharedRouteCount {
		return 0
	}
	slices.Sort(delays)
	delay := min(ownDelay, delays[len(delays)-minSharedRouteCount]) - (now - m.measurementTime)
	return max(min(delay, now-path.ackedSendTime), 0)
}

// selectProbes replaces the probes whose sockets have closed, and adds those of further routes.
func (m *sharedDelayMeter) selectProbes(clients []*client) {
	hasProbe := map[*route]bool{}
	var probes []*routeProbe
	for _, probe := range m.probes {
		if probe.isOpen() {
			probes, hasProbe[probe.path.route] = append(probes, probe), true
		}
	}
	for _, c := range clients {
		if c.hasJoined() && !c.isSlowReader && !hasProbe[c.path.route] {
			probes, hasProbe[c.path.route] = append(probes, &routeProbe{client: c, path: c.path}), true
		}
	}
	m.probes = probes
}

func (m *sharedDelayMeter) probeRoutes(routes map[string]*route, now time.Duration) time.Duration {
	if len(m.probes) < minSharedRouteCount {
		return 0
	}
	delay := never
	for _, probe := range m.probes {
		probe.delay = probe.sendPong(now)
		delay = min(delay, probe.delay)
	}
	if m.omitsUsedRoute(routes) {
		return 0
	}
	return delay
}

// omitsUsedRoute reports whether a route without a probe has a joined socket on any loop.
func (m *sharedDelayMeter) omitsUsedRoute(routes map[string]*route) bool {
	for _, r := range routes {
		hasProbe := slices.ContainsFunc(m.probes, func(probe *routeProbe) bool { return probe.path.route == r })
		if !hasProbe && r.joinedSocketCount.Load() > 0 {
			return true
		}
	}
	return false
}

// routeUse counts one socket in the joinedSocketCount of its route.
type routeUse struct{ route *route }

// setRoute takes nil once the socket has closed.
func (u *routeUse) setRoute(next *route) {
	if next != nil {
		next.joinedSocketCount.Add(1)
	}
	if u.route != nil {
		u.route.joinedSocketCount.Add(-1)
	}
	u.route = next
}

// sendPong returns the age of the oldest earlier pong that is unacknowledged, or zero.
func (p *routeProbe) sendPong(now time.Duration) (age time.Duration) {
	conn := p.path.socket.Conn()
	before := env.GetTCPStatus(conn)
	for len(p.pongs) > 0 && p.pongs[0].endOffset <= before.AckedBytes {
		p.pongs = p.pongs[1:]
	}
	// A gateway that has stopped reading closes its window, which delays the pongs without any queue in the network.
	if before.IsWindowClosed {
		p.pongs = nil
		return 0
	}
	if len(p.pongs) > 0 {
		age = now - p.pongs[0].time
	}
	p.path.socket.SendPong()
	p.pongs = append(p.pongs, requestWrite{time: now, endOffset: before.WrittenBytes + pongSize})
	return age
}
