package host

import "github.com/mabrook-studio/roomd/internal/protocol"

const (
	// A hint lasts for one to two periods of ownerHintPeriodTicks, or less if a period has more than maxOwnerHintsPerPeriod.
	ownerHintPeriodTicks   = 30 * ticksPerSecond
	maxOwnerHintsPerPeriod = 16384
)

// ownerHint names the host that owned a room under epoch.
type ownerHint struct {
	epoch protocol.Epoch
	owner protocol.Incarnation
}

// ownerHints has the owners to which the host has recently redirected gateways, so that it need not ask the store again.
//
// A hint is only a route: its target is subject to the same epoch checks as any other, and asks the store if it lacks the room.
// For example, after a deploy few rooms are on the hosts that their hashes select. When a third of the clients reconnect,
// the first join of a room needs the store, and the hint answers the others. It also answers a gateway whose redirect was lost after a move.
type ownerHints struct {
	current, previous map[protocol.RoomID]ownerHint
}

func (o *ownerHints) recordOwner(id protocol.RoomID, header *protocol.RoomHeader) {
	if len(o.current) >= maxOwnerHintsPerPeriod {
		o.startPeriod()
	}
	if o.current == nil {
		o.current = make(map[protocol.RoomID]ownerHint)
	}
	o.current[id] = ownerHint{epoch: header.Epoch, owner: header.Owner}
}

// startPeriod forgets the oldest hints. Nothing else corrects a hint whose room has moved on.
func (o *ownerHints) startPeriod() {
	o.previous = o.current
	o.current = nil
}

// findHint returns the zero hint for an unknown room.
func (o *ownerHints) findHint(id protocol.RoomID) ownerHint {
	if hint, isFound := o.current[id]; isFound {
		return hint
	}
	return o.previous[id]
}

// redirectByHint reports whether it has answered attach, which is for a room that the host does not hold.
// The redirect raises the stream's epoch to that of the hint, so no stream gets one hint twice.
func (g *gatewayLink) redirectByHint(attach *protocol.Attach) bool {
	hint := g.host.ownerHints.findHint(attach.Room)
	if attach.Epoch >= hint.epoch {
		return false
	}
	owner := g.host.agent.View().FindByIncarnation(hint.owner)
	if owner == nil {
		return false
	}
	g.refuseAttach(attach, protocol.Detach{
		StreamHeader: protocol.StreamHeader{Epoch: hint.epoch},
		Reason:       protocol.DetachRedirect, Owner: owner.Incarnation, Address: owner.Address,
	})
	return true
}
