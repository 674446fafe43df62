package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

const (
	// attachBatchSize bounds the attaches of one loop iteration.
	attachBatchSize = 256
	// immediateRetryCount attempts follow each other without delay, which covers a
	// chain of redirects.
	immediateRetryCount = 3
	// unlistedAttachTimeout bounds the wait for a host that a redirect named and the
	// view does not list. That host is either very new, or removed and perhaps stopped.
	unlistedAttachTimeout = 150 * time.Millisecond
	// ownerProbeDelay is how long a stream waits for the removal of an unreachable
	// owner. After that it also asks other hosts, in case the room has moved.
	ownerProbeDelay = 1200 * time.Millisecond
	// longSearchHostCount is the number of unreachable hosts after which a search checks whether any host is reachable.
	// Ranking all of them one by one takes cubic time: milliseconds per stream with 300 hosts.
	longSearchHostCount = 8
)

var retryBackoff = flow.Backoff{Min: deadline.TickInterval, Max: 200 * time.Millisecond}

// route is the part of a stream that finds the room's owner.
type route struct {
	host      *hostLink // set while attaching or attached
	hostIndex int       // in host.streams
	// epoch is the highest that any host has reported. Lower ones are refused.
	epoch protocol.Epoch
	// announcedEpoch is that of the last owner that has completed its replay.
	announcedEpoch protocol.Epoch
	// owner is the best guess, or zero. redirectAddress is its address for one attempt.
	owner           protocol.Incarnation
	redirectAddress string
	previousOwner   protocol.Incarnation
	refusingHosts   []protocol.Incarnation

	// pauseStart is the time of the last message from the previous owner. It is valid if isPauseMeasured is set.
	pauseStart   env.Instant
	retryAt      env.Instant // when to start the next attempt, unless attached
	attempt      uint32
	failureCount int32 // attempts since the stream was last attached

	state streamState
	// isEnding says that the stream has no clients, and that its attempts ask the owner to end it.
	isEnding        bool
	hasPredecessor  bool // an attach ends an earlier stream
	isPauseMeasured bool // the end of the handoff reports its duration as a metric
}

func (r *route) wasEverAttached() bool { return r.previousOwner != 0 }

// queueAttach starts an attempt in this loop iteration or soon after.
func (st *stream) queueAttach() {
	if st.state != streamDetached && st.state != streamAwaitingPermit {
		return
	}
	st.state = streamQueued
	st.worker.attachQueue.pushStream(st, st.worker.loop.Now())
	st.worker.attachJob.Schedule()
}

func (w *worker) attachQueuedStreams() (hasMore bool) {
	now := w.loop.Now()
	for count := 0; count < attachBatchSize && w.attachQueue.hasReadyStream(); count++ {
		st, isIdle := w.attachQueue.popStream()
		if st.state == streamQueued {
			st.enforceDeadlines(now) // before a new owner can end a wait that is too long
		}
		if st.state == streamQueued {
			st.attemptAttach(now)
			if isIdle && st.state == streamAttaching {
				w.attachQueue.recordIdleAttach()
			}
		}
	}
	if hasMore = w.attachQueue.hasReadyStream(); !hasMore {
		w.attachQueue.flushLinks()
	}
	return hasMore
}

func (st *stream) retryAttach(now env.Instant) {
	switch {
	case now < st.retryAt:
	case st.state == streamAttaching:
		st.endAttempt()
	case st.state == streamDetached:
		st.queueAttach()
	}
}

func (st *stream) attemptAttach(now env.Instant) {
	switch host := st.selectHost(now); {
	case host != nil && !st.hasPermit() && (st.isEnding || st.attempt == 0 && len(st.events) == 0 && st.waitingJoins.Len() > 0):
		st.state = streamAwaitingPermit
		if !st.isEnding {
			st.handoff.RecordPermitWait()
		}
		st.requestPermit(host)
	case host != nil:
		st.sendAttach(host, now)
	case st.attempt == 0 && !st.wasEverAttached() && st.worker.isUnknownType(st.room.Type()):
		// A refusal tells clients that nothing has run. Events follow an Attach at once, so any attempt may have committed some.
		st.closeClientsAndRemove(closeUnknownType)
	default:
		st.failureCount = max(st.failureCount, immediateRetryCount) + 1
		st.refusingHosts = nil
		st.scheduleRetry(now)
	}
}

