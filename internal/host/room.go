package host

import (
	"bytes"
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/host/pageload"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/host/presence"
	"github.com/mabrook-studio/roomd/internal/host/turnmeter"
	"github.com/mabrook-studio/roomd/internal/host/turnqueue"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// phase is the stage of one ownership of a room. It only advances.
type phase uint8

const (
	phaseActivating phase = iota // waiting for the store, a view, or the source of a move
	phaseServing
	phaseLeaving // a command that ends the ownership is outstanding
	phaseDropped
)

func (p phase) String() string {
	return [...]string{"activating", "serving", "leaving", "dropped"}[p]
}

// room is one ownership of a room, from the attempt to acquire it until it is
// dropped. Its fields are what a hibernated room costs; the rest is in activity.
type room struct {
	host                *Host
	id                  protocol.RoomID
	phase               phase
	readers             readerState
	isMaintenanceQueued bool
	isDelayed           bool // it is in host.turnDelayer

	// header is what the store will hold once the submitted commits have applied.
	header   protocol.RoomHeader
	streams  streamSet
	outbox   outbox.Outbox
	presence presence.Table
	// replay is nil unless a socket can outlive its connection.
	replay *replayState
	// spill is nil unless the outbox has overflowed.
	spill *spill

	// waitingAttaches are answered once it is known who owns the room.
	waitingAttaches []*waitingAttach
	alarmTimer      env.Timer

	messages *roomMessages
	activity *activity // nil while the room is hibernated
	outgoing *outgoingMove
	incoming *incomingMove
	arrival  *arrival
}

// activity is the state of a room that is awake.
type activity struct {
	instance     *executor.Instance // nil until a turn needs it
	cacheBytes   int
	lastUsed     env.Instant
	lastEviction env.Instant
	work         workMeter
	turnTimes    turnmeter.Room

	queue        turnqueue.Queue[*stream]
	ownSender    *eventSender // of the events without a stream, or nil before the first
	refillTimer  env.Timer
	recalls      recallState
	executor     *executor.Executor // nil between batches
	wake         *workqueue.Work    // nil unless the room is waking
	hasWakeBatch bool               // the wake has run its first batch
	construction *construction
	reversion    *reversion
	replyWait    replyWait
	lockstep     lockstepDetector
	timers       timerSchedule
	// interruptedMigrations outlives instance.
	interruptedMigrations app.InterruptedMigrations

	pipeline   pipeline.Pipeline
	presence   presence.Uncommitted
	lazyTimer  env.Timer
	loads      pageload.Planner
	batchLoads batchLoads

	taskCount int
	taskRuns  *taskRuns // nil before the first task starts

	messageSender eventSender // of the events of kind app.EventMessage
}

func (h *Host) addRoom(id protocol.RoomID) *room {
	r := &room{host: h, id: id}
	h.roomsByID[id] = r
	h.rooms.Add(r)
	return r
}

// ensureActivity returns the room's activity, which it creates if the room is hibernated.
func (r *room) ensureActivity() *activity {
	if r.activity == nil {
		now := r.host.loop.Now()
		r.activity = &activity{lastUsed: now, lastEviction: now, queue: turnqueue.NewQueue(&r.host.eventPool)}
		r.host.awakeRooms.Add(r)
	}
	return r.activity
}

// startServing begins the ownership that header records.
func (r *room) startServing(header *protocol.RoomHeader, segments []protocol.OutboxSegment, tombstone *protocol.Tombstone) {
	h := r.host
	h.tombstones.addTombstone(r.getShard(), tombstone)
	r.header, r.phase = *header, phaseServing
	r.header.Metadata.HostState = bytes.Clone(header.Metadata.HostState)
	if err := errors.Join(r.checkMetadata(&header.Metadata), r.restoreOutbox(segments)); err != nil {
		h.logger.Warn("cannot run a room", "room", r.id, "error", err)
		r.releaseOwnership(func() { r.dropFromHost(protocol.Detach{Reason: protocol.DetachRefused}) })
		return
	}
	r.restoreReplay(segments)
	for _, state := range header.Streams {
		h.gatewayViews[state.Gateway] = state.GatewayView
		if !state.Ended {
			r.streams = append(r.streams, newStream(r, state))
		}
	}
	r.restoreSpill()
	r.scheduleAlarm()
	r.resumeTimers()
	if r.endRevokedStreams() || r.hasRemovedGateway() {
		r.queueMaintenance()
	}
	replayAttaches(r.takeWaitingAttaches())
	if r.phase != phaseServing {
		return
	}
	if len(r.streams) == 0 {
		r.ensureActivity() // only awake rooms are considered for release
	}
	r.resumeMessages()
	h.mover.drainRoom(r)
}

// endRevokedStreams queues the close events of the sockets that were open in a restored
// backup, ahead of any other event. It reports whether there are any.
func (r *room) endRevokedStreams() (isFound bool) {
	for _, s := range r.streams {
		if s.getState().TrimmedSeq == protocol.RevokedSeq {
			s.endStream()
			isFound = true
		}
	}
	return isFound
}

// dropFromHost ends the ownership in memory, and sends detach to every stream that is
// attached or waiting. It is safe at any moment. Outstanding commits may still apply.
func (r *room) dropFromHost(detach protocol.Detach) {
	if r.phase == phaseDropped {
		return
	}
	h := r.host
	r.phase = phaseDropped
	r.excludeFromClaims()
	delete(h.roomsByID, r.id)
	h.rooms.Remove(r)

	detach.Epoch = max(detach.Epoch, r.header.Epoch)
	for _, s := range r.streams {
		s.detachLink(detach)
	}
	for _, waiting := range r.takeWaitingAttaches() {
		waiting.link.refuseAttach(waiting.attach, detach)
	}
	r.dropMessages(detach)
	if r.alarmTimer != nil {
		r.alarmTimer.Stop()
	}
	if r.activity != nil {
		r.discardActivity()
	}
	r.discardSpill()
	r.discardReplay()
	h.outboxBytes -= r.outbox.GetSize()
	r.streams, r.outbox, r.presence = nil, outbox.Outbox{}, presence.Table{}
	h.mover.forgetRoom(r)
	if h.shutdown != nil && len(h.rooms.Items) == 0 {
		h.loop.Defer(h.advanceShutdown)
	}
}

// dropFenced drops a room whose epoch has been superseded.
func (r *room) dropFenced() {
	r.host.metrics.fencedRooms.Inc()
	r.host.logger.Debug("lost a room to a newer epoch", "room", r.id, "epoch", r.header.Epoch)
	r.dropFromHost(protocol.Detach{Reason: protocol.DetachRetry})
}

func (r *room) discardActivity() {
	a := r.activity
	if a.executor != nil {
		a.executor.Cancel()
	}
	if a.lazyTimer != nil {
		a.lazyTimer.Stop()
	}
	if a.refillTimer != nil {
		a.refillTimer.Stop()
	}
	for _, s := range r.streams {
		s.sender = nil
	}
	if a.taskRuns != nil {
		a.taskRuns.cancel()
	}
	r.host.mover.reverts.releaseSlot(r)
	a.replyWait.resetWait()
	a.timers.stopTimer()
	a.endConstruction()
	r.discardInstance()
	r.activity = nil
	r.host.awakeRooms.Remove(r)
}

// submitCommand sends a command about the room to the store, conditional on the room's
// epoch and last commit. The command is background work if no client can be waiting for it.
func (r *room) submitCommand(command protocol.Command, done func(protocol.Result)) {
	r.submitRequest(new(storeclient.Request), &command, func(result protocol.Result) {
		if r.phase != phaseDropped {
			done(result)
		}
	})
}

// submitRequest is like submitCommand, but calls done also if the room has been dropped.
func (r *room) submitRequest(request *storeclient.Request, command *protocol.Command, done func(protocol.Result)) {
	command.Room, command.Epoch, command.CommitSeq = r.id, r.header.Epoch, r.header.CommitSeq
	hasClients := slices.ContainsFunc(r.waitingAttaches, (*waitingAttach).hasClients) || r.streams.countAttached() > 0
	r.host.store.SubmitInto(request, command, !hasClients, done)
}
