package host

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/host/blobstore"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/host/turnmeter"
	"github.com/mabrook-studio/roomd/internal/host/turnqueue"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/link/mirror"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// tickInterval is the period of the host's housekeeping. No tick visits a hibernated room.
const (
	tickInterval   = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)
)

// Host is a running host. Its methods must be called on its loop.
type Host struct {
	loop      env.Loop
	config    Config
	logger    *slog.Logger
	metrics   *metrics
	schemas   map[string]uint32 // by room type
	endpoint  *link.Endpoint
	agent     *membership.Agent
	store     *storeclient.Client
	ticker    env.Timer
	tickCount int
	// clockOffset is the wall clock minus the monotonic clock, when alarms were last scheduled.
	clockOffset time.Duration
	isClosed    bool

	roomErrors      errorHistory
	turnMeter       turnmeter.Meter
	roomsByID       map[protocol.RoomID]*room
	bulkFlushes     bulkFlushQueue
	ownerHints      ownerHints
	rooms           slicesx.OrderedSet[*room]
	awakeRooms      slicesx.OrderedSet[*room]
	roomsWithSpills slicesx.OrderedSet[*room]
	roomsWithTails  slicesx.OrderedSet[*room]
	lastActivation  uint64
	storedFormat    protocol.Format       // of the latest view
	emptyHistory    *protocol.RoomHistory // has only the cluster of the latest view
	viewWaiters     []func()              // activations that continue at the next view or tick
	cacheBytes      int
	outboxBytes     int
	tailBytes       int
	spillBytes      int

	gatewayLinks slicesx.OrderedSet[*gatewayLink]
	mirrors      *mirror.Host
	// gatewayViews maps each gateway that a room refers to, to a view that lists it.
	gatewayViews map[protocol.Incarnation]protocol.ViewVersion
	tombstones   tombstoneTable
	lostPeriods  map[protocol.ShardID][]protocol.LostPeriod

	executors   *executor.Pool
	work        *workqueue.Queue
	loadBudget  loadBudget
	commits     commitQueue
	turnDelayer *turnDelayer
	blobs       *blobstore.Store
	maintenance *workqueue.Backlog[*room]
	contact     contactState
	movedRooms  movedRooms
	probes      deque.Deque[*storeclient.Request]
	// ownershipCheck is nil while the membership is confirmed.
	ownershipCheck *ownershipCheck
	mover          mover
	messages       messageRouter
	containment    *containment
	shutdown       *shutdown // nil until Shutdown

	usage            Usage
	isMeasuringUsage bool

	// Buffers that the hot path reuses.
	outboxEncoder   outbox.Encoder
	eventPool       turnqueue.Pool[*stream]
	eventsMessage   protocol.Events
	mergedPresence  []protocol.PresenceValue
	outputsMessage  protocol.Outputs
	presenceMessage protocol.Presence
}

var _ node.Node = (*Host)(nil)

// Start starts a host. It must be called on loop.
func Start(loop env.Loop, config Config) (*Host, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	h := &Host{
		loop:         loop,
		turnDelayer:  newTurnDelayer(loop),
		config:       config,
		logger:       config.Logger,
		metrics:      newMetrics(config.Metrics),
		schemas:      make(map[string]uint32),
		containment:  newContainment(loop, &config),
		work:         workqueue.New(loop, loop.GetCoreCount()),
		roomsByID:    make(map[protocol.RoomID]*room),
		gatewayViews: make(map[protocol.Incarnation]protocol.ViewVersion),
		tombstones:   make(tombstoneTable),
		lostPeriods:  make(map[protocol.ShardID][]protocol.LostPeriod),
	}
	h.maintenance = newMaintenanceBacklog(h.work)
	h.mover = newMover(h)
	h.messages.peers = make(map[protocol.Incarnation]*messagePeer)
	h.loadBudget.job = env.NewBatchJob(loop, h.admitWaitingLoads)
	h.commits.flushCallback = h.flushCommits
	h.blobs = blobstore.New(loop.Now, config.MaxBlobBytes)
	h.executors = executor.NewPool(loop, executor.Config{TurnTimeout: config.TurnTimeout, IsIsolated: h.containment.isIsolated, OnTimeout: h.ReportFault})
	roomTypes := config.Application.RoomTypes()
	for _, roomType := range roomTypes {
		h.schemas[roomType.Name] = roomType.Schema
	}

	identity := protocol.Identity{Node: config.ID, Role: protocol.RoleHost, Incarnation: protocol.NewIncarnation(loop.Rand())}
	h.bulkFlushes.job = env.NewBatchJob(loop, h.bulkFlushes.flushStreams)
	h.endpoint = link.NewEndpoint(loop, identity, config.LinkTLS, config.Logger)
	h.mirrors = mirror.NewHost(h.endpoint)
	listener, err := h.endpoint.Listen(config.ListenAddress, h.acceptLink)
	if err != nil {
		h.endpoint.Close()
		return nil, fmt.Errorf("host: %w", err)
	}
	h.config.AdvertiseAddress = cmp.Or(config.AdvertiseAddress, listener.Addr())
	h.store = storeclient.New(h.endpoint)
	h.store.ReportFullStorage()
	h.agent = membership.StartAgent(h.endpoint, membership.Config{
		Config:      h.config.Config,
		RoomTypes:   roomTypes,
		IsCanary:    config.IsCanary,
		BuildReport: h.buildReport,
		OnView:      h.applyView,
		OnRemoved:   func(protocol.Incarnation) { h.dropRooms() },
		OnOrder:     h.executeOrder,

		ClaimOwnership:     h.claimOwnership,
		OnForcedRecoveries: h.dropFencedShards,
	})
	h.ticker = env.Repeat(loop, tickInterval, h.handleTick)
	return h, nil
}

