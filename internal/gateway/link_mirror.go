package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link/mirror"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// mirrorHoldTime is how long a link stays mirrored after its last reason.
const mirrorHoldTime = 10 * time.Second

// linkMirror is the part of a hostLink that package mirror serves.
//
// Only a degraded gateway mirrors. It searches for no relay, and the controller degrades no gateway while the whole cluster is
// overloaded, when copies would add to the hosts' load. With a long queue it mirrors every link, because a round trip
// then takes too long to begin after a link has become late. Otherwise it mirrors only the late links.
type linkMirror struct {
	// end is nil until the link has been offered.
	end     *mirror.End
	endTime env.Instant
}

func (w *worker) findMirrorEnd(host protocol.Incarnation) *mirror.End {
	if h := w.hosts[host]; h != nil {
		return h.mirror.end
	}
	return nil
}

func (w *worker) updateMirrors(now env.Instant) {
	if !w.canMirror() {
		w.mirrors.CloseCarriers()
		w.recordMirroredLinks(0)
		return
	}
	isDegraded := w.isDegraded()
	var mirrored []*hostLink
	for _, h := range w.hosts {
		m := &h.mirror
		if !h.supportsMirrors() {
			continue
		}
		if isDegraded && h.needsMirror(now) {
			m.endTime = now.Add(mirrorHoldTime)
		}
		if now < m.endTime {
			mirrored = append(mirrored, h)
		}
	}
	w.recordMirroredLinks(len(mirrored))
	if !isDegraded && len(mirrored) == 0 {
		w.mirrors.CloseCarriers()
		return
	}
	w.mirrors.UpdateCarriers(w.delayEstimator.LinkQueueDelay, w.canForward, w.listForwardingHosts)
	slices.SortFunc(mirrored, func(a, b *hostLink) int { // New paths are paced, so the latest links get theirs first.
		return cmp.Or(cmp.Compare(b.getConfirmationAge(now), a.getConfirmationAge(now)), cmp.Compare(a.incarnation, b.incarnation))
	})
	for _, h := range mirrored {
		w.mirrors.MirrorLink(h.mirror.end, isDegraded && w.overload.IsSavingPackets())
	}
}

// needsMirror keeps a mirror while it saves packets, because the queue would return without it.
// Without a queue at the gateway, a late link is probably the fault of its host, which copies would only burden.
func (h *hostLink) needsMirror(now env.Instant) bool {
	policy := &h.worker.overload
	return policy.HasLongQueue() || policy.IsSavingPackets() && now < h.mirror.endTime ||
		policy.HasQueue() && h.isLagging(now, laggingHostThreshold) || h.link.GetCopyLead() > laggingHostThreshold
}

// recordMirroredLinks logs the first mirror, the end of the last, and each time that their number passes half of the links.
func (w *worker) recordMirroredLinks(count int) {
	previous, half := w.mirroredLinkCount, len(w.hosts)/2
	if (count > 0) != (previous > 0) || (count > half) != (previous > half) {
		w.config.Logger.Info("the number of mirrored links changed", "mirrored_link_count", count, "link_count", len(w.hosts))
	}
	w.mirroredLinkCount = count
}

// canMirror is false with few hosts, whose links are too dense to share the packets of a carrier.
func (w *worker) canMirror() bool {
	return w.view != nil && len(w.view.ListMembers(protocol.RoleHost)) > maxDenseLinkCount && !w.config.DisablesRelaying
}

// offerMirror follows the dial, so that the offer shares the packet of the Hello. It is repeated in case the cluster has grown.
func (h *hostLink) offerMirror() {
	if h.mirror.end == nil && h.link != nil && h.worker.canMirror() {
		h.mirror.end = h.worker.mirrors.OfferLink(h.link, h.incarnation)
	}
}

func (h *hostLink) supportsMirrors() bool {
	return h.mirror.end != nil && h.link.GetPeerFormat() >= protocol.Format6
}

// getConfirmationAge returns zero for a link without streams.
func (h *hostLink) getConfirmationAge(now env.Instant) time.Duration {
	if len(h.streams) == 0 {
		return 0
	}
	return now.Sub(h.getConfirmedTime())
}

func (w *worker) canForward(host protocol.Incarnation) bool {
	member := w.view.FindByIncarnation(host)
	return member != nil && member.State == protocol.MemberActive
}

// listForwardingHosts ranks the hosts by the last confirmation that their own route has delivered. An unused link shows nothing.
func (w *worker) listForwardingHosts() (members []*protocol.Member) {
	now := w.loop.Now()
	delays := map[protocol.Incarnation]time.Duration{}
	for incarnation, h := range w.hosts {
		if h.supportsMirrors() && h.confirmation.hasConfirmation && len(h.streams) > 0 && w.canForward(incarnation) {
			delays[incarnation] = h.getConfirmationAge(now) + h.link.GetCopyLead() + h.link.GetQueueDelay()
		}
	}
	for _, incarnation := range slices.SortedFunc(maps.Keys(delays), func(a, b protocol.Incarnation) int {
		return cmp.Or(cmp.Compare(delays[a], delays[b]), cmp.Compare(a, b))
	}) {
		members = append(members, w.view.FindByIncarnation(incarnation))
	}
	return members
}
