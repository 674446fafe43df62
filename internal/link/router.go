package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// maxConcurrentSearches bounds the connects that dead peers cost, because their searches run until raceTimeout.
	// It does not delay the peers behind one partition, which take the relays that the first races find.
	maxConcurrentSearches = 8
	maxRelayCount         = 8 // of one race
	// Behind a proxy no test fails early, so a race of handshakes starts all its relays at once. It has at least
	// the first two of drawRelays, and more while all members together would cost a peer at most maxPeerHandshakes.
	maxPeerHandshakes = 256
	// A route keeps a relay for minRelayDuration before it tries the direct path. The duration
	// doubles with each return, so that a flapping link causes ever fewer pauses.
	minRelayDuration = 5 * time.Second
	maxRelayDuration = 16 * minRelayDuration
)

// directPath is the path without a relay. Any other is the address of a relay.
const directPath = ""

// routedLinks is what a router needs of an [Endpoint].
type routedLinks interface {
	testPath(address, path string, class protocol.LinkClass, report func(hasAnswered bool)) (cancel func())
	watchAcks(address string) (getResult func() (isComplete, isStalled bool))
	isPathWorking(address string) bool
	isSilent(address string) bool
	getConnectTimeout() time.Duration
	failStalledLinks(address string)
	applyRoute(address, path string)
}

// router chooses the path of the links to each address. While such a link is overdue, it tests
// the current path, and if that fails, races it against a few others.
//
// A test is a TCP connect, because a late peer is usually overloaded, and handshakes would add to its load. But a proxy can accept
// and acknowledge for a peer that it cannot reach. A peer that is silent, and not merely slow, therefore has races of handshakes.
//
// Each test through a relay costs that healthy node a handshake, so futile races have a budget. If a zone with 100 hosts fails, a
// gateway races three of them and then one per second. If only the paths have failed, each race succeeds, and the next starts at once.
type router struct {
	loop      env.Loop
	self      protocol.NodeID
	directory directory
	links     routedLinks

	routes []*route // in order of creation
	// A search is a test of the current path, and perhaps a race. waiting lists the routes that need one, oldest first.
	waiting     []*route
	searchCount int
	// blocked lists the routes whose search has found a dead path, and has no token for a race.
	blocked                        []*route
	connectBudget, handshakeBudget raceBudget
}

func newRouter(loop env.Loop, self protocol.NodeID, links routedLinks) router {
	return router{
		loop: loop, self: self, links: links,
		connectBudget:   raceBudget{refillInterval: time.Second},
		handshakeBudget: raceBudget{refillInterval: 20 * time.Second},
	}
}

// route is the state of an address that has been overdue recently.
type route struct {
	address, path string
	// isSearching includes the wait for a search.
	isSearching bool
	// isRacing says that the search has begun its race, whose winner replaces the path.
	isRacing bool
	// raceCount is the number of races of connects for the current fault, the last of which began at lastRaceTime.
	raceCount    int
	lastRaceTime env.Instant
	// blockTimer ends the route's wait in router.blocked.
	blockTimer env.Timer
	// The links have been overdue, without a winner, from overdueSince to lastOverdue.
	overdueSince, lastOverdue  env.Instant
	nextSearchTime, returnTime env.Instant
	relayDuration              time.Duration
	// nextFallbackTime is the earliest test of the direct path for an overdue relay.
	nextFallbackTime env.Instant
}

// seemsDead reports whether two races have found no path to the peer, and the last one is recent.
func (r *route) seemsDead(now env.Instant) bool {
	return r.raceCount >= 2 && now.Sub(r.lastRaceTime) < minRelayDuration
}

func (r *router) findRoute(address string) *route {
	if index := slices.IndexFunc(r.routes, func(route *route) bool { return route.address == address }); index >= 0 {
		return r.routes[index]
	}
	return nil
}

func (r *router) getPath(address string) string {
	if route := r.findRoute(address); route != nil {
		return route.path
	}
	return directPath
}

