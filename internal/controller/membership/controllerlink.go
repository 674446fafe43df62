package membership

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// controllerTimeoutTicks is how many heartbeat intervals without an answer from
// an active controller make a node ask for a takeover.
const controllerTimeoutTicks = 4

// ControllerTimeout is how long the active controller may leave a node unanswered before the node acts without it.
const ControllerTimeout = controllerTimeoutTicks * HeartbeatInterval

// controllerLink is an agent's conversation with the controller at one address.
type controllerLink struct {
	agent   *Agent
	address string
	id      protocol.NodeID // of the controller that last answered

	link             *link.Link // nil while disconnected
	lastError        error
	lastHeartbeat    env.Instant
	lastAcknowledged env.Instant // the SentAt of the last acknowledgment
	lastReport       []byte
	isViewRequested  bool
	// The last heartbeat announced that skippableTicks may pass without one, and skippedTicks have.
	skippableTicks, skippedTicks int
	// faultyStores is from the last [protocol.StoreDirectory] on link.
	faultyStores []protocol.NodeID
	// clock is that of the process at the other end of link.
	clock env.RemoteClock
}

// maintainLink dials if the link is closed, and reports whether it did.
func (c *controllerLink) maintainLink() bool {
	if c.link != nil {
		return false
	}
	c.lastReport, c.skippableTicks, c.isViewRequested = nil, 0, false
	c.clock = env.RemoteClock{}
	c.link = c.agent.endpoint.Dial(c.address, 0, protocol.ClassControl, c)
	c.link.Send(&protocol.Registration{
		Member: c.agent.describeSelf(), LatestFormat: protocol.LatestFormat, LoopCount: uint32(c.agent.config.LoopCount),
	})
	if len(c.agent.recoveries) > 0 {
		c.link.Send(&protocol.RecoveryList{Recoveries: c.agent.recoveries})
	}
	return true
}

func (c *controllerLink) closeLink() {
	if c.link != nil {
		c.link.Close()
		c.link = nil
	}
}

func (c *controllerLink) sendHeartbeat() {
	if c.link == nil {
		return
	}
	a := c.agent
	c.lastHeartbeat, c.skippableTicks, c.skippedTicks = a.loop.Now(), c.countSkippableTicks(), 0
	heartbeat := protocol.Heartbeat{
		SentAt: int64(c.lastHeartbeat), UnlistedThrough: a.unlistedThrough,
		Intent: a.intent, NeedsController: a.needsController(),
		ExtraDelay: time.Duration(c.skippableTicks) * HeartbeatInterval,
	}
	if a.view != nil {
		heartbeat.Cluster, heartbeat.View = a.view.Cluster, a.view.Version
	}
	if c == a.activeController {
		heartbeat.Ownership, heartbeat.UnconfirmedHosts = c.buildClaim(), a.unconfirmedHosts
	}
	c.link.Send(&heartbeat)
	c.link.ExpectReply()
}

// buildClaim dates a host's claim by a lower bound on the controller's clock, so the time in a queue counts towards its age.
func (c *controllerLink) buildClaim() *protocol.OwnershipClaim {
	a := c.agent
	if a.config.ClaimOwnership == nil || !c.clock.HasSamples() {
		return nil
	}
	movedRooms, isClaimed := a.config.ClaimOwnership()
	if !isClaimed {
		return nil
	}
	return &protocol.OwnershipClaim{Time: int64(c.clock.ConvertTime(a.loop.Now())), MovedRooms: movedRooms}
}

func (c *controllerLink) sendReport() {
	if a := c.agent; c.link != nil && !bytes.Equal(a.encodedReport, c.lastReport) {
		c.lastReport = a.encodedReport
		c.link.Send(&a.report)
	}
}

// setFaultyStores replaces this controller's list, and reports the stores that any controller lists.
func (c *controllerLink) setFaultyStores(stores []protocol.NodeID) {
	c.faultyStores = stores
	var union []protocol.NodeID
	for _, controller := range c.agent.controllers {
		union = append(union, controller.faultyStores...)
	}
	if onFaultyStores := c.agent.config.OnFaultyStores; onFaultyStores != nil {
		onFaultyStores(union)
	}
}

func (c *controllerLink) OnClose(_ *link.Link, err error) {
	c.link, c.lastError = nil, err
	c.setFaultyStores(nil)
	if a := c.agent; a.activeController == c {
		// One redial may fail before the node asks for a takeover.
		a.activeController, a.unansweredTicks = nil, max(a.unansweredTicks, controllerTimeoutTicks-2)
	}
	if errors.Is(err, link.ErrReplaced) { // The host timeout could end before the next tick.
		c.maintainLink()
		c.sendHeartbeat()
	}
}

