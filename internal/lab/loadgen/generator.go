// Package loadgen drives a workload against a cluster, measures latency and
// verifies every frame with package history.
//
// The load is an open loop. Each client has a Poisson schedule, and latency runs
// from an edit's scheduled time, so a client that is disconnected or blocked
// accumulates latency instead of sending less. An edit that a client misses counts
// as infinitely late.
//
// A run has three phases:
//  1. Setup: the first client of each room preloads its state, then the others join.
//  2. Load: from [Generator.BeginLoad], a warmup and then the measurement.
//  3. Settling: each room waits for the frames that are due and reads back every object.
//
// The generator is a state machine on [env.Loop], so it also runs in the
// simulator. All sockets of a room, except spectators, are in one process and share its clock.
package loadgen

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// Config describes one generator. Only Workload and Gateways are required.
type Config struct {
	Workload *workload.Workload
	// Gateways are URLs such as "ws://127.0.0.1:8080". Each dial picks one at random.
	Gateways []string
	// HasRoomAffinity picks the gateway by a hash of the room instead, as a load balancer can.
	HasRoomAffinity bool
	// UnaffectedGateways are the elements of Gateways that a planned fault leaves
	// reachable. [Interval] has separate figures for their sockets.
	UnaffectedGateways []string
	// AuthorityPEM has the certificates that verify wss:// gateways. The default is the system's.
	AuthorityPEM []byte
	// RoomPrefix starts the name of every room. The rooms must not exist yet.
	RoomPrefix string
	// The generator runs part number Index of a workload that is split Count ways.
	Index, Count int

	CheckOptions history.Options
	// SettleTimeout is how long a silent room waits for missing frames after the
	// load. The default is just above CheckOptions.MaxPause. To detect a missing
	// leave, it must exceed CheckOptions.LeaveTimeout.
	SettleTimeout time.Duration
	// OnRecord receives the history. It is called from every loop, and must not retain the record.
	OnRecord func(*history.Record) `json:"-"`
	// NewDialect returns the wire protocol for one loop. The default is [NewWhiteboardDialect].
	NewDialect func(env.Loop) Dialect `json:"-"`
	// KeepsEditSpans fills [Result.EditSpans].
	KeepsEditSpans bool
}

// Generator is one run of a workload. Its methods may be called from any goroutine.
type Generator struct {
	config       Config
	gateways     []*url.URL
	routes       map[string]*route // by the host name of a gateway
	isUnaffected map[*url.URL]bool // by element of gateways
	origin       env.Instant       // of every time.Duration that denotes a moment
	wallOrigin   time.Time
	workers      []*worker

	socketCount        int
	readyClientCount   atomic.Int64
	unsettledLoopCount atomic.Int64
	runningLoopCount   atomic.Int64
	lastDialFailure    atomic.Value // string
}

// Progress counts what a generator has done so far, warmup included.
type Progress struct {
	// ReadyCount clients out of SocketCount have completed their setup.
	ReadyCount, SocketCount int
	// LastDialFailure is the reason of the latest failed dial, or empty.
	LastDialFailure string

	EditCount, DeliveryCount, CloseCount, ViolatedRoomCount int64
}

// Start begins the setup phase on loops, which must belong to one process.
func Start(loops []env.Loop, config Config) (*Generator, error) {
	config.Count = cmp.Or(config.Count, 1)
	config.SettleTimeout = cmp.Or(config.SettleTimeout, cmp.Or(config.CheckOptions.MaxPause, history.DefaultMaxPause)+time.Second)
	if config.NewDialect == nil {
		authorities, err := parseAuthorities(config.AuthorityPEM)
		if err != nil {
			return nil, err
		}
		config.NewDialect = func(loop env.Loop) Dialect { return NewWhiteboardDialect(loop, authorities) }
	}
	if config.Index < 0 || config.Index >= config.Count {
		return nil, fmt.Errorf("generator index is %d, expected at least 0 and less than count %d", config.Index, config.Count)
	}
	gateways, err := parseGateways(config.Gateways)
	if err != nil {
		return nil, err
	}
	g := &Generator{config: config, gateways: gateways, routes: map[string]*route{}, origin: loops[0].Now(), wallOrigin: loops[0].WallTime()}
	for _, gateway := range gateways {
		g.routes[gateway.Hostname()] = new(route)
	}
	g.isUnaffected = map[*url.URL]bool{}
	for _, text := range config.UnaffectedGateways {
		index := slices.Index(config.Gateways, text)
		if index < 0 {
			return nil, fmt.Errorf("unaffected gateway is %q, expected one of the gateway URLs", text)
		}
		g.isUnaffected[gateways[index]] = true
	}
	for _, loop := range loops {
		g.workers = append(g.workers, newWorker(g, loop))
	}
	g.addRooms(config.Workload.PlanRooms(config.Index, config.Count))
	g.addSpectators()
	g.unsettledLoopCount.Store(int64(len(loops)))
	g.runningLoopCount.Store(int64(len(loops)))
	g.postToWorkers((*worker).startClients)
	return g, nil
}

