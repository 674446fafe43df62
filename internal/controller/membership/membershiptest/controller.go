// Package membershiptest provides a controller for tests of a single role.
package membershiptest

import (
	"log/slog"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Controller grants every admission, drain and leave at once. It has no store
// and no failure detector: the test changes the view.
type Controller struct {
	// WithholdsDrains makes requests for a drain wait.
	WithholdsDrains bool
	// ConfirmsHosts relays a confirmation for each host that a gateway asks for, whatever that host does.
	ConfirmsHosts bool
	// Registrations and Reports hold the latest message of each node.
	Registrations map[protocol.NodeID]protocol.Member
	Reports       map[protocol.NodeID]*protocol.Report

	view    *membership.View
	witness *witness.Witness
	links   map[protocol.NodeID]*link.Link
	listed  map[protocol.Incarnation]bool
	replies []func(*protocol.OrderReply)
}

// Start listens on address, and panics if it cannot. With a nil view, the
// cluster is uninitialized until [Controller.SetView].
func Start(loop env.Loop, address string, view *protocol.View) *Controller {
	c := &Controller{
		Registrations: make(map[protocol.NodeID]protocol.Member),
		Reports:       make(map[protocol.NodeID]*protocol.Report),
		witness:       witness.New(loop.Rand()),
		links:         make(map[protocol.NodeID]*link.Link),
		listed:        make(map[protocol.Incarnation]bool),
	}
	if view != nil {
		c.SetView(view)
	}
	identity := protocol.Identity{Node: "controller", Role: protocol.RoleController, Incarnation: protocol.NewIncarnation(loop.Rand())}
	endpoint := link.NewEndpoint(loop, identity, nil, slog.New(slog.DiscardHandler))
	if _, err := endpoint.Listen(address, func(*link.Link) link.Handler { return c }); err != nil {
		panic(err)
	}
	return c
}

// View returns the current view.
func (c *Controller) View() *membership.View { return c.view }

// SetView publishes view, which needs a cluster ID and a version above the current one.
func (c *Controller) SetView(view *protocol.View) {
	c.view = membership.NewView(view)
	for _, member := range view.Members {
		c.listed[member.Incarnation] = true
	}
	for _, id := range slices.Sorted(maps.Keys(c.links)) {
		c.links[id].Send(&protocol.ViewSnapshot{View: *view})
	}
}

// ApplyDelta publishes the next view. It sets the Cluster and Version of delta.
func (c *Controller) ApplyDelta(delta protocol.ViewDelta) {
	delta.Cluster, delta.Version = c.view.Cluster, c.view.Version+1
	delta.Format = max(delta.Format, c.view.Format)
	view, err := delta.ApplyTo(c.view.View)
	if err != nil {
		panic(err)
	}
	c.SetView(view)
}

// AddMember publishes a view with member, which need not run an agent.
func (c *Controller) AddMember(member protocol.Member) {
	member.JoinedView = c.view.Version + 1
	c.ApplyDelta(protocol.ViewDelta{Members: []protocol.Member{member}})
}

// RemoveMember publishes a view without the node id.
func (c *Controller) RemoveMember(id protocol.NodeID) {
	c.ApplyDelta(protocol.ViewDelta{Removed: []protocol.NodeID{id}})
}

// SetMemberState publishes a view in which the member id has state.
func (c *Controller) SetMemberState(id protocol.NodeID, state protocol.MemberState) {
	member := *c.view.FindByID(id)
	member.State = state
	c.ApplyDelta(protocol.ViewDelta{Members: []protocol.Member{member}})
}

// SendOrder sends order to the node id, which must have registered.
func (c *Controller) SendOrder(id protocol.NodeID, order protocol.Order, done func(*protocol.OrderReply)) {
	order.ID = uint64(len(c.replies))
	c.replies = append(c.replies, done)
	c.links[id].Send(&order)
}

// PublishRecoveries tells every node of recoveries.
func (c *Controller) PublishRecoveries(recoveries ...protocol.ForcedRecovery) {
	for _, id := range slices.Sorted(maps.Keys(c.links)) {
		c.links[id].Send(&protocol.RecoveryList{Recoveries: recoveries})
	}
}

// OnClose implements link.Handler.
func (c *Controller) OnClose(*link.Link, error) {}

// OnMessage implements link.Handler.
func (c *Controller) OnMessage(l *link.Link, message protocol.Message) {
	id := l.Peer().Node
	switch message := message.(type) {
	case *protocol.Registration:
		c.Registrations[id], c.links[id] = message.Member, l
	case *protocol.Report:
		c.Reports[id] = message
		if len(message.DiskHistory.Sessions) > 0 {
			l.Send(new(c.witness.Attest(id, message.DiskHistory)))
		}
	case *protocol.ViewRequest:
		l.Send(&protocol.ViewSnapshot{View: *c.view.View})
	case *protocol.OrderReply:
		c.replies[message.ID](message)
	case *protocol.Heartbeat:
		ack := &protocol.HeartbeatAck{SentAt: message.SentAt}
		if c.view != nil {
			c.grantIntent(l.Peer(), message)
			ack.View, ack.IsActive = c.view.Version, true
		}
		for _, host := range message.UnconfirmedHosts {
			if c.ConfirmsHosts {
				ack.Confirmations = append(ack.Confirmations, protocol.RelayedConfirmation{Host: host})
			}
		}
		l.Send(ack)
	}
}

func (c *Controller) grantIntent(peer protocol.Identity, heartbeat *protocol.Heartbeat) {
	switch member := c.view.FindByIncarnation(peer.Incarnation); {
	case member == nil:
		registration := c.Registrations[peer.Node]
		if heartbeat.UnlistedThrough != 0 && registration.Incarnation == peer.Incarnation && !c.listed[peer.Incarnation] {
			c.AddMember(registration)
		}
	case heartbeat.Intent == protocol.IntentLeave && peer.Role == protocol.RoleStore:
		c.SetMemberState(peer.Node, protocol.MemberDown)
	case heartbeat.Intent == protocol.IntentLeave:
		c.RemoveMember(peer.Node)
	case heartbeat.Intent == protocol.IntentDrain && member.State == protocol.MemberActive && !c.WithholdsDrains:
		c.SetMemberState(peer.Node, protocol.MemberDraining)
	}
}
