package gateway

import (
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// stallLimit leaves time for an overloaded loop, which reads a frame late and writes the Close frame late.
const stallLimit = protocol.StallTimeout - 750*time.Millisecond

// waitCause says why an event has no answer, which decides its deadline.
type waitCause uint8

const (
	// waitForOwner means that the room has an owner, which may be slow.
	waitForOwner waitCause = iota
	// waitForHandoff means that the event overlaps a handoff.
	waitForHandoff
	// waitForTakeover means that the owner has reported a store outage, for which it can be replaced at any moment.
	waitForTakeover
)

// eventWait describes the wait of one event. It is computed for each decision and never stored, because its cause can change.
// The invariant is that the stall timeout always counts from acceptTime, so a cause can only shorten the wait.
//
// Suppose that an edit is accepted at 0 s, and its room moves at 0.5 s. Its cause becomes waitForHandoff, and its deadline 2 s.
// If the new owner sends that socket a reply at 1.5 s, delivery has resumed. The cause is then waitForOwner again, and the deadline 10 s.
type eventWait struct {
	cause      waitCause
	acceptTime env.Instant
	// pauseStart is when delivery to the sender paused. The handoff deadline counts from then, unless cause is waitForOwner.
	pauseStart env.Instant
	// beganAsStall says that the client's wait is longer than a handoff explains.
	beganAsStall bool
}

func (w eventWait) getDeadline(handoffLimit time.Duration) env.Instant {
	if w.cause == waitForOwner {
		return w.acceptTime.Add(stallLimit)
	}
	return min(w.acceptTime.Add(stallLimit), w.pauseStart.Add(handoffLimit))
}

// classifyWait returns the wait of one of the stream's events.
func (st *stream) classifyWait(event *retainedEvent) eventWait {
	s := event.socket
	acceptTime := st.getAcceptTime(event)
	wait := eventWait{cause: waitForOwner, acceptTime: acceptTime, pauseStart: acceptTime}
	if s == nil || safeguard.IsRemoved(safeguard.HandoffDeadline) {
		return wait
	}
	if s.hasQueuedClose() || s.isDisconnected() {
		// The frames that a closed socket has left must expire before those behind them.
		wait.acceptTime = min(event.acceptance.getTimeOr(s.lastActive), s.lastActive)
		return wait
	}
	if event.Kind == protocol.EventOpen && event.Request.IsTransfer() {
		// The client still has its old connection, which it would lose if this open committed after its own had closed.
		return wait
	}
	// Delivery has not paused while the socket receives output, even if its frames wait in a long queue.
	outputTime := max(s.replyTime, st.conversionTime, st.broadcasts.getLastTime(s.id), st.taggedBroadcasts.getLastTime(s))
	wait.pauseStart = max(wait.acceptTime, outputTime)
	handoff := st.handoff
	if st.linkWait.wasHandoffExcluded {
		handoff.CancelHandoff()
	}
	switch handoffStart := st.getHandoffStart(event); {
	case handoff.OverlapsHandoff(handoffStart, outputTime) && !st.followsLastHandoff(event):
		wait.cause, wait.pauseStart = waitForHandoff, max(handoffStart, outputTime)
	case st.host != nil && st.host.confirmation.hasStoreOutage:
		outageStart := st.host.confirmation.storeOutageStart
		wait.cause = waitForTakeover
		wait.beganAsStall = wait.pauseStart < outageStart
		wait.pauseStart = max(wait.pauseStart, outageStart)
	}
	return wait
}

// hasUnsentEventInHandoff reports whether an event that the host lacks has the handoff deadline.
// That event must not wait behind those with the stall timeout, for the link's budget or window, or for its room's wake.
func (st *stream) hasUnsentEventInHandoff() bool {
	for index := st.sentCount; index < len(st.events); index++ {
		event := &st.events[index]
		if !st.handoff.OverlapsHandoff(st.getHandoffStart(event), 0) {
			return false // The remaining events arrived later.
		}
		if st.classifyWait(event).cause == waitForHandoff {
			return true
		}
	}
	return false
}

// broadcastClock tells in constant space when each socket of a stream was last sent an untagged broadcast.
// A broadcast omits at most one socket, so at most one socket's time differs from lastTime.
//
// Suppose that A's edits at 1 s and 2 s are broadcast to the others. A keeps its earlier time, and all others have 2 s.
// If B's edit follows at 3 s, A has received it, and only B remains at 2 s.
type broadcastClock struct {
	lastTime env.Instant
	// The last broadcast omitted the socket excluded, whose last one was at excludedTime.
	excluded     protocol.SocketID
	excludedTime env.Instant
}

func (c *broadcastClock) recordBroadcast(excluded protocol.SocketID, now env.Instant) {
	*c = broadcastClock{lastTime: now, excluded: excluded, excludedTime: c.getLastTime(excluded)}
}

func (c *broadcastClock) getLastTime(socket protocol.SocketID) env.Instant {
	if socket == c.excluded {
		return c.excludedTime
	}
	return c.lastTime
}

// tagClocks has a broadcastClock for each tag of recent broadcasts.
type tagClocks map[string]broadcastClock

func (c *tagClocks) recordBroadcast(tags []string, excluded protocol.SocketID, now env.Instant) {
	if *c == nil {
		*c = tagClocks{}
	}
	for _, tag := range tags {
		clock := (*c)[tag]
		clock.recordBroadcast(excluded, now)
		(*c)[tag] = clock
	}
}

func (c *tagClocks) getLastTime(s *socket) (lastTime env.Instant) {
	for _, tag := range s.tags {
		clock := (*c)[tag]
		lastTime = max(lastTime, clock.getLastTime(s.id))
	}
	return lastTime
}

func (c *tagClocks) removeBefore(instant env.Instant) {
	maps.DeleteFunc(*c, func(_ string, clock broadcastClock) bool { return clock.lastTime < instant })
}
