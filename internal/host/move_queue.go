package host

import (
	"errors"
	"fmt"
	"maps"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// maxLeavingRooms bounds the moves and releases that a host has started and not completed.
	// It exceeds what one target admits, so that a slow target leaves capacity for the others.
	maxLeavingRooms = 2 * workqueue.MaxIncomingMoves
	// maxDrainSlowdown bounds the factor by which a short drain stays below Config.MoveRate.
	maxDrainSlowdown = 4
)

var (
	errRoomLost      = errors.New("the host lost the room during the move")
	errShardBlocked  = errors.New("the room's shard does not answer")
	errMemberRemoved = errors.New("removed from the cluster")
)

// mover holds the moves that wait or are in progress, in both directions.
type mover struct {
	requests        *workqueue.Backlog[moveRequest]
	plannedDrainEnd env.Instant
	postponed       []*room // rooms of a drain that are tried again on the next tick
	isDraining      bool    // every serving room is requested, postponed, in taskWait, in reverts or leaving
	taskWait        taskWait
	reverts         revertQueue
	leaving         slicesx.OrderedSet[*room]
	leavingWork     map[*room]*workqueue.Work // of the leaving rooms that came from requests
	targets         map[protocol.Incarnation]*target
	rollout         rolloutPlacement // of the latest view
	drainTargets    []protocol.Incarnation
	copies          *copyQueue
	lastMoveNumber  uint64

	incoming slicesx.OrderedSet[*room]

	movedInCount, movedOutCount uint64
}

// moveRequest is a move of a drain or of shedding that has not started.
type moveRequest struct {
	room *room
	// target and done are set for shedding. A drain chooses the target when the move starts.
	target protocol.Incarnation
	done   func(error)
}

func newMover(h *Host) mover {
	return mover{
		requests: workqueue.NewBacklog(h.work, workqueue.BacklogConfig[moveRequest]{
			Priority: admission.Control, MaxStartedCount: maxLeavingRooms, GetRate: h.getMoveRate, StartItem: moveRequest.startMove,
		}),
		leavingWork: make(map[*room]*workqueue.Work),
		targets:     make(map[protocol.Incarnation]*target),
		copies:      newCopyQueue(h.loop),
	}
}

// getMoveRate returns the moves per second at which requestCount end at plannedDrainEnd, within the limits of Config.MoveRate.
func (h *Host) getMoveRate(requestCount int) float64 {
	maxRate, remaining := float64(h.config.MoveRate), h.mover.plannedDrainEnd.Sub(h.loop.Now())
	if remaining <= 0 {
		return maxRate
	}
	return min(max(float64(requestCount)/remaining.Seconds(), maxRate/maxDrainSlowdown), maxRate)
}

// startMove keeps work until the room has left, or has failed to.
func (request moveRequest) startMove(work *workqueue.Work) (hasWork bool) {
	r := request.room
	m, wasServing := &r.host.mover, r.phase == phaseServing
	switch {
	case request.done != nil:
		r.moveToHost(request.target, awaitTasks, request.done)
	case r.shouldAwaitTasks(): // A task has started since the request.
		m.drainRoom(r)
	default:
		r.moveOrRelease()
	}
	switch {
	case !wasServing:
		return false
	case m.leaving.Contains(r) && m.leavingWork[r] == nil:
		m.leavingWork[r] = work
	default:
		r.host.work.FinishWork(work)
	}
	return true
}

// moveToHost moves the room to the host with incarnation, or if that is zero, to any other.
func (r *room) moveToHost(incarnation protocol.Incarnation, policy taskPolicy, done func(error)) {
	h := r.host
	if r.phase != phaseServing || r.outgoing != nil || r.isStoppedByReversion() {
		done(fmt.Errorf("room %q is already changing its owner", r.id))
		return
	}
	member := h.agent.View().FindByIncarnation(incarnation)
	if incarnation == 0 {
		member = r.chooseTarget()
	}
	switch {
	case incarnation == h.agent.Incarnation():
		done(nil)
	case member == nil || member.Role != protocol.RoleHost:
		done(fmt.Errorf("no other active host can take room %q", r.id))
	default:
		r.startMove(member, policy, done)
	}
}

// drainRoom requests the move of r, if it must leave.
func (m *mover) drainRoom(r *room) {
	r.resumeIfRevertedInVain()
	switch {
	case !r.mustLeave():
	case r.shouldAwaitTasks():
		m.taskWait.rooms.Add(r)
	default:
		m.requests.AddItem(moveRequest{room: r})
	}
}

func (m *mover) retryPostponedRooms() {
	for _, r := range m.postponed {
		m.drainRoom(r)
	}
	m.postponed = nil
}

func (m *mover) removeLeavingRoom(r *room) {
	m.leaving.Remove(r)
	if r.getPacedOutboxBytes() > 0 {
		r.host.loop.Defer(m.checkStopDelays)
	}
	m.finishLeavingWork(r)
}

func (m *mover) finishLeavingWork(r *room) {
	r.host.work.FinishWork(m.leavingWork[r])
	delete(m.leavingWork, r)
}

// reclaimBlockedCapacity keeps the moves and releases that wait for one shard from delaying those of the others.
// They stop counting against maxLeavingRooms once the shard is overdue, when a drain starts no further ones in it.
// The target's capacity is reclaimed only after the handoff deadline, because that discards the copied cache.
func (m *mover) reclaimBlockedCapacity() {
	m.reverts.reclaimBlockedSlots()
	for _, r := range m.leaving.CopyItems() {
		if !r.host.store.IsShardOverdue(r.id) {
			continue
		}
		m.finishLeavingWork(r)
		if r.outgoing != nil && r.host.store.GetShardWaitDuration(r.id) > protocol.HandoffDeadline {
			r.outgoing.handleBlockedShard()
		}
	}
}

// forgetRoom ends the move of a room that has been dropped.
func (m *mover) forgetRoom(r *room) {
	if r.outgoing != nil {
		r.outgoing.abortMove(errRoomLost)
	}
	if r.incoming != nil {
		r.refuseIncoming("the move was interrupted")
	}
	m.taskWait.rooms.Remove(r)
	m.reverts.removeRoom(r)
	m.removeLeavingRoom(r)
}

// failOutgoingMoves reports err to the moves whose target has failed.
func (m *mover) failOutgoingMoves(hasFailed func(*target) bool, err error) {
	for _, r := range m.leaving.CopyItems() {
		if r.outgoing != nil && hasFailed(r.outgoing.target) {
			r.outgoing.handleTargetFailure(err)
		}
	}
}

func (m *mover) interruptIncomingMoves(hasFailed func(*incomingMove) bool) {
	for _, r := range m.incoming.CopyItems() {
		if hasFailed(r.incoming) {
			r.interruptIncoming()
		}
	}
}

// applyView ends the moves to and from removed hosts, whose links close by themselves.
func (m *mover) applyView(view *membership.View) {
	isRemoved := func(t *target) bool { return view.FindByIncarnation(t.incarnation) == nil }
	m.failOutgoingMoves(isRemoved, errMemberRemoved)
	m.interruptIncomingMoves(func(move *incomingMove) bool { return view.IsRemoved(move.source.Peer().Incarnation, move.offer.View) })
	maps.DeleteFunc(m.targets, func(_ protocol.Incarnation, t *target) bool { return isRemoved(t) })
}
