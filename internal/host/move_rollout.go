package host

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var errOutsideCohort = errors.New("the host is a canary, and no running rollout assigns the room to its build")

// rolloutPlacement is the part of a view that decides which rooms a host must hand to another build.
type rolloutPlacement struct {
	rolloutTime     int64
	state           protocol.RolloutState
	isCanary        bool
	hasActiveCanary bool
}

// checkAdmission returns the reason why the host does not take the room, or nil. schema is zero if it is unknown.
func (r *room) checkAdmission(schema uint32) error {
	if err := r.host.checkCapacity(); err != nil {
		return err
	}
	if view, self := r.host.agent.View(), r.host.agent.Self(); !view.MayRun(self, r.id) && !view.MayRevert(self, r.id, schema) {
		return errOutsideCohort
	}
	return nil
}

// belongsToOtherBuild reports whether the rollout assigns the room to another build, which has an active host.
func (r *room) belongsToOtherBuild() bool {
	view, self := r.host.agent.View(), r.host.agent.Self()
	switch {
	case self == nil || view.Rollout == nil:
		return false
	case self.IsCanary:
		return !view.MayRun(self, r.id)
	}
	return view.HasCanaryFor(r.id)
}

// hasAbortedBuild reports whether the host is a canary whose rollout has been aborted.
func (h *Host) hasAbortedBuild() bool {
	self := h.agent.Self()
	return self != nil && self.IsCanary && h.agent.View().Rollout.HasState(self.Build, protocol.RolloutAborted)
}

// applyRollout requests the moves that view calls for. Rooms that arrive later are checked when they start to serve.
func (h *Host) applyRollout(view *membership.View) {
	self := h.agent.Self()
	if self == nil || view.Rollout == nil {
		return
	}
	placement := rolloutPlacement{view.Rollout.Time, view.Rollout.State, self.IsCanary, view.HasActiveCanary()}
	if placement == h.mover.rollout {
		return
	}
	h.mover.rollout = placement
	if h.mover.isDraining {
		return // every room is already requested
	}
	h.mover.drainTargets = nil
	h.startTaskWait()
	if !self.IsCanary { // A canary's rooms leave at the full rate, because they may be failing.
		h.mover.plannedDrainEnd = h.loop.Now().Add(plannedDrainDuration)
	}
	for _, r := range listInDrainOrder(h.rooms.Items, max(view.DataShardCount(), 1), h.loop.Rand()) {
		h.mover.drainRoom(r)
	}
}

// findCanaryForSchema returns nil unless this is a regular host, and the room has a schema that only a canary host reads.
func (r *room) findCanaryForSchema(schema uint32) *protocol.Member {
	view, self := r.host.agent.View(), r.host.agent.Self()
	if self == nil || self.IsCanary || !view.NeedsCanary(r.id, schema) {
		return nil
	}
	return view.PlaceRoom(r.id, schema)
}