// selectHost returns the link on which to attach, or nil if the stream must wait.
func (st *stream) selectHost(now env.Instant) *hostLink {
	w, address, excluded := st.worker, st.redirectAddress, slices.Clip(st.refusingHosts)
	st.redirectAddress = ""
	if member := w.view.FindByIncarnation(st.owner); member != nil {
		address = member.Address
	}
	if address != "" {
		host := w.connectHost(st.owner, address, now)
		if host != nil || !st.mayProbeOwner(now) {
			return host
		}
	}
	for triedCount := 0; ; triedCount++ {
		if triedCount == longSearchHostCount && w.redialIfAllUnreachable(st.room.Type(), st.refusingHosts, now) {
			return nil
		}
		member := w.view.PlaceRoomEvenly(st.room, 0, cmp.Or(st.owner, st.previousOwner), excluded...)
		if member == nil {
			// A draining host takes no new room, but it may own this one.
			member = w.findHostOfType(st.room.Type(), excluded)
		}
		if member == nil {
			return nil
		}
		if host := w.connectHost(member.Incarnation, member.Address, now); host != nil {
			return host
		}
		excluded = append(excluded, member.Incarnation)
	}
}

// mayProbeOwner reports whether the stream may ask other hosts about its unreachable owner. That spreads an
// overload, so it needs ownerProbeDelay without any message from the owner, and no relayed confirmation. An end, for which no client waits, never asks.
func (st *stream) mayProbeOwner(now env.Instant) bool {
	if st.isEnding || st.handoff.State != deadline.OwnerMissing || st.isHandoffExcluded(now) {
		return false
	}
	return now.Sub(max(st.handoff.ConfirmedTime, st.worker.hosts[st.owner].lastReceived)) >= ownerProbeDelay
}

func (w *worker) findHostOfType(name string, excluded []protocol.Incarnation) *protocol.Member {
	for _, host := range w.view.ListMembers(protocol.RoleHost) {
		if isCandidateHost(host, name, excluded) {
			return host
		}
	}
	return nil
}

func isCandidateHost(host *protocol.Member, typeName string, excluded []protocol.Incarnation) bool {
	hasType := slices.ContainsFunc(host.RoomTypes, func(t protocol.RoomType) bool { return t.Name == typeName })
	return hasType && !slices.Contains(excluded, host.Incarnation)
}

// redialIfAllUnreachable reports whether a search among the hosts of typeName would fail. If so, it makes that search's dials.
func (w *worker) redialIfAllUnreachable(typeName string, excluded []protocol.Incarnation, now env.Instant) bool {
	hosts := w.view.ListMembers(protocol.RoleHost)
	for _, host := range hosts {
		if h := w.hosts[host.Incarnation]; isCandidateHost(host, typeName, excluded) && (h == nil || !h.hasFailed()) {
			return false
		}
	}
	for _, host := range hosts {
		if isCandidateHost(host, typeName, excluded) {
			w.connectHost(host.Incarnation, host.Address, now)
		}
	}
	return true
}

// isUnknownType is false in a cluster without hosts, and for a type that a host has recently had, because clients do not retry an unknown type.
func (w *worker) isUnknownType(name string) bool {
	wasHosted := slices.Contains(w.view.KnownTypes, name) || w.loop.Now() < w.typeExpiryTimes[name]
	return !wasHosted && len(w.view.ListMembers(protocol.RoleHost)) > 0 && w.findHostOfType(name, nil) == nil
}

// sendAttach starts an attempt. The retained events follow without waiting for the answer.
func (st *stream) sendAttach(host *hostLink, now env.Instant) {
	st.attempt++
	st.failureCount++
	st.acks.recordAttachSent()
	st.state = streamAttaching
	st.retryAt = now.Add(protocol.StallTimeout)
	if st.worker.view.FindByIncarnation(host.incarnation) == nil {
		st.retryAt = now.Add(unlistedAttachTimeout)
	}
	host.addStream(st)
	st.startTicking()
	st.queueSend() // The send job must be scheduled before the link's flush, or the events need a second packet.
	host.link.SendLazily(&protocol.Attach{
		Room: st.room, Stream: st.id, Attempt: st.attempt, Epoch: st.epoch, View: st.worker.view.Version,
		PreviousOwner: st.previousOwner, OutputAck: st.acks.outputSeq, End: st.isEnding, Presence: st.takeAttachPresence(),
	})
	if len(st.handledFrames) > 0 {
		host.link.SendLazily(st.handledFrames.buildMessage(st.id))
		st.handledFrames.markReplayed()
	}
	if len(st.events) == 0 && st.wasEverAttached() && !st.hasPermit() {
		st.worker.attachQueue.postponeWrite(host)
	} else {
		host.link.Flush()
	}
}

// detachFromHost ends the current attempt and schedules the next. If the stream was attached, a handoff begins.
func (st *stream) detachFromHost() {
	if st.state == streamAttached {
		st.recordOwnerLoss()
		if safeguard.IsRemoved(safeguard.InputReplay) {
			st.releaseEvents(st.sentCount)
		}
	}
	st.endAttempt()
}

