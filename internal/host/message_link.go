package host

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/host/messagechannel"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// messageRouter is the part of the messages between rooms that a host's rooms share.
type messageRouter struct {
	peers map[protocol.Incarnation]*messagePeer
	// owners has the redirects that deliveries have received. A stale one costs another redirect.
	owners ownerHints
	// inboxBytes is the size of all deliveries that wait for a turn, and activationCount counts the rooms that they are acquiring.
	inboxBytes, activationCount int
	channelBudget               messagechannel.Budget
	// copyCount counts the rooms with an incomingCopy.
	copyCount int
	// withholdingRooms has the rooms whose channels wait for the end of a restore: see message_restore.go.
	withholdingRooms slicesx.OrderedSet[*room]
}

// transmission is a delivery that has no reply yet.
type transmission struct {
	sender  replyHandler
	message *protocol.RoomMessage
}

// replyHandler is a channel, or an incomingCopy.
type replyHandler interface {
	// handleReply takes the reply of peer to a delivery of message.
	handleReply(peer *messagePeer, message *protocol.RoomMessage, reply *protocol.MessageReply)
}

// messageRoute is the search for the host of receiver.
type messageRoute struct {
	receiver protocol.RoomID
	// peer gets the deliveries. It is nil while the route must be chosen again.
	peer *messagePeer
	// excluded lists the hosts that have refused the receiver or were unreachable since the last handled message.
	excluded []protocol.Incarnation
}

// messagePeer is a host to which this one delivers, which can be this one. It has a link of
// its own, so that a backlog of messages delays no move. Each delivery gets exactly one reply.
type messagePeer struct {
	host        *Host
	incarnation protocol.Incarnation
	link        *link.Link // nil for this host
	isClosed    bool

	transmissions map[uint64]transmission // by attempt
	lastAttempt   uint64
	// isUsed says that the current period has had a delivery.
	isUsed bool
}

// routeMessages guesses the host of the route's receiver as a gateway does. It returns nil if no host qualifies.
func (h *Host) routeMessages(c *messageRoute) *messagePeer {
	view := h.agent.View()
	hint, _ := h.messages.owners.findHint(c.receiver)
	if local := h.roomsByID[c.receiver]; local != nil && local.phase == phaseServing {
		hint.owner = h.agent.Incarnation()
	}
	member := view.FindByIncarnation(hint.owner)
	if member == nil {
		member = view.PlaceRoom(c.receiver, 0, c.excluded...)
	}
	if member == nil {
		// A host that is out of service takes no room, but it can own this one, or name its owner.
		member, c.excluded = findHostOfType(view, c.receiver.Type(), c.excluded), nil
	}
	if member == nil {
		return nil
	}
	return h.getMessagePeer(member)
}

func findHostOfType(view *membership.View, name string, excluded []protocol.Incarnation) *protocol.Member {
	for _, host := range view.ListMembers(protocol.RoleHost) {
		hasType := slices.ContainsFunc(host.RoomTypes, func(roomType protocol.RoomType) bool { return roomType.Name == name })
		if hasType && !slices.Contains(excluded, host.Incarnation) {
			return host
		}
	}
	return nil
}

// updateRoute learns from the reply of peer to a delivery of c.
func (h *Host) updateRoute(c *messageRoute, peer *messagePeer, reply *protocol.MessageReply) {
	switch reply.Status {
	case protocol.MessageHandled:
		c.excluded = nil
	case protocol.MessageRedirected:
		c.peer = nil
		h.messages.owners.recordOwner(c.receiver, &protocol.RoomHeader{Epoch: reply.Epoch, Owner: reply.Owner}, h.loop.Now())
	case protocol.MessageRefused:
		c.peer = nil
		if hint, _ := h.messages.owners.findHint(c.receiver); hint.owner == peer.incarnation {
			h.messages.owners.recordOwner(c.receiver, &protocol.RoomHeader{}, h.loop.Now())
		}
		if !slices.Contains(c.excluded, peer.incarnation) {
			c.excluded = append(c.excluded, peer.incarnation)
		}
	default:
	}
}

func (h *Host) getMessagePeer(member *protocol.Member) *messagePeer {
	p := h.messages.peers[member.Incarnation]
	if p == nil {
		p = &messagePeer{host: h, incarnation: member.Incarnation, transmissions: map[uint64]transmission{}}
		if member.Incarnation != h.agent.Incarnation() {
			p.link = h.endpoint.Dial(member.Address, member.Incarnation, protocol.ClassData, p)
		}
		h.messages.peers[member.Incarnation] = p
	}
	return p
}

// closeRemovedPeers ends the wait for the replies of hosts that view omits, which may be paused.
func (h *Host) closeRemovedPeers(view *membership.View) {
	h.messages.closePeers(func(p *messagePeer) bool { return view.FindByIncarnation(p.incarnation) == nil })
}

// startPeriod forgets the oldest routes, and closes the unused links, whose keepalives would grow with the square of the hosts.
func (m *messageRouter) startPeriod() {
	m.owners.startPeriod()
	m.closePeers(func(p *messagePeer) bool { return !p.isUsed && len(p.transmissions) == 0 })
	for _, p := range m.peers {
		p.isUsed = false
	}
}

func (m *messageRouter) closePeers(shouldClose func(*messagePeer) bool) {
	for _, incarnation := range slices.Sorted(maps.Keys(m.peers)) {
		if p := m.peers[incarnation]; p != nil && shouldClose(p) {
			if p.link != nil {
				p.link.Close()
			}
			p.OnClose(p.link, nil)
		}
	}
}

// sendDelivery never calls the sender before it returns.
func (p *messagePeer) sendDelivery(sent transmission, delivery *protocol.MessageDelivery) {
	p.isUsed = true
	p.lastAttempt++
	delivery.Attempt = p.lastAttempt
	p.transmissions[delivery.Attempt] = sent
	switch {
	case p.link == nil:
		p.host.loop.Defer(func() { p.host.receiveDelivery(delivery, p) })
	case delivery.SourceSchema != 0:
		p.link.Send(&protocol.SourceMigration{MessageDelivery: *delivery})
	default:
		p.link.Send(delivery)
	}
}

// Send implements replyPath for the deliveries within this host.
func (p *messagePeer) Send(reply protocol.Message) {
	p.host.loop.Defer(func() { p.OnMessage(nil, reply) })
}

func (p *messagePeer) OnMessage(_ *link.Link, message protocol.Message) {
	reply, isReply := message.(*protocol.MessageReply)
	if !isReply {
		return
	}
	if sent, isFound := p.transmissions[reply.Attempt]; isFound {
		delete(p.transmissions, reply.Attempt)
		sent.sender.handleReply(p, sent.message, reply)
	}
}

func (p *messagePeer) OnClose(*link.Link, error) {
	if p.isClosed {
		return
	}
	p.isClosed = true
	delete(p.host.messages.peers, p.incarnation)
	for _, attempt := range slices.Sorted(maps.Keys(p.transmissions)) {
		p.OnMessage(nil, &protocol.MessageReply{Attempt: attempt, MessageOutcome: protocol.MessageOutcome{Status: protocol.MessageRefused}})
	}
}
