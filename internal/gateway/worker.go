package gateway

import (
	"container/list"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/gateway/compression"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/link/mirror"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// sweepInterval is the time between the steps of a sweep, which checks the
	// liveness of every socket sweepsPerPeerTimeout times per Config.PeerTimeout.
	sweepInterval        = deadline.MaxTimerInterval
	sweepsPerPeerTimeout = 6
)

// worker is the part of a gateway that runs on one loop.
type worker struct {
	gateway  *Gateway
	config   *Config
	loop     env.Loop
	endpoint *link.Endpoint
	// view is nil unless it lists incarnation.
	view        *membership.View
	incarnation protocol.Incarnation
	isDraining  bool
	// conversionTime is the latest [eventQueue.conversionTime] of any stream.
	conversionTime env.Instant

	streamsByRoom map[protocol.RoomID]*stream
	// recoveries are the forced recoveries that every link to a host has been told of.
	recoveries protocol.ForcedRecoveries
	// minHostFormat is the lowest [protocol.Hello.LatestFormat] of a host whose messages the worker accepts.
	minHostFormat protocol.Format

	streamsByID   map[protocol.StreamID]*stream
	socketsByID   map[protocol.SocketID]*socket // those that can still get output
	sockets       socketRing
	hosts         map[protocol.Incarnation]*hostLink
	undialedHosts []*protocol.Member
	surplusTimer  env.Timer
	blobLinks     map[protocol.Incarnation]*blobLink
	downloads     []*download // including those that have ended since the last sweep
	permits       *permitIssuer

	mirrors           *mirror.Carriers
	mirroredLinkCount int

	input, reassembly, largeMessages, output budget.Budget
	// deliveredPresence counts the differences between transferred clients and their streams' presence tables.
	deliveredPresence budget.Budget
	// uploadingSockets have had a reservation since the last sweep.
	uploadingSockets []*socket
	// uploadingRequests have an incomplete body.
	uploadingRequests slicesx.OrderedSet[*httpConn]
	responses         pendingResponses
	// backlogBytes is the part of output that is in the buffers of blocked sockets.
	backlogBytes     int
	cachedChunkBytes int // of all blobLinks

	pendingHandshakes  list.List // of *httpConn, oldest first
	authorizationCount int
	relays             relayState

	tickingStreams, busyStreams []*stream // see stream_ticks.go
	ticker, sweepTimer          env.Timer
	nextTickTime                env.Instant
	parkedStreams               parkedStreams
	attachQueue                 attachQueue
	postponedAnnouncements      deque.Deque[postponedAnnouncement]
	attachJob                   *env.BatchJob
	scheduler                   *pacing.Scheduler
	delayEstimator              *pacing.DelayEstimator
	rotation                    *pacing.Rotation[*socket] // see output_spectators.go
	overload                    overload.Policy

	compressor *compression.Compressor
	inflations inflationQueue

	closeQueue  closeQueue
	closeSlack  deadline.CloseSlack
	suspension  deadline.SuspensionDetector
	deadlineLog deadlineLog
	stallLog    stallLog

	// Scratch space, valid during one call.
	writeBuffer     []byte
	eventsMessage   protocol.Events
	outputsMessage  protocol.Outputs
	presenceMessage protocol.Presence

	counters   trafficCounters
	statistics atomic.Pointer[workerStatistics]

	// typeExpiryTimes has the time until which each room type of an earlier view stays known.
	typeExpiryTimes map[string]env.Instant
	typeSettings    map[string]protocol.TypeSettings
}

func newWorker(g *Gateway, loop env.Loop, workerCount int) *worker {
	w := &worker{
		suspension:    deadline.SuspensionDetector{LastTimerTime: loop.Now()},
		gateway:       g,
		config:        &g.config,
		loop:          loop,
		streamsByRoom: map[protocol.RoomID]*stream{},
		streamsByID:   map[protocol.StreamID]*stream{},
		socketsByID:   map[protocol.SocketID]*socket{},
		sockets:       socketRing{kind: workerRing},
		typeSettings:  map[string]protocol.TypeSettings{},
		hosts:         map[protocol.Incarnation]*hostLink{},
		blobLinks:     map[protocol.Incarnation]*blobLink{},
		responses:     pendingResponses{bytesByRoom: map[protocol.RoomID]int{}},
		input:         budget.Budget{Limit: max(1, g.config.InputLimit/workerCount)},
		reassembly:    budget.Budget{Limit: max(1, g.config.ReassemblyLimit/workerCount)},
		largeMessages: budget.Budget{Limit: max(1, g.config.LargeMessageLimit/workerCount)},
		output:        budget.Budget{Limit: max(1, g.config.OutputLimit/workerCount)},
	}
	w.deliveredPresence.Limit = w.output.Limit / deliveredLimitDivisor
	w.permits = newPermitIssuer(w)
	w.compressor = compression.NewCompressor(loop, w.output.Limit/compressionCacheDivisor)
	w.attachJob = env.NewBatchJob(loop, w.attachQueuedStreams)
	w.closeQueue.job = env.NewBatchJob(loop, w.closeQueuedStreams)
	w.statistics.Store(new(workerStatistics))
	return w
}

