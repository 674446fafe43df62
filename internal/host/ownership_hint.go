package host

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A hint lasts for one to two periods of ownerHintPeriodTicks, or less if a period has more than maxOwnerHintsPerPeriod.
	ownerHintPeriodTicks   = 30 * ticksPerSecond
	maxOwnerHintsPerPeriod = 16384
)

// ownerHint names the host that owned a room under epoch, at recordTime.
type ownerHint struct {
	epoch      protocol.Epoch
	owner      protocol.Incarnation
	recordTime env.Instant
}

// isUsable reports whether the hint may redirect a stream that has streamEpoch to owner.
//
// A hint that is older than a handoff may be stale, so it serves only as a new stream's first redirect. Otherwise a stream
// could visit every host that has owned the room in the last minute. It also names no host that is out of service, because
// such a host has handed over its rooms, and may be slow or unreachable.
func (hint ownerHint) isUsable(streamEpoch protocol.Epoch, owner *protocol.Member, now env.Instant) bool {
	switch {
	case owner == nil || streamEpoch >= hint.epoch:
		return false
	case now.Sub(hint.recordTime) < protocol.HandoffDeadline:
		return true
	}
	return streamEpoch == 0 && owner.State == protocol.MemberActive
}

// ownerHints has the owners to which the host has recently redirected gateways, so that it need not ask the store again.
//
// A hint is only a route: its target is subject to the same epoch checks as any other, and asks the store if it lacks the room.
// For example, after a deploy few rooms are on the hosts that their hashes select. When a third of the clients reconnect,
// the first join of a room needs the store, and the hint answers the others. It also answers a gateway whose redirect was lost after a move.
type ownerHints struct {
	current, previous map[protocol.RoomID]ownerHint
}

func (o *ownerHints) recordOwner(id protocol.RoomID, header *protocol.RoomHeader, now env.Instant) {
	if len(o.current) >= maxOwnerHintsPerPeriod {
		o.startPeriod()
	}
	if o.current == nil {
		o.current = make(map[protocol.RoomID]ownerHint)
	}
	o.current[id] = ownerHint{epoch: header.Epoch, owner: header.Owner, recordTime: now}
}

// startPeriod forgets the oldest hints. Nothing else corrects a hint whose room has moved on.
func (o *ownerHints) startPeriod() {
	o.previous = o.current
	o.current = nil
}

func (o *ownerHints) findHint(id protocol.RoomID) (hint ownerHint, isFound bool) {
	if hint, isFound = o.current[id]; !isFound {
		hint, isFound = o.previous[id]
	}
	return hint, isFound
}

// redirectByHint reports whether it has answered attach, which is for a room that the host does not hold.
// The redirect raises the stream's epoch to that of the hint, so no stream gets one hint twice.
func (g *gatewayLink) redirectByHint(attach *protocol.Attach) bool {
	hint, isFound := g.host.ownerHints.findHint(attach.Room)
	if !isFound {
		return false
	}
	owner := g.host.agent.View().FindByIncarnation(hint.owner)
	if !hint.isUsable(attach.Epoch, owner, g.host.loop.Now()) {
		return false
	}
	g.refuseAttach(attach, protocol.Detach{
		StreamHeader: protocol.StreamHeader{Epoch: hint.epoch},
		Reason:       protocol.DetachRedirect, Owner: owner.Incarnation, Address: owner.Address,
	})
	return true
}