func (g *Generator) getRoute(gateway *url.URL) *route { return g.routes[gateway.Hostname()] }

// parseAuthorities returns nil, which selects the system's authorities, if authorityPEM is empty.
func parseAuthorities(authorityPEM []byte) (*x509.CertPool, error) {
	if len(authorityPEM) == 0 {
		return nil, nil
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("the %d bytes of AuthorityPEM contain no certificate", len(authorityPEM))
	}
	return authorities, nil
}

func parseGateways(texts []string) (gateways []*url.URL, err error) {
	if len(texts) == 0 {
		return nil, errors.New("no gateway URL")
	}
	for _, text := range texts {
		gateway, err := url.Parse(text)
		if err != nil || gateway.Scheme != "ws" && gateway.Scheme != "wss" || gateway.Port() == "" {
			return nil, fmt.Errorf("gateway URL is %q, expected ws://HOST:PORT or wss://HOST:PORT", text)
		}
		gateways = append(gateways, gateway)
	}
	return gateways, nil
}

// maxRoomSocketsPerLoop spreads only a very large room over several loops. One
// loop would take longer to read its sockets than the cluster takes to write them.
const maxRoomSocketsPerLoop = 1250

// addRooms keeps the other rooms off the loops of the very large ones if it can.
// They would otherwise measure how long those loops are busy, and not the cluster.
func (g *Generator) addRooms(plans []workload.Room) {
	largeLoopCount := 0
	for _, plan := range plans {
		if plan.SocketCount > maxRoomSocketsPerLoop {
			largeLoopCount += (plan.SocketCount-1)/maxRoomSocketsPerLoop + 1
		}
	}
	largeWorkers, smallWorkers := g.workers, g.workers
	hasSmallRoom := slices.ContainsFunc(plans, func(plan workload.Room) bool { return plan.SocketCount <= maxRoomSocketsPerLoop })
	if count := min(largeLoopCount, len(g.workers)*3/4); count > 0 && hasSmallRoom {
		largeWorkers, smallWorkers = g.workers[:count], g.workers[count:]
	}
	for index, plan := range plans {
		if plan.SocketCount > maxRoomSocketsPerLoop {
			g.addRoom(largeWorkers, index, plan)
		} else {
			g.addRoom(smallWorkers, index, plan)
		}
	}
}

func (g *Generator) addRoom(workers []*worker, roomIndex int, plan workload.Room) {
	r := newRoom(&g.config, plan)
	for index := range plan.SocketCount {
		w := workers[(roomIndex+index/maxRoomSocketsPerLoop)%len(workers)]
		c := newClient(w, r, index)
		r.clients, w.clients = append(r.clients, c), append(w.clients, c)
	}
	home := r.clients[0].worker
	home.rooms = append(home.rooms, r)
	home.setupQueue.PushBack(r.clients[0])
	g.socketCount += plan.SocketCount
}

func (g *Generator) postToWorkers(callback func(*worker)) {
	for _, w := range g.workers {
		w.loop.Post(func() { callback(w) })
	}
}

// IsReady reports whether the setup phase has completed.
func (g *Generator) IsReady() bool { return int(g.readyClientCount.Load()) == g.socketCount }

// BeginLoad starts the warmup after delay. It must be called once. Clients that
// have not completed their setup by then fall behind their schedules.
func (g *Generator) BeginLoad(delay time.Duration) {
	first := g.workers[0]
	first.loop.Post(func() {
		startTime := first.getTime() + delay
		g.postToWorkers(func(w *worker) { w.beginLoad(startTime) })
	})
}

// IsDone reports whether every room has settled and every socket is closed.
func (g *Generator) IsDone() bool { return g.runningLoopCount.Load() == 0 }

// GetProgress returns the current counts.
func (g *Generator) GetProgress() Progress {
	progress := Progress{ReadyCount: int(g.readyClientCount.Load()), SocketCount: g.socketCount}
	progress.LastDialFailure, _ = g.lastDialFailure.Load().(string)
	for _, w := range g.workers {
		progress.EditCount += w.editCount.Load()
		progress.DeliveryCount += w.deliveryCount.Load()
		progress.CloseCount += w.closeCount.Load()
		progress.ViolatedRoomCount += w.violatedRoomCount.Load()
	}
	return progress
}

// GetResult returns the measurements and verdicts. IsDone must be true.
func (g *Generator) GetResult() *Result {
	result := newResult(&g.config)
	result.GeneratorIndexes = []int{g.config.Index}
	result.SocketCount = g.socketCount
	for _, w := range g.workers {
		result.addResult(w.result)
	}
	return result
}

// ToRecordTime converts instant to the time of a [history.Record].
func (g *Generator) ToRecordTime(instant env.Instant) time.Duration { return instant.Sub(g.origin) }