func (w *worker) startEndpointAndTimers(identity protocol.Identity) {
	w.incarnation = identity.Incarnation
	w.endpoint = link.NewEndpoint(w.loop, identity, w.config.LinkTLS, w.config.Logger)
	w.mirrors = mirror.NewCarriers(w.endpoint, &w.gateway.lastLinkID, w.findMirrorEnd)
	w.delayEstimator = pacing.NewDelayEstimator(w.loop)
	w.scheduler = pacing.NewScheduler(w.loop, w.delayEstimator, w.config.FanoutDelay)
	w.rotation = pacing.NewRotation(w.loop, w.overload.GetSpectatorInterval, (*socket).visitForRotation)
	w.ticker = w.loop.AfterFunc(deadline.TickInterval, w.tickStreams)
	w.scheduleTick()
	w.sweepTimer = env.Repeat(w.loop, sweepInterval, w.sweepSockets)
	w.surplusTimer = env.Repeat(w.loop, surplusLinkInterval, w.closeSurplusLinks)
}

func (w *worker) stopEndpointAndTimers() {
	w.ticker.Stop()
	w.sweepTimer.Stop()
	w.surplusTimer.Stop()
	w.endpoint.Close()
}

// setView reroutes at once the streams of removed hosts, and those that had no route.
func (w *worker) setView(view *membership.View) {
	self := view.FindByIncarnation(w.incarnation)
	if self == nil {
		return
	}
	w.retainRoomTypes()
	previous := w.view
	w.view = view
	w.updateTypeSettings()
	machineLoopCount := countMachineGateways(view, self) * len(w.gateway.workers)
	w.permits.shareMachine(machineLoopCount, getPermitScale(view, self))
	w.closeSlack.MachineLoopCount = machineLoopCount
	w.endpoint.SetView(view.View, &w.config.Config)
	w.attachQueue.resizeWindow(len(view.ListMembers(protocol.RoleHost)))
	w.planPredials()
	w.markRemovedBlobHosts()
	w.checkDownloads(w.loop.Now())
	w.removeUnlistedHosts(previous)
	for _, st := range w.tickingStreams {
		if st.state == streamDetached {
			st.redirectAddress = "" // the view may have removed that host
			st.queueAttach()
		}
	}
}

// countMachineGateways returns the number of gateways on the machine of self, including self.
func countMachineGateways(view *membership.View, self *protocol.Member) (count int) {
	for _, member := range view.ListMembers(protocol.RoleGateway) {
		if member.ID == self.ID || member.Machine != "" && member.Machine == self.Machine {
			count++
		}
	}
	return count
}

// changeIncarnation closes every socket, because the rooms have committed or will commit their closes.
func (w *worker) changeIncarnation(next protocol.Incarnation) {
	for _, id := range slices.Sorted(maps.Keys(w.streamsByID)) {
		w.streamsByID[id].closeClientsAndRemove(closeGatewayRemoved)
	}
	w.retainRoomTypes()
	w.view, w.incarnation = nil, next
	clear(w.hosts)
	w.undialedHosts = nil
	w.endpoint.Reincarnate(next)
}

func (w *worker) sweepSockets() {
	now := w.loop.Now()
	w.suspension.RecordTimer(now)
	stepCount := max(1, int(w.config.PeerTimeout/sweepsPerPeerTimeout/sweepInterval))
	for range (w.sockets.Len() + stepCount - 1) / stepCount {
		w.sockets.getNextSocket().checkLiveness(now)
	}
	w.closeStalledUploads(now)
	w.predialHosts(now)
	w.checkConfirmations(now)
	w.checkBusyStreams(now)
	w.sendDueAnnouncements(now)
	w.releaseIdleAttaches(w.attachQueue.getWindowPartSize())
	w.permits.expirePermits(now)
	w.checkDownloads(now)
	w.checkResponses(now)
	w.flushSlowReaders()
	w.sweepBlobLinks()
	w.compressor.ExpireSegments()
	w.updateOverload(now)
	w.updateMirrors(now)
	w.logDeadlineCloses(now)
	w.logStallWait(now)
	w.publishStatistics()
}