// CheckReady implements [node.Node].
func (h *Host) CheckReady() error {
	switch err := h.agent.CheckReady(); {
	case err != nil:
		return err
	case h.contact.isIsolated:
		return errIsolated
	case h.isDraining() && !h.agent.IsDegraded(): // a fault that has ended must not block a rollout
		return errDraining
	}
	return nil
}

// Close stops the host at once, without handing over its rooms.
func (h *Host) Close() {
	if h.isClosed {
		return
	}
	h.isClosed = true
	h.ticker.Stop()
	h.agent.Close()
	h.store.Close()
	h.endpoint.Close()
	h.executors.Close()
	h.dropRooms()
	h.blobs.Clear()
}

func (h *Host) acceptLink(l *link.Link) link.Handler {
	switch role := l.Peer().Role; {
	case role == protocol.RoleHost:
		if l.Class() == protocol.ClassBulk {
			l.ReadInBackground()
		}
		return &sourceLink{host: h}
	case role != protocol.RoleGateway:
		return activateHandler{h}
	case l.Class() == protocol.ClassBulk:
		return h.blobs.NewLinkHandler()
	case h.contact.isIsolated:
		return nil
	default:
		return h.newGatewayLink(l)
	}
}

func (h *Host) applyView(view *membership.View) {
	h.recordHeartbeat()
	h.containment.applyView(view.View)
	h.store.SetView(view.View)
	h.storedFormat = view.Format
	h.emptyHistory = &protocol.RoomHistory{Cluster: view.Cluster}
	h.resumeViewWaiters()
	h.checkGateways(view)
	h.closeRemovedPeers(view)
	h.mover.applyView(view)
	h.updateDrain()
	h.applyRollout(view)
	h.offerWithheldMessages()
}

func (h *Host) handleTick() {
	h.tickCount++
	h.recordHeartbeat()
	h.checkClockStep()
	h.resumeViewWaiters()
	h.checkContact()
	h.mirrors.ExpireState()
	h.checkHungCode(h.executors.CountAbandonedTurns())
	h.executors.CheckTimeouts(tickInterval)
	h.work.ExpireStalledWork()
	h.loadBudget.scheduleAdmission()
	h.mover.checkStopDelays()
	h.hibernateIdleRooms()
	h.expireTails()
	h.trimSpills()
	h.enforceCacheLimit()
	h.updateDrain()
	h.checkTaskWait()
	h.mover.reclaimBlockedCapacity()
	h.mover.retryPostponedRooms()
	if h.tickCount%ownerHintPeriodTicks == 0 {
		h.ownerHints.startPeriod()
		h.messages.startPeriod()
	}
	if h.tickCount%ticksPerSecond == 0 {
		h.blobs.ExpireBlobs()
		h.turnMeter.StartPeriod()
		h.measureUsage()
		h.updateGauges()
	}
	h.tickShutdown()
}

// dropRooms forgets everything that the host holds under its incarnation, except for blobs, which gateways may still read.
func (h *Host) dropRooms() {
	for _, r := range h.rooms.CopyItems() {
		r.dropFromHost(protocol.Detach{Reason: protocol.DetachRetry})
	}
	h.cancelProbes(0)
	h.endOwnershipCheck()
	h.contact = contactState{}
}
