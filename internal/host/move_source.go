package host

import (
	"fmt"
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/host/movetrace"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxMovedInstances bounds the instances that the target constructs without an event for them.
const maxMovedInstances = 256

// moveStep is the progress of a move. The room serves in every step but the last.
type moveStep uint8

const (
	stepCheck     moveStep = iota // waiting for the store to confirm that it accepts writes
	stepAdmission                 // waiting for the target's admission
	stepExport                    // waiting for a turn boundary, to snapshot the cache
	stepCopy                      // sending the snapshot, or waiting for the target to construct instances
	stepStop                      // waiting for a turn boundary, to stop
	stepTransfer                  // waiting for the store
)

// outgoingMove is the source's side of a planned move.
type outgoingMove struct {
	room       *room
	id         protocol.HandoffID
	target     *target
	schema     uint32 // what the target is known to support
	admission  *protocol.HandoffAdmission
	taskPolicy taskPolicy
	done       func(error)

	step      moveStep
	stepStart env.Instant
	// hasCheckedForStop says that the move has been in stepCheck after its admission.
	hasCheckedForStop bool
	stopDelay         stopDelay
	isOfferWithdrawn  bool

	cache        cachecopy.Sender
	isCopyQueued bool
	objects      []string // whose instances the target constructs
}

// startMove offers a serving room to member, and calls done with the outcome.
func (r *room) startMove(member *protocol.Member, policy taskPolicy, done func(error)) {
	h, now := r.host, r.host.loop.Now()
	h.mover.lastMoveNumber++
	m := &outgoingMove{
		room: r, id: protocol.HandoffID{Room: r.id, Number: h.mover.lastMoveNumber},
		target: h.getTarget(member), taskPolicy: policy, done: done, stepStart: now,
	}
	for _, roomType := range member.RoomTypes {
		if roomType.Name == r.id.Type() {
			m.schema = roomType.Schema
		}
	}
	r.outgoing = m
	h.mover.leaving.Add(r)
	m.offerIfWritable()
}

func (m *outgoingMove) sendOffer() {
	r, h := m.room, m.room.host
	m.step = stepAdmission
	m.target.sendMessage(protocol.ClassData, &protocol.HandoffOffer{
		HandoffID: m.id, Epoch: r.header.Epoch, Schema: r.getMetadata().Schema,
		Address: h.config.AdvertiseAddress, View: h.agent.View().Version,
		HasInstances:   r.activity != nil && r.activity.instance != nil,
		IsSourceBehind: h.endpoint.Health().GetTypicalDelay() > peerhealth.DelayTolerance,
	})
}

func (r *room) traceMove(epoch protocol.Epoch, isStop bool) {
	if h := r.host; h.config.TraceMove != nil {
		h.config.TraceMove(movetrace.Record{Room: r.id, Epoch: epoch, IsStop: isStop, UnixNano: h.loop.WallTime().UnixNano()})
	}
}

// observeStep records the duration of the step that has just ended, and returns it.
func (m *outgoingMove) observeStep(name string) time.Duration {
	h := m.room.host
	now := h.loop.Now()
	duration := now.Sub(m.stepStart)
	h.metrics.moveStepSeconds.WithLabelValues(name).Observe(duration.Seconds())
	m.stepStart = now
	return duration
}

func (m *outgoingMove) handleAdmission(admission *protocol.HandoffAdmission) {
	if m.step == stepAdmission {
		m.observeStep("admission")
		m.admission = admission
		m.awaitTurnBoundary(stepExport)
	}
}

func (m *outgoingMove) awaitTurnBoundary(step moveStep) {
	m.step = step
	m.room.interruptBatch()
	m.room.runTurns()
}

// advancePhase takes the steps that need a turn boundary.
func (m *outgoingMove) advancePhase() {
	r := m.room
	switch {
	case m.step == stepExport && r.shouldCopyCache():
		m.step, m.cache = stepCopy, cachecopy.NewSender(r.activity.instance.ExportCache())
		m.objects = r.listInstances()
		m.queueCopy()
	case m.step == stepStop && m.cache.ShouldConstructAgain():
		m.step, m.objects = stepCopy, r.listInstances()
		m.sendChunk()
	case m.step == stepExport || m.step == stepStop:
		m.stopIfWritable()
	}
}

// listInstances must be called between batches.
func (r *room) listInstances() []string {
	if r.activity == nil || r.activity.instance == nil {
		return nil
	}
	objects := r.activity.instance.ListInstances()
	return objects[:min(len(objects), maxMovedInstances)]
}

// transferOwnership stops the room, and pipelines the OpTransfer behind its last commit.
// Events that have not run are discarded, and the gateways replay them.
func (m *outgoingMove) transferOwnership() {
	r := m.room
	if required := r.getMetadata().Schema; required > m.schema { // a turn has migrated the room since the offer
		m.abortMove(fmt.Errorf("the room has schema version %d, newer than the target's version %d", required, m.schema))
		return
	}
	m.observeStep("copy")
	r.traceMove(r.header.Epoch+1, true)
	m.step = stepTransfer
	r.excludeFromClaims()
	r.outbox.RequireReplies(math.MaxUint64) // the target cannot tell which replies the log omits
	if r.hasUnsubmittedChanges() || r.outbox.HasRequiredReplies(r.streams.hasAcknowledgedReply) {
		r.ensureActivity()
		r.submitCommit()
	}
	r.phase = phaseLeaving
	r.releaseHeldOutput()
	command := protocol.Command{
		Operation: protocol.OpTransfer, Owner: m.target.incarnation, View: m.admission.View, Activation: m.admission.Activation,
	}
	r.submitCommand(command, func(result protocol.Result) {
		if result.Status == protocol.StatusOK {
			m.completeMove()
		} else {
			r.dropFenced()
		}
	})
}

// completeMove hands the room to the target and redirects the gateways at the same
// time. Their attaches take two hops, so they normally find the target serving.
func (m *outgoingMove) completeMove() {
	r, h := m.room, m.room.host
	pause := m.observeStep("transfer")

	commit := protocol.HandoffCommit{
		HandoffID: m.id, Header: r.header, PauseNanoseconds: int64(pause), Objects: m.objects,
		FaultCause: h.containment.findCause(r.id), Tombstone: h.tombstones[r.getShard()], LostPeriods: h.lostPeriods[r.getShard()],
		Outbox: r.outbox.ExportSegments(&h.outboxEncoder), Presence: r.exportPresence(),
	}
	commit.Writes, commit.HasCache = m.cache.GetDelta()
	header := &commit.Header
	header.Epoch++
	header.Owner, header.OwnerView, header.Activation = m.target.incarnation, m.admission.View, m.admission.Activation
	m.target.sendMessage(protocol.ClassData, &commit)

	m.finishMove(nil)
	h.ownerHints.recordOwner(r.id, header, h.loop.Now())
	r.dropFromHost(protocol.Detach{
		StreamHeader: protocol.StreamHeader{Epoch: header.Epoch},
		Reason:       protocol.DetachRedirect, Owner: m.target.incarnation, Address: m.target.address,
	})
}

// abortMove ends the move. Unless the transfer has been submitted, the room serves on, unaffected.
func (m *outgoingMove) abortMove(err error) {
	m.withdrawOffer(err)
	m.finishMove(err)
}

func (m *outgoingMove) withdrawOffer(err error) {
	if l := m.target.links[protocol.ClassData]; l != nil && !m.isOfferWithdrawn {
		m.isOfferWithdrawn = true
		l.Send(&protocol.HandoffAbort{HandoffID: m.id, Reason: err.Error()})
	}
}

// handleBlockedShard frees the target's capacity. A submitted transfer may still commit, and the target then activates the room from the store.
func (m *outgoingMove) handleBlockedShard() {
	if m.step == stepTransfer {
		m.withdrawOffer(errShardBlocked)
	} else {
		m.abortMove(errShardBlocked)
	}
}

// handleTargetFailure aborts the move, unless its outcome is already up to the store.
func (m *outgoingMove) handleTargetFailure(err error) {
	if m.step != stepTransfer {
		m.target.recordFailure()
		m.abortMove(fmt.Errorf("target %s: %w", m.target.id, err))
	}
}

func (m *outgoingMove) finishMove(err error) {
	r, h := m.room, m.room.host
	if err == nil {
		h.mover.movedOutCount++
		h.metrics.moves.WithLabelValues("sent").Inc()
	} else {
		h.metrics.moves.WithLabelValues("failed").Inc()
		h.logger.Debug("a move failed", "room", r.id, "error", err)
	}
	r.outgoing = nil
	h.mover.removeLeavingRoom(r)
	m.done(err)
}