// reportOverdue says that a link to address is late, or that its connect or its relay has failed. lastSuccess is
// when the link last worked, or zero. Races for an earlier fault do not delay the one for a new fault.
func (r *router) reportOverdue(address string, lastSuccess env.Instant) {
	target, now := r.findRoute(address), r.loop.Now()
	if target != nil && target.path != directPath && now >= target.nextFallbackTime {
		// The relay may have failed with its zone. A degraded peer gets no race, and that zone's peers use up the budget for races.
		target.nextFallbackTime = now.Add(minRelayDuration)
		r.testDirectPath(target)
	}
	if !r.directory.mayBeReachable(address) {
		return
	}
	if target == nil {
		target = &route{address: address, relayDuration: minRelayDuration}
		r.routes = append(r.routes, target)
	}
	if target.overdueSince == 0 || target.overdueSince < lastSuccess || now.Sub(target.lastOverdue) > minRelayDuration {
		target.overdueSince, target.nextSearchTime = cmp.Or(lastSuccess, now), now
		target.raceCount = 0
	}
	target.lastOverdue = now
	if now >= target.nextSearchTime && !target.isSearching {
		target.isSearching = true
		r.waiting = append(r.waiting, target)
		r.startSearches()
	}
}

func (r *router) maintainRoutes() {
	now := r.loop.Now()
	r.routes = slices.DeleteFunc(r.routes, func(route *route) bool {
		isUnused := route.path == directPath && now.Sub(max(route.lastOverdue, route.returnTime)) > maxRelayDuration
		return isUnused || !r.directory.hasAddress(route.address)
	})
	for _, route := range r.routes {
		if route.path != directPath && now >= route.returnTime {
			route.returnTime = now.Add(minRelayDuration)
			r.testDirectPath(route)
		}
	}
}

// testDirectPath ends the detour if the peer answers. It is not limited like a race, because a failure costs no handshake.
func (r *router) testDirectPath(route *route) {
	cancel := r.links.testPath(route.address, directPath, protocol.ClassHandshakeTest, func(hasAnswered bool) {
		if hasAnswered && !route.isRacing {
			r.setPath(route, directPath)
		}
	})
	r.loop.AfterFunc(raceTimeout, cancel)
}

func (r *router) startSearches() {
	for len(r.waiting) > 0 && r.searchCount < maxConcurrentSearches {
		route := r.waiting[0]
		r.waiting = r.waiting[1:]
		route.isSearching = !r.links.isPathWorking(route.address)
		if route.isSearching {
			r.searchCount++
			r.testCurrentPath(route)
		}
	}
}

// testCurrentPath decides only after connectTimeout, in which the links may recover.
func (r *router) testCurrentPath(route *route) {
	var timer env.Timer
	getAcks := r.links.watchAcks(route.address)
	isConnected, decisionTime := false, r.loop.Now().Add(connectTimeout)
	cancel := r.links.testPath(route.address, route.path, protocol.ClassConnectTest, func(hasAnswered bool) {
		isConnected = hasAnswered
		timer.Reset(decisionTime.Sub(r.loop.Now()))
	})
	timer = r.loop.AfterFunc(raceTimeout, func() {
		cancel()
		now := r.loop.Now()
		isAcked, isStalled := getAcks()
		switch {
		case r.links.isPathWorking(route.address):
		case !isConnected:
			r.requestRace(route)
			return
		case isStalled:
			r.links.failStalledLinks(route.address)
		case !isAcked || !r.links.isSilent(route.address):
		case r.handshakeBudget.takeToken(now, 0):
			r.racePaths(route, protocol.ClassHandshakeTest, max(2, maxPeerHandshakes/max(len(r.directory.members), 1)))
			return
		}
		r.finishSearch(route, route.path)
		route.nextSearchTime = max(route.nextSearchTime, now.Add(overdueTolerance))
	})
}

