package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A link gets a grace period if its queue is at least minDepartureGrace. maxDepartureGrace leaves time for a takeover.
const (
	minDepartureGrace = sweepInterval
	maxDepartureGrace = 500 * time.Millisecond
)

// removeUnlistedHosts closes the links to the hosts that w.view does not list. previous is the view before it, or nil.
//
// A drained host leaves right after its last redirects, and the view can overtake those on a link with a queue. Without its
// redirect, a stream asks a wrong host first, which costs a second round trip in that queue. Such a link therefore gets a grace period.
func (w *worker) removeUnlistedHosts(previous *membership.View) {
	for _, incarnation := range slices.Sorted(maps.Keys(w.hosts)) {
		h := w.hosts[incarnation]
		if h.isDeparting || w.view.FindByIncarnation(incarnation) != nil {
			continue
		}
		grace := h.getDepartureGrace(previous)
		if grace == 0 {
			w.removeHostLink(h)
			continue
		}
		h.isDeparting = true
		w.loop.AfterFunc(grace, func() {
			if w.hosts[incarnation] == h {
				w.removeHostLink(h)
			}
		})
	}
}

func (h *hostLink) getDepartureGrace(previous *membership.View) time.Duration {
	if previous == nil || len(h.streams) == 0 || h.link.GetQueueDelay() < minDepartureGrace {
		return 0
	}
	if member := previous.FindByIncarnation(h.incarnation); member == nil || member.State != protocol.MemberDraining {
		return 0
	}
	return min(h.link.GetQueueDelay(), maxDepartureGrace)
}
