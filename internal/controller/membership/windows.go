package membership

import (
	"github.com/mabrook-studio/roomd/internal/controller/membership/hostring"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (p *hostPool) hasWindows() bool { return p.ringIndexes != nil }

// getPools returns the pools of the regular hosts or of the canary hosts, whichever host belongs to.
func (v *View) getPools(host *protocol.Member) map[string]*hostPool {
	if host.IsCanary {
		return v.canariesByRoomType
	}
	return v.byRoomType
}

// NeedsPredial reports whether the gateway loop at loopIndex should have a link to host before any of its rooms needs it.
func (v *View) NeedsPredial(host *protocol.Member, loopIndex, loopCount int) bool {
	if host.State != protocol.MemberActive {
		return false
	}
	for _, roomType := range host.RoomTypes {
		pool := v.getPools(host)[roomType.Name]
		if pool == nil || !pool.hasWindows() { // A canary host has no pool until its rollout starts.
			return true
		}
		if hostring.GetPredialArc(loopIndex, loopCount, len(pool.ring)).Contains(pool.ringIndexes[host.Incarnation]) {
			return true
		}
	}
	return len(host.RoomTypes) == 0
}

// HasWindow reports whether room is placed among only some of the hosts that can run it.
func (v *View) HasWindow(room protocol.RoomID) bool {
	pool := v.findPool(room)
	return pool != nil && pool.hasWindows()
}

// IsOutsideWindow reports whether host is an active host of room's type that the room's window excludes.
func (v *View) IsOutsideWindow(room protocol.RoomID, host protocol.Incarnation) bool {
	pool := v.findPool(room)
	if pool == nil {
		return false
	}
	ringIndex, isOnRing := pool.ringIndexes[host]
	return isOnRing && !hostring.GetWindow(room.Hash(), pool.windowSize, len(pool.ring)).Contains(ringIndex)
}

// AreDistant reports whether the windows of most rooms of source exclude target, for every room type that both run.
// Both hosts must be members.
func (v *View) AreDistant(source, target protocol.Incarnation) bool {
	host, isDistant := v.FindByIncarnation(source), false
	for _, roomType := range host.RoomTypes {
		pool := v.getPools(host)[roomType.Name]
		if pool == nil || !pool.hasWindows() {
			return false
		}
		sourceIndex, hasSource := pool.ringIndexes[source]
		targetIndex, hasTarget := pool.ringIndexes[target]
		if !hasSource || !hasTarget {
			continue
		}
		if hostring.GetNeighbors(sourceIndex, len(pool.ring)).Contains(targetIndex) {
			return false
		}
		isDistant = true
	}
	return isDistant
}