// requestRace races a route whose path is dead, if the budget allows that within raceTimeout.
func (r *router) requestRace(route *route) {
	r.blocked = append(r.blocked, route)
	route.blockTimer = r.loop.AfterFunc(raceTimeout, func() {
		index := slices.Index(r.blocked, route)
		r.blocked = slices.Delete(r.blocked, index, index+1)
		r.finishSearch(route, route.path)
	})
	r.startBlockedRaces()
}

// startBlockedRaces keeps the last token for a new fault. A degraded node races nothing, because all its paths are bad.
func (r *router) startBlockedRaces() {
	if r.directory.isNodeDegraded(r.self) {
		return
	}
	r.blocked = slices.DeleteFunc(r.blocked, func(route *route) bool {
		now := r.loop.Now()
		if route.seemsDead(now) || !r.connectBudget.takeToken(now, min(route.raceCount, 1)) {
			return false
		}
		route.blockTimer.Stop()
		route.raceCount++
		route.lastRaceTime = now
		r.racePaths(route, protocol.ClassConnectTest, 1)
		return true
	})
}

func (r *router) racePaths(route *route, class protocol.LinkClass, initialCount int) {
	route.isRacing = true
	relayCount := maxRelayCount
	if class == protocol.ClassHandshakeTest { // A queue at the peer makes every test late, which would otherwise start all further relays.
		relayCount = min(initialCount, maxRelayCount)
	}
	paths := r.directory.drawRelays(r.self, route.address, relayCount, r.loop.Rand())
	if route.path != directPath {
		paths = slices.Insert(slices.DeleteFunc(paths, func(path string) bool { return path == route.path }), 0, directPath)
		initialCount++
	}
	race := &race{loop: r.loop, currentPath: route.path, untestedPaths: paths, maxWait: raceTimeout, testPath: func(path string, report func(bool)) func() {
		if path == directPath && route.path != directPath { // A proxy may be the reason for the relay.
			return r.links.testPath(route.address, path, protocol.ClassHandshakeTest, report)
		}
		return r.links.testPath(route.address, path, class, report)
	}}
	if class == protocol.ClassConnectTest { // A busy relay's delay says nothing about that of a connect.
		race.maxWait = r.links.getConnectTimeout()
	}
	race.startRace(initialCount, func(path string, hasAnswered bool) {
		switch {
		case path != route.path && class == protocol.ClassHandshakeTest:
			r.handshakeBudget.fillBucket()
		case path != route.path:
			r.connectBudget.fillBucket()
			r.sharePath(route.path, path)
		case hasAnswered:
			r.links.failStalledLinks(route.address)
		}
		r.finishSearch(route, path)
		r.startBlockedRaces()
	})
}

// sharePath moves waiting routes from failedPath to winner without a race, because they probably have the same fault.
// Each of the first races moves an equal share, which spreads them over the relays. A route that stays overdue is raced.
func (r *router) sharePath(failedPath, winner string) {
	similar := slicesx.Filter(r.waiting, func(route *route) bool {
		return route.path == failedPath && route.address != winner && !r.links.isPathWorking(route.address)
	})
	for _, route := range similar[:min(len(similar), len(r.routes)/maxFutileRaces)] {
		route.isSearching = false
		r.setPath(route, winner)
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(route *route) bool { return !route.isSearching })
}

func (r *router) finishSearch(route *route, winner string) {
	now := r.loop.Now()
	r.searchCount--
	route.isSearching, route.isRacing = false, false
	// Races follow each other at once while a handoff could still meet its deadline, and then ever more slowly.
	route.nextSearchTime = now.Add(min((now.Sub(route.overdueSince)-protocol.HandoffDeadline)/4, minRelayDuration))
	r.setPath(route, winner)
	r.startSearches()
}

func (r *router) setPath(route *route, path string) {
	switch path {
	case route.path:
		return
	case directPath:
		route.relayDuration = min(2*route.relayDuration, maxRelayDuration)
	default:
		route.returnTime = r.loop.Now().Add(route.relayDuration)
	}
	route.path, route.overdueSince, route.nextSearchTime = path, 0, 0
	r.links.applyRoute(route.address, path)
}
