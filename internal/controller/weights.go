package controller

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	baseWeight = membership.BaseWeight
	// maxFillRatio limits a preferred host's rooms, relative to the mean after the drains.
	maxFillRatio = 1.15
	// maxPreferredLoad is the CPU or memory use above which a host is not preferred.
	maxPreferredLoad = 800
	// minOverflowShare is the share of rooms that the other hosts get, since their weight is not zero.
	minOverflowShare = 0.005
)

// updateWeights steers the rooms of draining hosts to hosts that the deploy has
// already restarted, so that a room rarely moves twice. That also concentrates new
// rooms on those hosts, so it is suspended during an overload.
func (d *draft) updateWeights() {
	var active, draining, sources []*peer
	var totalRoomCount, movingRoomCount float64
	for _, p := range d.cluster.peers.all {
		if p.Role != protocol.RoleHost || p.listing == nil && d.getListing(p) == nil {
			continue
		}
		if cmp.Or(d.getListing(p), p.listing).IsCanary {
			continue // it keeps the lowest weight, and shares no rooms with the regular hosts
		}
		totalRoomCount += float64(p.host.RoomCount)
		if d.hasState(p, protocol.MemberActive) {
			active = append(active, p)
			continue
		}
		sources = append(sources, p)
		movingRoomCount += float64(p.host.RoomCount) // includes the hosts that d evicts
		if p.listing != nil && d.hasState(p, protocol.MemberDraining) && p.host.RoomCount > 0 {
			draining = append(draining, p)
		}
	}
	var weights map[*peer]uint32
	if len(draining) > 0 && len(active) > 0 && !d.cluster.health.IsOverloaded() {
		preferred, meanRoomCount := selectUpgradedHosts(d, active, draining), totalRoomCount/float64(len(active))
		if d.HasHostWindows && len(active) > hostring.WindowSize {
			weights = computeWindowWeights(preferred, active, sources, meanRoomCount)
		} else {
			weights = computeWeights(preferred, len(active), movingRoomCount, maxFillRatio*totalRoomCount/float64(len(active)))
		}
	}
	for _, p := range active {
		weight := cmp.Or(weights[p], baseWeight)
		if weight == baseWeight && d.cluster.health.GetCondition(p.ID).HasRelapsed {
			weight = membership.RelapsedWeight // It has probably too little capacity, which only load would show.
		}
		if weight != d.getListing(p).Weight {
			d.editListing(p).Weight = weight
		}
	}
}

// selectUpgradedHosts returns the hosts with spare capacity that joined after the
// oldest draining host. If some of those run another build, it returns only them.
// It omits a host that has just returned to service: that host is empty and has rejoined, but only load can show whether its fault has ended.
func selectUpgradedHosts(d *draft, active, draining []*peer) []*peer {
	oldest := slices.MinFunc(draining, func(a, b *peer) int { return cmp.Compare(a.listing.JoinedView, b.listing.JoinedView) })
	restarted := slicesx.Filter(active, func(p *peer) bool {
		return d.getListing(p).JoinedView > oldest.listing.JoinedView && p.isAlive() &&
			p.heartbeat.Intent == protocol.IntentServe && max(p.host.CPUPermille, p.host.MemoryPermille) < maxPreferredLoad &&
			d.cluster.health.GetCondition(p.ID).WorkShare == 1
	})
	if upgraded := slicesx.Filter(restarted, func(p *peer) bool { return p.Build != oldest.Build }); len(upgraded) > 0 {
		return upgraded
	}
	return restarted
}

// computeWeights returns weights under which movingRoomCount rooms fill the
// emptiest preferred hosts to a common level of at most limit. The remaining rooms
// spread evenly over the other active hosts, which have baseWeight.
func computeWeights(preferred []*peer, activeCount int, movingRoomCount, limit float64) map[*peer]uint32 {
	slices.SortStableFunc(preferred, func(a, b *peer) int { return cmp.Compare(a.host.RoomCount, b.host.RoomCount) })
	level, filledCount, ownedRoomCount := limit, 0, 0.0
	for _, p := range preferred {
		if float64(p.host.RoomCount) >= level {
			break
		}
		filledCount++
		ownedRoomCount += float64(p.host.RoomCount)
		level = min(limit, (ownedRoomCount+movingRoomCount)/float64(filledCount))
	}
	overflow := max(movingRoomCount+ownedRoomCount-level*float64(filledCount), minOverflowShare*movingRoomCount)
	overflowPerHost := overflow / float64(max(activeCount-filledCount, 1))
	weights := make(map[*peer]uint32, filledCount)
	for _, p := range preferred[:filledCount] {
		weights[p] = max(uint32(baseWeight*(level-float64(p.host.RoomCount))/overflowPerHost), baseWeight)
	}
	return weights
}

// computeWindowWeights replaces computeWeights if each room can move only to the hosts of its window.
func computeWindowWeights(preferred, active, sources []*peer, meanRoomCount float64) map[*peer]uint32 {
	listLoads := func(hosts []*peer) (loads []hostring.Load) {
		for _, p := range hosts {
			loads = append(loads, hostring.Load{Host: &p.Member, RoomCount: float64(p.host.RoomCount), IsPreferred: slices.Contains(preferred, p)})
		}
		return loads
	}
	relativeWeights := hostring.ComputeFillWeights(listLoads(active), listLoads(sources), meanRoomCount, maxFillRatio*meanRoomCount)
	weights := make(map[*peer]uint32, len(active))
	for _, p := range active {
		weights[p] = uint32(baseWeight * relativeWeights[&p.Member])
	}
	return weights
}
