package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// viewWaitTimeout bounds how long an activation waits for a view that another node has seen.
const viewWaitTimeout = 200 * time.Millisecond

// slowAcquisitionTime is the duration from which the metrics name an acquisition's shard and store.
const slowAcquisitionTime = 250 * time.Millisecond

// checkCapacity returns the reason why the host takes no further room, or nil.
func (h *Host) checkCapacity() error {
	if err := h.CheckReady(); err != nil {
		return err
	}
	if h.agent.IsDegraded() {
		return errors.New("the host is degraded")
	}
	if len(h.roomsByID) > h.config.MaxRooms { // the candidate is already counted
		return fmt.Errorf("the host has reached its limit of %d rooms", h.config.MaxRooms)
	}
	return nil
}

func (r *room) checkSchema(required uint32) error {
	schema, isKnown := r.host.schemas[r.id.Type()]
	if !isKnown {
		return fmt.Errorf("the host does not have room type %q", r.id.Type())
	}
	if schema < required {
		return fmt.Errorf("the room has schema version %d, newer than the host's version %d", required, schema)
	}
	return nil
}

// checkMetadata returns the reason why the host cannot run a room with metadata, or nil.
// It reports such a room to the controllers.
func (r *room) checkMetadata(metadata *protocol.RoomMetadata) error {
	err := errors.Join(r.checkSchema(metadata.Schema), checkHostState(metadata))
	if err != nil && r.findCanaryForSchema(metadata.Schema) == nil {
		r.host.agent.ReportUnrunnableRoom(r.id, metadata.Schema)
	}
	return err
}

func (h *Host) allocateActivation() uint64 {
	h.lastActivation++
	return h.lastActivation
}

// startActivation tries to become the owner. previousOwner is a hint, which may be zero.
func (r *room) startActivation(previousOwner protocol.Incarnation) {
	h := r.host
	r.awaitView(func() bool { return h.agent.Self() != nil }, func() {
		switch {
		case h.agent.Self() == nil:
			r.dropFromHost(protocol.Detach{Reason: protocol.DetachRefused})
		case r.checkAdmission(0) != nil || h.agent.HasUnrunnableRoom(r.id.Type()):
			// Refusing at once could strand the room: if the store names this
			// host as its owner, every other host redirects here. Acquiring at once
			// would take an epoch for each attempt on a room that the host cannot run.
			attachEpoch := r.getHighestAttachEpoch()
			r.submitCommand(protocol.Command{Operation: protocol.OpInspect}, func(result protocol.Result) { r.resolveOwner(result.Header, attachEpoch) })
		case h.agent.View().FindByIncarnation(previousOwner) == nil:
			r.acquireOwnership(previousOwner)
		default:
			r.acquireOwnership(0)
		}
	})
}

// acquireOwnership submits an OpAcquire. replace is zero, or absent from the current view.
func (r *room) acquireOwnership(replace protocol.Incarnation) {
	h := r.host
	command := protocol.Command{
		Operation: protocol.OpAcquire, Owner: h.agent.Incarnation(), View: h.agent.View().Version,
		Activation: h.allocateActivation(), Replace: replace, NextEpoch: h.agent.View().Restores.FirstEpoch,
	}
	attachEpoch := r.getHighestAttachEpoch()
	startTime := h.loop.Now()
	r.submitCommand(command, func(result protocol.Result) {
		if result.Status == protocol.StatusDiskFull {
			r.dropFromHost(protocol.Detach{Reason: protocol.DetachStorageFull})
			return
		}
		if result.Status != protocol.StatusOK {
			r.resolveOwner(result.Header, attachEpoch)
			return
		}
		h.recordAcquisition(r.id, h.loop.Now().Sub(startTime))
		if result.Header.Epoch <= attachEpoch {
			r.skipLostEpochs(result.Header, attachEpoch)
			return
		}
		r.saveLostPeriods(result.LostPeriods)
		r.startServing(result.Header, result.Outbox, result.Tombstone)
	})
}

func (h *Host) recordAcquisition(id protocol.RoomID, duration time.Duration) {
	h.metrics.acquiredRooms.Inc()
	h.metrics.acquireSeconds.Observe(duration.Seconds())
	if duration > slowAcquisitionTime {
		shard, leader := h.store.GetRoute(id)
		h.metrics.slowAcquisitions.WithLabelValues(fmt.Sprint(shard), string(leader)).Inc()
	}
}