func (c *controllerLink) OnMessage(l *link.Link, message protocol.Message) {
	a := c.agent
	c.id, c.lastError = l.Peer().Node, nil
	switch message := message.(type) {
	case *protocol.HeartbeatAck:
		c.handleAck(message)
		if message.NeedsHeartbeat {
			c.sendHeartbeat()
		}
	case *protocol.ViewSnapshot:
		c.isViewRequested = false
		if a.isTrusted(&message.View) { // Otherwise the answer to a heartbeat would repeat the request at once.
			a.acceptView(&message.View)
			c.sendHeartbeat()
		}
	case *protocol.ViewDelta:
		c.handleDelta(message)
	case *protocol.ViewRequest:
		if a.view != nil {
			l.Send(&protocol.ViewSnapshot{View: *a.view.View})
		}
	case *protocol.StoreDirectory:
		c.setFaultyStores(message.FaultyStores)
		if a.config.OnStoreDirectory != nil {
			a.config.OnStoreDirectory(message.Stores)
		}
	case *protocol.Attestation:
		if a.config.OnAttestation != nil {
			a.config.OnAttestation(c.address, message)
		}
	case *protocol.AcknowledgedCommits:
		if a.config.OnAcknowledgedCommits != nil {
			a.config.OnAcknowledgedCommits(message)
		}
	case *protocol.RecoveryList:
		a.acceptRecoveries(message.Recoveries)
	case *protocol.Order:
		c.handleOrder(l, message)
	default:
		l.Fail(fmt.Errorf("unexpected message %T from controller %s", message, c.address))
	}
}

func (c *controllerLink) handleAck(ack *protocol.HeartbeatAck) {
	a := c.agent
	c.lastAcknowledged = env.Instant(ack.SentAt)
	switch {
	case ack.IsActive:
		neededController := a.needsController()
		a.activeController, a.unansweredTicks = c, 0
		a.lastActiveAck = env.Instant(ack.SentAt).Add(-ack.EpochAge)
		if ack.Time != 0 {
			c.clock.AddSample(env.Instant(ack.Time), a.loop.Now())
		}
		if a.config.OnConfirmations != nil && ack.View >= a.getVersion() {
			a.config.OnConfirmations(env.Instant(ack.SentAt), ack.Confirmations)
		}
		if neededController {
			a.sendHeartbeats() // withdraws the request before another standby acts on it
		}
	case a.activeController == c:
		a.activeController, a.unansweredTicks = nil, controllerTimeoutTicks-2
	case a.activeController != nil && !a.needsController():
		return // the active controller pushes views, and knows the reason for a notice
	}
	if ack.Notice != a.notice && ack.Notice != "" && ack.IsActive {
		a.config.Logger.Warn("notice from the controller", "notice", ack.Notice)
	}
	a.notice = ack.Notice

	switch {
	case ack.View > a.getVersion():
		c.requestView()
	case ack.View < a.getVersion() || !ack.IsActive:
	case a.Self() != nil:
		a.lastConfirmed = max(a.lastConfirmed, a.lastActiveAck)
	case a.isAwaitingRolloutFormat():
	case a.unlistedThrough == 0 && a.intent == protocol.IntentServe && a.endpoint.Identity().Role != protocol.RoleController:
		a.unlistedThrough = ack.View
		c.sendHeartbeat()
	}
}

func (c *controllerLink) handleDelta(delta *protocol.ViewDelta) {
	a := c.agent
	switch {
	case delta.Version <= a.getVersion():
	case a.view == nil || delta.Version > a.view.Version+1:
		c.requestView()
	default:
		if view, err := delta.ApplyTo(a.view.View); err != nil {
			c.link.Fail(err)
		} else {
			a.acceptView(view)
		}
	}
}

func (c *controllerLink) requestView() {
	if !c.isViewRequested {
		c.isViewRequested = true
		c.link.Send(&protocol.ViewRequest{})
	}
}

func (c *controllerLink) handleOrder(l *link.Link, order *protocol.Order) {
	reply := func(body []byte, err error) {
		message := &protocol.OrderReply{ID: order.ID, Body: body}
		if err != nil {
			message.Error = err.Error()
		} else if order.Kind == protocol.OrderBootstrap && c.agent.view == nil {
			c.agent.setView(order.View)
			c.agent.sendReport()
			c.agent.sendHeartbeats()
		}
		l.Send(message)
	}
	if c.agent.config.OnOrder == nil {
		reply(nil, fmt.Errorf("node %q executes no orders", c.agent.config.ID))
		return
	}
	c.agent.config.OnOrder(order, reply)
}
