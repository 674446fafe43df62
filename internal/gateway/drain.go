package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// drainFlushTimeout is how long clients get to read their Close frames once all input has committed.
	drainFlushTimeout = 2 * time.Second
	// drainStallTimeout is how long a drain waits for a transfer that makes no progress.
	drainStallTimeout = 25 * time.Second
	// drainLinger lets clients finish the closing handshake. Exiting with unread input
	// resets a connection, which can destroy a Close frame that the client has not read.
	drainLinger = 100 * time.Millisecond
)

// startDrain transfers or closes the sockets at a steady rate, so that they do not
// arrive at the other gateways all at once, and calls done when none is left.
// It waits for the uploads and downloads that make progress, on sockets and over HTTP, and for the conversions of its rooms.
func (w *worker) startDrain(done func()) {
	w.isDraining = true
	plan := w.planDrain()
	commitDeadline := w.loop.Now().Add(w.config.getMaxDrainDuration() + plan.getExtraTime() + protocol.StallTimeout)
	transferDeadline := w.loop.Now().Add(w.config.getMaxDrainDuration() + protocol.MaxShutdownTransferTime)
	startTime, lastBusy := w.loop.Now(), w.loop.Now()
	var lingerEnd env.Instant

	var timer env.Timer
	timer = env.Repeat(w.loop, deadline.TickInterval, func() {
		plan.advance()

		now := w.loop.Now()
		// A transfer whose last progress precedes stallTime does not delay the shutdown.
		stallTime := now.Add(-drainStallTimeout)
		if now >= transferDeadline {
			stallTime = now
		}
		if w.refuseStalledUploads(stallTime); len(w.uploadingRequests.Items) > 0 {
			commitDeadline = max(commitDeadline, now.Add(protocol.StallTimeout))
		}
		if w.conversionTime > startTime { // The request that overlaps the last step is repeated once.
			commitDeadline = max(commitDeadline, min(w.conversionTime.Add(2*transferTimeout+protocol.StallTimeout), transferDeadline))
		}
		if now >= commitDeadline {
			w.expireRemainingClients()
		}
		switch {
		case len(w.streamsByID)+len(w.uploadingRequests.Items) > 0 && now < commitDeadline:
			lastBusy = now
		case w.hasOutputProgressAfter(stallTime):
			lingerEnd = now.Add(drainFlushTimeout) // The kernel will still have the end of that output.
		case w.sockets.Len() == 0 || now.Sub(lastBusy) >= drainFlushTimeout:
			w.abortRemainingOutput()
			timer.Stop()
			w.loop.AfterFunc(max(drainLinger, lingerEnd.Sub(now)), done)
		}
	})
}

// refuseStalledUploads answers the requests whose body has not grown after stallTime. No room has seen them.
func (w *worker) refuseStalledUploads(stallTime env.Instant) {
	for _, c := range w.uploadingRequests.CopyItems() {
		if c.bodyReadTime <= stallTime {
			c.refuseRequest(refuseDraining)
		}
	}
}

// hasOutputProgressAfter reports whether a client that still has output has been active after instant.
func (w *worker) hasOutputProgressAfter(instant env.Instant) bool {
	return slices.ContainsFunc(w.sockets.sockets, func(s *socket) bool { return s.lastActive > instant }) ||
		slices.ContainsFunc(w.responses.conns.Items, func(c *httpConn) bool { return c.progressTime > instant })
}

// abortRemainingOutput tells the clients that are left at the end of a drain that their output is incomplete.
func (w *worker) abortRemainingOutput() {
	for _, s := range slices.Clone(w.sockets.sockets) {
		s.abortOutput(closePayloadLost)
		s.flushOutput()
		if s.state != socketClosed {
			s.releaseConn()
		}
	}
	for _, c := range w.responses.conns.CopyItems() {
		c.resetConnection(closeDraining.cause)
	}
}

// expireRemainingClients reports an unknown outcome to the clients whose input has not committed by the end of a drain.
func (w *worker) expireRemainingClients() {
	for _, id := range slices.Sorted(maps.Keys(w.streamsByID)) {
		if st := w.streamsByID[id]; st.hasClients() {
			st.expireClients(closeDrainTimeout)
		}
	}
}

// beginDrain closes the socket with closeStatus, whose code 1012 confirms every message that the gateway has read.
// The socket is therefore not read any more, and its close event follows the last message of its backlog.
func (s *socket) beginDrain(closeStatus closure) {
	if s.state == socketOpen {
		s.pendingClose = &closeStatus
		s.continueDrain()
	}
}

// continueDrain appends the close event of a draining socket if it has no backlog.
func (s *socket) continueDrain() {
	if s.isDraining() && s.backlog == nil {
		s.beginClose(*s.pendingClose)
	}
}

// isDraining holds from beginDrain until the socket's Close frame is queued.
func (s *socket) isDraining() bool {
	pending := s.pendingClose
	return pending != nil && pending.code == protocol.CloseGatewayDraining && pending.cause != causeClient && !s.hasQueuedClose()
}