// resolveOwner acquires, redirects or refuses, given a header that this activation did not write.
// attachEpoch is the highest epoch that an attach had named before header was requested.
func (r *room) resolveOwner(header *protocol.RoomHeader, attachEpoch protocol.Epoch) {
	if header.IsRestoring() {
		r.dropFromHost(protocol.Detach{Reason: protocol.DetachRefused})
		return
	}
	h := r.host
	// A gateway that left the owner may have seen its removal before this host.
	var neededView protocol.ViewVersion
	if header.Owner != 0 {
		neededView = header.OwnerView
	}
	for _, waiting := range r.waitingAttaches {
		if waiting.attach.PreviousOwner == header.Owner {
			neededView = max(neededView, waiting.attach.View)
		}
	}
	h.agent.NoteVersion(neededView)
	r.awaitView(func() bool { return h.agent.View().Version >= neededView }, func() {
		view := h.agent.View()
		owner := view.FindByIncarnation(header.Owner)
		isAvailable := header.Owner == 0 || view.IsRemoved(header.Owner, header.OwnerView)
		detach := protocol.Detach{StreamHeader: protocol.StreamHeader{Epoch: header.Epoch}, Reason: protocol.DetachRefused}
		if canary := r.findCanaryForSchema(header.Metadata.Schema); isAvailable && canary != nil {
			owner = canary // The gateway does not know the schema, so it would ask every regular host first.
		}
		switch {
		case header.Owner == h.agent.Incarnation():
			r.acquireOwnership(0)
		case isAvailable && r.checkAdmission(header.Metadata.Schema) == nil && r.checkMetadata(&header.Metadata) == nil:
			r.acquireOwnership(header.Owner)
		case owner != nil:
			if !isAvailable {
				h.ownerHints.recordOwner(r.id, header, h.loop.Now())
			}
			detach.Reason, detach.Owner, detach.Address = protocol.DetachRedirect, owner.Incarnation, owner.Address
			if attachEpoch > header.Epoch {
				detach.Epoch = 0 // A gateway follows no stale redirect, but only the owner can skip an epoch that the store has lost.
			}
			r.dropFromHost(detach)
		default:
			r.dropFromHost(detach)
		}
	})
}

// awaitView calls resume once isSatisfied holds or viewWaitTimeout has passed,
// unless the room is dropped first.
func (r *room) awaitView(isSatisfied func() bool, resume func()) {
	h := r.host
	deadline := h.loop.Now().Add(viewWaitTimeout)
	var check func()
	check = func() {
		switch {
		case r.phase == phaseDropped:
		case isSatisfied() || h.loop.Now() >= deadline:
			resume()
		default:
			h.viewWaiters = append(h.viewWaiters, check)
		}
	}
	check()
}

func (h *Host) resumeViewWaiters() {
	waiters := h.viewWaiters
	h.viewWaiters = nil
	for _, check := range waiters {
		check()
	}
}

// restartActivation drops the room and starts over from the store's record, keeping the waiting attaches.
func (r *room) restartActivation() {
	waiting := r.takeWaitingAttaches()
	r.dropFromHost(protocol.Detach{Reason: protocol.DetachRetry})
	replayAttaches(waiting)
}

// releaseOwnership gives up the ownership, and calls done when the store no longer records it.
func (r *room) releaseOwnership(done func()) {
	r.phase = phaseLeaving
	r.host.metrics.releasedRooms.Inc()
	command := protocol.Command{Operation: protocol.OpRelease}
	if view := r.host.agent.View(); view.TracksRoom(r.id, r.getMetadata().Schema) {
		// With the previous view as its OwnerView, the current one already proves that this owner is removed.
		command = protocol.Command{Operation: protocol.OpTransfer, Owner: protocol.RolloutOwner, View: view.Version - 1}
	}
	r.submitCommand(command, func(protocol.Result) { done() })
}

// activateInBackground activates a room that has work to do and no gateway asking for it.
func (h *Host) activateInBackground(id protocol.RoomID, previousOwner protocol.Incarnation) {
	if r := h.roomsByID[id]; r != nil {
		r.queueMaintenance()
	} else if _, isKnown := h.schemas[id.Type()]; isKnown && !h.isClosed {
		h.addRoom(id).startActivation(previousOwner)
	}
}

// activateHandler handles the links of stores and restores, and those of controllers, which only probe.
type activateHandler struct{ host *Host }

func (a activateHandler) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Activate:
		a.host.activateInBackground(message.Room, message.Owner)
	case *protocol.Fence:
		if r := a.host.roomsByID[message.Room]; r != nil && r.header.Epoch < message.Epoch {
			r.dropFenced()
		}
		l.Send(message)
	case *protocol.EraseRequest:
		if r := a.host.roomsByID[message.Room]; r != nil && r.phase == phaseServing && r.outbox.GetStaleBytes() > 0 {
			r.requestCommit()
		} else if r != nil && message.Step == protocol.ErasePlanPruning && len(r.streams) == 0 && r.activity != nil && r.isQuiescent() {
			r.enterHibernation() // It releases the room.
		}
		l.Send(&protocol.EraseReply{})
	}
}

func (activateHandler) OnClose(*link.Link, error) {}
