package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// relayRequestAge is the age of a link's confirmation from which the gateway asks for relayed ones. An idle link
	// stays below it, and a sweep and a heartbeat later the answer still precedes deadline.MinHandoffLimit.
	relayRequestAge = 600 * time.Millisecond
	// relayRequestDuration is how long the gateway asks for a host after a stream has last needed the answer.
	relayRequestDuration = 2 * sweepInterval
)

// relayedConfirmations has the [protocol.RelayedConfirmation] values of the latest acknowledgment. It is immutable, because all loops read it.
type relayedConfirmations map[protocol.Incarnation]relayedConfirmation

type relayedConfirmation struct {
	confirmedTime env.Instant
	movedRooms    protocol.RoomDigests
}

func (g *Gateway) setRelayedConfirmations(requestTime env.Instant, messages []protocol.RelayedConfirmation) {
	confirmations := make(relayedConfirmations, len(messages))
	for _, message := range messages {
		age := time.Duration(message.AgeMilliseconds) * time.Millisecond
		confirmations[message.Host] = relayedConfirmation{requestTime.Add(-age), message.MovedRooms}
	}
	g.relayedConfirmations.Store(&confirmations)
}

// findRelayedConfirmation returns the rooms that the confirmation of the link's host excludes, if there is a fresh one.
func (h *hostLink) findRelayedConfirmation(now env.Instant) (movedRooms protocol.RoomDigests, isFresh bool) {
	confirmations := h.worker.gateway.relayedConfirmations.Load()
	if confirmations == nil {
		return nil, false
	}
	confirmation, isFound := (*confirmations)[h.incarnation]
	return confirmation.movedRooms, isFound && now.Sub(confirmation.confirmedTime) < protocol.MaxRelayedConfirmationAge
}

func (h *hostLink) needsRelayedConfirmation(now env.Instant) bool {
	return now < h.relayRequestEnd || len(h.streams) > 0 && now.Sub(h.getConfirmedTime()) >= relayRequestAge
}

// linkWait tells a stream's wait for a late or lost link from a handoff.
//
// The invariant is that a relayed confirmation moves no deadline. It only suspends the handoff deadline of the
// stream and its events, for as long as it is fresh. So no client waits out a stall and then a handoff.
//
// Suppose that a link stalls at 0 s, while its host keeps claiming its rooms. If the link recovers at 4 s, no socket closes.
// If the host is evicted or moves the room at 1 s, the handoff must end by 2 s. If that happens at 3 s, the sockets close at once.
type linkWait struct {
	// outputWait is the link's [protocol.Confirmation.OutputWaitMilliseconds] at handoff.ConfirmedTime.
	outputWait time.Duration
	// isOwnerRetained says that previousOwner has completed its replay, and that it has neither detached the stream nor been superseded.
	isOwnerRetained bool
	// wasHandoffExcluded is the result of isHandoffExcluded at the last check of the deadlines.
	wasHandoffExcluded bool
	// hasPassedDeadline says that the stream has stayed open beyond its handoff deadline.
	hasPassedDeadline bool
}

// recordOutputWait must precede each change of handoff.ConfirmedTime to the time that the stream's link has confirmed.
func (st *stream) recordOutputWait() {
	if st.handoff.State != deadline.OwnerMissing {
		st.linkWait.outputWait = st.host.confirmation.outputWait
	}
}

// isHandoffExcluded reports whether the stream only waits for its link, and its oldest missing output is within stallLimit.
func (st *stream) isHandoffExcluded(now env.Instant) bool {
	w, handoff := st.worker, &st.handoff
	if !handoff.IsDeadlineRunning() || st.isEnding || !st.linkWait.isOwnerRetained || !handoff.IsConfirmedAfterTransit() {
		return false
	}
	h := w.hosts[st.previousOwner]
	if h == nil || h.isDeparting {
		return false
	}
	h.relayRequestEnd = now.Add(relayRequestDuration)
	movedRooms, isFresh := h.findRelayedConfirmation(now)
	return isFresh && !movedRooms.MayContain(st.room) && now.Sub(handoff.ConfirmedTime)+st.linkWait.outputWait < stallLimit
}

// updateLinkWait reports whether the handoff deadline is suspended. If that has just ended, the events' deadlines have become shorter.
func (st *stream) updateLinkWait(isOwnerOverdue bool, now env.Instant) (isHandoffExcluded bool) {
	wait, isHandoffExcluded := &st.linkWait, st.isHandoffExcluded(now)
	if wait.wasHandoffExcluded && !isHandoffExcluded {
		st.expiry.recordNewCause()
	}
	wait.wasHandoffExcluded = isHandoffExcluded
	wait.hasPassedDeadline = isOwnerOverdue && (isHandoffExcluded || wait.hasPassedDeadline)
	return isHandoffExcluded
}

// endLinkWait follows the first message of a new epoch. It closes the overdue clients, before the new owner's output can end their wait.
func (st *stream) endLinkWait() {
	st.linkWait.isOwnerRetained = false
	if st.linkWait.wasHandoffExcluded || st.linkWait.hasPassedDeadline {
		st.enforceDeadlines(st.worker.loop.Now())
		if st.linkWait.hasPassedDeadline && st.hasClients() {
			st.closeForOverdueOwner()
		}
	}
}
