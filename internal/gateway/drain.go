package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minClosesPerTick lets a gateway with few sockets drain quickly: 2,000 per second and loop.
	minClosesPerTick = 20
	// drainFlushTimeout is how long clients get to read their Close frames once all input has committed.
	drainFlushTimeout = 2 * time.Second
	// drainLinger lets clients finish the closing handshake. Exiting with unread input
	// resets a connection, which can destroy a Close frame that the client has not read.
	drainLinger = 100 * time.Millisecond
)

// startDrain closes the sockets at a steady rate, so that their reconnects do not
// arrive at the other gateways all at once, and calls done when none is left.
func (w *worker) startDrain(done func()) {
	w.isDraining = true
	remaining := slices.Clone(w.sockets.sockets)
	closesPerTick := max(minClosesPerTick, 1+len(remaining)/max(1, int(w.config.DrainDuration/tickInterval)))
	commitDeadline := w.loop.Now().Add(w.config.DrainDuration + protocol.StallTimeout)
	lastBusy := w.loop.Now()

	var timer env.Timer
	timer = env.Repeat(w.loop, tickInterval, func() {
		count := min(closesPerTick, len(remaining))
		for _, s := range remaining[:count] {
			s.beginDrain(closeDraining)
		}
		remaining = remaining[count:]

		now := w.loop.Now()
		if now >= commitDeadline {
			w.expireRemainingClients()
		}
		if len(w.streamsByID) > 0 && now < commitDeadline {
			lastBusy = now
		} else if w.sockets.Len() == 0 || now.Sub(lastBusy) >= drainFlushTimeout {
			timer.Stop()
			w.loop.AfterFunc(drainLinger, done)
		}
	})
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