// recordOwnerLoss begins a handoff of an attached stream.
func (st *stream) recordOwnerLoss() {
	st.recordOutputWait()
	st.handoff.RecordOwnerLoss(st.host.getConfirmedTime())
	st.expiry.recordNewCause()
	if !st.isPauseMeasured {
		st.isPauseMeasured = true
		st.pauseStart = st.host.link.LastReceived()
		st.worker.gateway.metrics.ownerSilence.Observe(st.worker.loop.Now().Sub(st.pauseStart).Seconds())
	}
}

// restartWithSameOwner attaches again after the owner has ended the stream. That is no handoff.
func (st *stream) restartWithSameOwner() {
	st.handoff.RestartWithSameOwner()
	st.isPauseMeasured = false
	st.provisionalOpens = nil // The room has closed all sockets of the ended stream.
	st.endAttempt()
}

func (st *stream) endAttempt() {
	st.leaveHost()
	if st.state != streamQueued {
		st.scheduleRetry(st.worker.loop.Now())
	}
}

func (st *stream) scheduleRetry(now env.Instant) {
	if st.isEnding {
		st.releasePermit()
	}
	if st.failureCount > immediateRetryCount {
		st.handoff.RecordFailedSearch(st.getWaitStart(now))
	}
	st.state = streamDetached
	st.retryAt = now.Add(retryBackoff.DrawDelay(int(st.failureCount-immediateRetryCount), st.worker.loop.Rand()))
	if st.retryAt == now {
		st.queueAttach()
	}
	st.startTicking()
}

func (st *stream) leaveHost() {
	if st.host != nil {
		st.pinSentEvents()
		st.host.addSentBytes(st, -st.restartSending())
		st.reordering = reordering{}
		st.isSendQueued = false
		st.blockedRank = blockedUnlisted
		st.host.window.RemoveShare(&st.windowShare)
		st.host.removeStream(st)
	}
}

func (st *stream) handleAttached(message *protocol.Attached) {
	now := st.worker.loop.Now()
	st.worker.releaseIdleAttaches(1)
	st.state = streamAttached
	st.startTicking() // It may be parked.
	st.failureCount = 0
	st.refusingHosts = nil
	st.handoff.RecordAttachment(message.ReplaySeq)
	st.endHandoffIfReplayed(now)
	st.owner = st.host.incarnation
	st.previousOwner = st.owner
	st.autoResponses = message.AutoResponses
	st.reordering.canRecall = message.AnswersRecalls
	st.resendPresence()
	st.resumeSockets(now)
}

// endHandoffIfReplayed ends a handoff once the new owner has answered the attach and replayed its outbox.
func (st *stream) endHandoffIfReplayed(now env.Instant) {
	if st.state != streamAttached || !st.handoff.CompletesReplay(st.acks.outputSeq) {
		return
	}
	if st.isHandoffExcluded(now) {
		st.handoff.CancelHandoff()
	}
	wasInProgress := st.handoff.Phase == deadline.HandoffInProgress
	st.handoff.RecordDelivery(st.acks.outputSeq, now)
	st.linkWait = linkWait{isOwnerRetained: true}
	if wasInProgress {
		st.beginTransit()
	}
	if st.epoch > st.announcedEpoch {
		st.announcedEpoch = st.epoch
		st.announceEpoch(now)
	}
	if st.isPauseMeasured {
		st.worker.gateway.metrics.deliveryPause.Observe(now.Sub(st.pauseStart).Seconds())
		st.isPauseMeasured = false
	}
}

func (st *stream) handleDetach(message *protocol.Detach) {
	st.worker.releaseIdleAttaches(1)
	if st.host.incarnation == st.previousOwner {
		st.linkWait.isOwnerRetained = false
	}
	// Without an epoch, the sender does not claim to have owned the room.
	isStale := message.Epoch != 0 && message.Epoch < st.epoch
	reason := message.Reason
	if reason == protocol.DetachUnknownType && st.attempt > 1 {
		reason = protocol.DetachRefused // The host of an earlier attempt may have committed events.
	}
	switch {
	case reason == protocol.DetachRefused || isStale && reason != protocol.DetachRetry:
		st.owner, st.refusingHosts = 0, append(st.refusingHosts, st.host.incarnation)
	case reason == protocol.DetachRedirect:
		st.owner, st.redirectAddress = message.Owner, message.Address
	case reason == protocol.DetachEnded:
		st.completePermit()
		st.handleEnd(message)
		return
	case reason == protocol.DetachUnknownType:
		st.closeClientsAndRemove(closeUnknownType)
		return
	case reason == protocol.DetachOutputLost && !st.isEnding:
		st.closeClientsAndEnd(closeOutputLost)
		return
	case reason == protocol.DetachStorageFull && !st.isEnding:
		st.closeClientsAndEnd(closeStorageFull)
		return
	}
	st.detachFromHost()
	if message.ConfirmedTime != 0 {
		st.handoff.RevokeConfirmationsAfter(env.Instant(message.ConfirmedTime))
	}
}
