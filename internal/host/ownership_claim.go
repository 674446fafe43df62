package host

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// movedRooms has what a [protocol.OwnershipClaim] must exclude. The invariant is that a room with streams is
// recorded before its next epoch can begin, and that no claim of the following protocol.StallTimeout omits it.
//
// Suppose that the host moves one room while its link to a gateway delivers nothing, so that the redirect is lost.
// That gateway finds the room in the next claim, and applies the handoff deadline to it. The link's other rooms can wait on.
type movedRooms struct {
	// expiryTimes is indexed by [protocol.RoomID.Digest].
	expiryTimes map[uint16]env.Instant
	// Until overflowEnd, expiryTimes is incomplete.
	overflowEnd env.Instant
}

func (m *movedRooms) recordRoom(room protocol.RoomID, now env.Instant) {
	expiryTime := now.Add(protocol.StallTimeout)
	if m.expiryTimes == nil {
		m.expiryTimes = map[uint16]env.Instant{}
	}
	m.expiryTimes[room.Digest()] = expiryTime
	if len(m.expiryTimes) > protocol.MaxMovedRooms {
		m.expiryTimes, m.overflowEnd = nil, expiryTime
	}
}

func (m *movedRooms) listRooms(now env.Instant) (rooms protocol.RoomDigests, isComplete bool) {
	maps.DeleteFunc(m.expiryTimes, func(_ uint16, expiryTime env.Instant) bool { return now >= expiryTime })
	return slices.Sorted(maps.Keys(m.expiryTimes)), now >= m.overflowEnd
}

// excludeFromClaims must precede a transfer or a drop of the room, because the Detach of a stream can be lost.
func (r *room) excludeFromClaims() {
	if len(r.streams) > 0 {
		r.host.movedRooms.recordRoom(r.id, r.host.loop.Now())
	}
}

// claimOwnership implements [membership.Config.ClaimOwnership]. A store outage gives frames
// the handoff deadline, and a gateway learns of it only from the link, so the host makes no claim during one.
func (h *Host) claimOwnership() (movedRooms protocol.RoomDigests, isClaimed bool) {
	movedRooms, isComplete := h.movedRooms.listRooms(h.loop.Now())
	return movedRooms, isComplete && h.store.GetOutageDuration() == 0
}
