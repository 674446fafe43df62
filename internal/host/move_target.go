package host

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// targetRetryDelay is how long a target that refused or failed a move is offered no other.
const targetRetryDelay = 200 * time.Millisecond

// target is another host, to which this one moves rooms.
type target struct {
	host        *Host
	id          protocol.NodeID
	incarnation protocol.Incarnation
	address     string
	links       [protocol.ClassBulk + 1]*link.Link // by class; dialed on demand
	// hasLostLink withholds offers until a new data link is established, because
	// each would wait for that link's timeout.
	hasLostLink bool
	retryTime   env.Instant

	blockedCopies []*outgoingMove // have a chunk to send once the bulk link has drained
}

func (t *target) recordFailure() { t.retryTime = t.host.loop.Now().Add(targetRetryDelay) }

func (h *Host) getTarget(member *protocol.Member) *target {
	t := h.mover.targets[member.Incarnation]
	if t == nil {
		t = &target{host: h, id: member.ID, incarnation: member.Incarnation, address: member.Address}
		h.mover.targets[member.Incarnation] = t
	}
	return t
}

// acceptsOffers may dial the target.
func (t *target) acceptsOffers() bool {
	return t.host.loop.Now() >= t.retryTime && (!t.hasLostLink || t.getLink(protocol.ClassData).IsEstablished())
}

// chooseTarget returns the host that the weighted placement gives the room without this one, or nil.
func (r *room) chooseTarget() *protocol.Member {
	excluded := []protocol.Incarnation{r.host.agent.Incarnation()}
	for {
		member := r.host.agent.View().PlaceRoom(r.id, r.getMetadata().Schema, excluded...)
		if member == nil || r.host.getTarget(member).acceptsOffers() {
			return member
		}
		excluded = append(excluded, member.Incarnation)
	}
}

func (t *target) sendMessage(class protocol.LinkClass, message protocol.Message) {
	t.getLink(class).Send(message)
}

func (t *target) getLink(class protocol.LinkClass) *link.Link {
	if t.links[class] == nil {
		t.links[class] = t.host.endpoint.Dial(t.address, t.incarnation, class, t)
	}
	return t.links[class]
}

func (t *target) isCongested() bool { return t.isLinkCongested(protocol.ClassBulk) }

func (t *target) isLinkCongested(class protocol.LinkClass) bool {
	l := t.links[class]
	return l != nil && l.IsCongested()
}

func (t *target) OnDrained(l *link.Link) {
	if l.Class() == protocol.ClassData {
		t.host.mover.checkStopDelays()
	}
	for _, move := range t.blockedCopies {
		t.host.mover.copies.addCopy(move)
	}
	t.blockedCopies = nil
}

func (t *target) findMove(id protocol.HandoffID) *outgoingMove {
	if r := t.host.roomsByID[id.Room]; r != nil && r.outgoing != nil && r.outgoing.id == id {
		return r.outgoing
	}
	return nil
}

func (t *target) OnMessage(_ *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.HandoffAdmission:
		if move := t.findMove(message.HandoffID); move != nil {
			move.handleAdmission(message)
		}
	case *protocol.HandoffCopied:
		if move := t.findMove(message.HandoffID); move != nil {
			move.handleCopied()
		}
	case *protocol.HandoffAbort:
		if move := t.findMove(message.HandoffID); move != nil {
			move.handleTargetFailure(errors.New(message.Reason))
		}
	}
}

func (t *target) OnClose(l *link.Link, err error) {
	t.links[l.Class()], t.blockedCopies, t.hasLostLink = nil, nil, true
	t.host.mover.failOutgoingMoves(func(other *target) bool { return other == t }, err)
}
