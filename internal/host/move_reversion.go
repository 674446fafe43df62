package host

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// revertRetryDelay is how long a room serves on its canary host after a revert has failed.
const revertRetryDelay = 5 * time.Second

// reversionState is the stage of a [reversion].
type reversionState uint8

const (
	reversionNone reversionState = iota
	// reversionRunning runs the turns of the revert instead of the room's events.
	reversionRunning
	// reversionFinished runs nothing until the room has left, because an event would migrate it again.
	reversionFinished
	// reversionFailed runs the room's events, until the next attempt.
	reversionFailed
)

// reversion returns a room that must leave a canary host to the schema of the regular hosts. Its turns bypass the
// room's queue, so it also interrupts a migration between two steps. The queued events run on the next owner.
//
// Invariant: the room's schema falls only in the commit of the last turn, so until then only a canary host can own it.
//
// For example, a canary host crashes halfway through a revert. Another one acquires the room for its schema, finds that
// it must leave, and continues from the stored cursor. It then moves the room to a regular host, with its sockets.
type reversion struct {
	room      *room
	state     reversionState
	event     app.Event
	retryTime env.Instant // in reversionFailed
	isInBatch bool
	// isRetry says that an earlier attempt has failed. Its steps do not prolong a shutdown, because it may never succeed.
	isRetry bool
	// maxCommitLatency is the longest time from the end of one of its turns until that has committed.
	maxCommitLatency time.Duration
}

func (r *room) getReversionState() reversionState {
	if r.activity == nil || r.activity.reversion == nil {
		return reversionNone
	}
	return r.activity.reversion.state
}

func (r *room) isStoppedByReversion() bool {
	state := r.getReversionState()
	return state == reversionRunning || state == reversionFinished
}

// hasBatch reports whether the room's running batch belongs to v, which may be nil.
func (v *reversion) hasBatch() bool { return v != nil && v.isInBatch }

// needsRevert reports whether a room that must leave has no host to go to with its schema, but has one without.
func (r *room) needsRevert() bool {
	view, self, schema := r.host.agent.View(), r.host.agent.Self(), r.getMetadata().Schema
	if self == nil || !view.MayRevert(self, r.id, schema) {
		return false
	}
	other := view.PlaceRoom(r.id, schema, self.Incarnation)
	if other != nil && (r.host.mover.isDraining || view.MayRun(other, r.id)) {
		return false
	}
	return view.PlaceRoom(r.id, view.GetRegularSchema(r.id), self.Incarnation) != nil
}

// revertIfNeeded reports whether the move of a room that must leave waits for a revert, which then continues it.
func (r *room) revertIfNeeded() (mustWait bool) {
	h, state := r.host, r.getReversionState()
	switch {
	case state == reversionRunning:
	case !r.needsRevert():
		return false
	case r.outgoing != nil, h.store.IsShardOverdue(r.id), state == reversionFailed && h.loop.Now() < r.activity.reversion.retryTime:
		h.mover.postponed = append(h.mover.postponed, r)
	case h.mover.reverts.admitRoom(r):
		a := r.ensureActivity()
		a.reversion = &reversion{room: r, state: reversionRunning, isRetry: state == reversionFailed}
		a.reversion.event = app.Event{Kind: app.EventRevert, Schema: h.agent.View().GetRegularSchema(r.id)}
		a.endConstruction()
		r.interruptBatch()
		r.runTurns()
	}
	return true
}

// resumeIfRevertedInVain lets a reverted room serve again if it may stay after all, or has lost its last target.
func (r *room) resumeIfRevertedInVain() {
	if r.phase != phaseServing || r.getReversionState() != reversionFinished {
		return
	}
	if agent := r.host.agent; !r.mustLeave() || agent.View().PlaceRoom(r.id, r.getMetadata().Schema, agent.Incarnation()) == nil {
		r.activity.reversion = nil
		r.host.mover.reverts.releaseSlot(r)
		r.runTurns()
	}
}

func (v *reversion) startBatchIfUnblocked() {
	r, a := v.room, v.room.activity
	if a.pipeline.IsFull(r.host.outboxBytes > maxHostOutboxBytes) {
		return
	}
	event := r.prepareBatch(v).completeEvent(v.event)
	event.IsAboutToMove = true
	v.isInBatch = true
	a.executor.AddEvent(event)
	a.executor.Start(executor.BatchOptions{ExpectedTurnDuration: time.Second})
}

// ApplyEffects implements [executor.Owner].
func (v *reversion) ApplyEffects(effects *app.Effects, _ int) {
	r := v.room
	r.recordFailures(effects)
	r.addToCommit(effects, nil)
	if loop, turnEnd := r.host.loop, r.host.loop.Now(); effects.HasConversionStep {
		r.activity.pipeline.AddCallback(func() {
			v.maxCommitLatency = max(v.maxCommitLatency, loop.Now().Sub(turnEnd))
			if !v.isRetry {
				r.host.prolongShutdown()
			}
		})
	}
	switch {
	case effects.FailureCount > 0:
		v.recordFailure()
	case effects.Repeat:
		v.event.PrepareRepetition(effects)
	default:
		v.state = reversionFinished
		r.activity.pipeline.EditMetadata(&r.header).Schema = v.event.Schema
		r.requestCommit()
		// A transfer behind this commit would spend the handoff deadline on it, and an idle room could not be released.
		r.activity.pipeline.AddCallback(func() {
			r.host.mover.reverts.recordRevert(v.maxCommitLatency)
			r.moveOrRelease()
		})
		r.host.metrics.revertedRooms.Inc()
	}
}

func (v *reversion) recordFailure() {
	r := v.room
	v.state, v.retryTime = reversionFailed, r.host.loop.Now().Add(revertRetryDelay)
	r.host.mover.reverts.releaseSlot(r)
	r.host.mover.postponed = append(r.host.mover.postponed, r)
}

// RequestLoad implements [executor.Owner].
func (v *reversion) RequestLoad(keys protocol.KeyRange) { v.room.RequestLoad(keys) }

// FinishBatch implements [executor.Owner].
func (v *reversion) FinishBatch(duration time.Duration) {
	r := v.room
	v.isInBatch = false
	r.FinishBatch(duration)
	if v.state == reversionFinished {
		r.discardInstance() // The room is already stopped, so copying its cache would only prolong the pause.
	}
}

// FailTurn implements [executor.Owner].
func (v *reversion) FailTurn(_ int, cause error) {
	r := v.room
	v.isInBatch, r.activity.executor = false, nil
	if cause != nil {
		r.host.logger.Error("a turn of a revert did not return; discarding its instance", "room", r.id, "error", cause)
		r.recordFailures(&app.Effects{Failure: fmt.Sprintf("roomd: revert the room to schema %d: %v", v.event.Schema, cause), FailureCount: 1})
		v.recordFailure()
	}
	r.discardInstance()
	r.runTurns()
}

// reportConversionStep restarts the deadlines of the room's waiting events, once the pending commit has applied.
func (r *room) reportConversionStep() {
	r.requestCommit()
	r.activity.pipeline.AddCallback(func() {
		for _, s := range r.streams {
			if s.isAttached() {
				s.link.Send(&protocol.ConversionProgress{StreamHeader: s.buildHeader()})
			}
		}
	})
}
