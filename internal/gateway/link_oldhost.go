package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A host of link version 1 ignores Events.Presence. During an upgrade it can still get a room whose sockets
// have a relay from a later host. It accepts values in an Attach, so the stream attaches again to send them.
const (
	// reattachInterval is the least time between two such attaches.
	reattachInterval = time.Second
	// maxOldHostPresenceBytes replaces maxAttachPresenceBytes, because no other message can carry the rest.
	maxOldHostPresenceBytes = protocol.MaxMessageSize / 2
)

func (h *hostLink) ignoresRelayedPresence() bool { return h.link.Version() == 1 }

// reattachForPresence waits until no event is outstanding, which would get the deadline of a handoff.
func (st *stream) reattachForPresence(now env.Instant) {
	if !st.presence.hasUnsent() || st.state != streamAttached || !st.host.ignoresRelayedPresence() {
		return
	}
	if len(st.events) == 0 && st.handoff.State == deadline.OwnerConfirmed && now.Sub(st.handoff.EndTime) >= reattachInterval {
		st.presence.firstUnsentSerial = 0
		st.detachFromHost()
	}
}
