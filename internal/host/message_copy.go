package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/copysource"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxHostCopies bounds the snapshots that a host reads. The senders of further copies retry.
	maxHostCopies = 16
	// copyWindowParts bounds the parts of one copy that have not committed. Each has about 256 KiB,
	// which other rooms' commits may have to wait for: see journal/room-copies.md.
	copyWindowParts = 1
	// copyTimeout ends a copy whose next part does not come, as from a paused store.
	copyTimeout = 5 * time.Second
	// refusedSourceDelay separates the requests to the hosts that may take a source.
	refusedSourceDelay = 50 * time.Millisecond
)

// incomingCopy reads a snapshot of a copy's source from the leader of its shard, as the command export does,
// and gives each part to a turn of the target. The source's host takes part only if the source must be migrated first.
//
// Invariant: the delivery gets one reply, and a final one only after its turn has committed. Every failure is a retry,
// which starts again with a new snapshot, so no state here has to survive a crash. A planned move waits for the copy, as
// for a task, because a room that moves more often than a copy takes would otherwise never finish one.
type incomingCopy struct {
	room     *room
	inbound  *inboundDelivery
	selector *copysource.Selector
	// link is nil until the leader is known, and after the last part.
	link    *link.Link
	request protocol.ExportRequest
	// timeout restarts with each request. isReading says that the copy waits for the source, and not for the target.
	timeout          env.Timer
	isReading        bool
	uncommittedCount int
	// sourceRoute leads to the source's host, and migrationAttempt is the last delivery to its peer, or zero.
	sourceRoute      messageRoute
	migrationAttempt uint64
	// hasAskedLocalHost says that sourceRoute has led to a host of release 0.6.0, and this host was asked instead.
	hasAskedLocalHost bool
	// callbacks run once the copy has ended.
	callbacks []func()
}

// startCopy follows the turn that has asked for the parts of inbound.
func (r *room) startCopy(inbound *inboundDelivery) {
	h, box := r.host, &r.messages.inbox
	if box.copy != nil || h.messages.copyCount == maxHostCopies || r.isLeavingSoon() || h.store.IsShardOverdue(r.id) {
		r.answerAfterTurn(inbound, protocol.MessageOutcome{Status: protocol.MessageRetry})
		return
	}
	source := inbound.Message.Copy
	c := &incomingCopy{room: r, inbound: inbound, selector: copysource.NewSelector(source.SourcePath), isReading: true}
	c.timeout = h.loop.AfterFunc(copyTimeout, c.handleTimeout)
	box.copy = c
	h.messages.copyCount++
	// The answer to this read shows the shard's leader.
	r.readSender(protocol.Command{Operation: protocol.OpInspect, Room: source.Source}, func(protocol.Result) {
		if !c.isActive() {
			return
		}
		shard, leader := h.store.GetRoute(source.Source)
		store := h.agent.View().FindByID(leader)
		if store == nil {
			c.requestRetry()
			return
		}
		c.link = h.endpoint.DialNode(store.Address, leader, protocol.ClassBulk, c)
		c.request = protocol.ExportRequest{Shard: shard, Start: source.Source, End: source.Source + "\x00"}
		c.link.Send(&c.request)
	})
}

func (c *incomingCopy) isActive() bool {
	return c.room.phase == phaseServing && c.room.messages != nil && c.room.messages.inbox.copy == c
}

func (c *incomingCopy) OnMessage(_ *link.Link, message protocol.Message) {
	reply, isReply := message.(*protocol.ExportReply)
	if !isReply || !c.isActive() {
		return
	}
	if reply.Error != "" || len(reply.RestoringRooms) > 0 {
		c.requestRetry()
		return
	}
	c.isReading = false
	if len(reply.Parts) == 0 { // The source does not exist.
		reply.Parts = make([]protocol.RoomPart, 1)
	}
	for index := 0; index < len(reply.Parts) && c.link != nil; index++ {
		if part := c.selector.SelectPart(&reply.Parts[index]); part != nil {
			c.queuePart(part)
		}
	}
	c.requestNextPart()
	c.room.runTurns()
}

func (c *incomingCopy) OnClose(*link.Link, error) { c.requestRetry() }

func (c *incomingCopy) requestNextPart() {
	if c.isActive() && c.link != nil && !c.isReading && c.uncommittedCount < copyWindowParts {
		c.isReading, c.request.MinKey = true, c.selector.GetMinKey()
		c.timeout.Reset(copyTimeout)
		c.link.Send(&c.request)
	}
}

func (c *incomingCopy) queuePart(part *app.CopyPart) {
	r := c.room
	if c.uncommittedCount++; part.IsLast {
		c.closeLink()
	}
	r.queueMessageEvent(&app.MessageEvent{Delivery: c.inbound.MessageDelivery, Part: part}, func(outcome protocol.MessageOutcome) {
		switch {
		case !c.isActive():
		case outcome.Status == protocol.MessageCopying:
			r.callAfterCommit(func() {
				c.uncommittedCount--
				c.requestNextPart()
			})
		case outcome.Status == protocol.MessageSourceStale:
			c.closeLink()
			c.isReading, c.sourceRoute = true, messageRoute{receiver: c.inbound.Message.Copy.Source}
			c.timeout.Reset(copyTimeout)
			c.requestSourceMigration()
		default:
			r.endCopy()
			r.answerAfterTurn(c.inbound, outcome)
		}
	})
}

// requestSourceMigration never waits for a host of release 0.6.0, which would not reply. This host takes
// the source instead, and the copy fails if it cannot.
func (c *incomingCopy) requestSourceMigration() {
	r, h, request := c.room, c.room.host, c.inbound.Message.Copy
	c.migrationAttempt = 0
	if c.sourceRoute.peer = h.routeMessages(&c.sourceRoute); c.sourceRoute.peer == nil {
		c.requestRetry()
		return
	}
	if l, self := c.sourceRoute.peer.link, h.agent.Self(); l != nil && h.agent.View().Format < protocol.Format7 {
		switch {
		case !l.IsEstablished():
			c.repeatSourceMigration()
			return
		case l.GetPeerFormat() >= protocol.Format7:
		case c.hasAskedLocalHost || self == nil:
			c.rejectSource("its host runs release 0.6.0")
			return
		default:
			c.hasAskedLocalHost, c.sourceRoute.peer = true, h.getMessagePeer(self)
		}
	}
	delivery := &protocol.MessageDelivery{
		Message: protocol.RoomMessage{Sender: r.id, Receiver: request.Source, ReceiverPath: request.SourcePath},
		View:    h.agent.View().Version, SourceSchema: h.schemas[r.id.Type()],
	}
	c.sourceRoute.peer.sendDelivery(transmission{c, &delivery.Message}, delivery)
	c.migrationAttempt = delivery.Attempt
}

func (c *incomingCopy) handleReply(peer *messagePeer, _ *protocol.RoomMessage, reply *protocol.MessageReply) {
	if !c.isActive() {
		return
	}
	c.room.host.updateRoute(&c.sourceRoute, peer, reply)
	switch reply.Status {
	case protocol.MessageRejected:
		c.rejectSource(reply.Reason)
	case protocol.MessageRefused, protocol.MessageRedirected: // The next attempt could ask the same host.
		c.repeatSourceMigration()
	default: // The next attempt finds the source migrated.
		c.requestRetry()
	}
}

func (c *incomingCopy) repeatSourceMigration() {
	c.room.host.loop.AfterFunc(refusedSourceDelay, func() {
		if c.isActive() {
			c.requestSourceMigration()
		}
	})
}

// rejectSource fails the copy with reason. It may be called during the effects of a turn.
func (c *incomingCopy) rejectSource(reason string) {
	c.isReading = false
	c.room.host.loop.Defer(func() {
		if c.isActive() {
			c.queuePart(&app.CopyPart{SourceFailure: reason, IsLast: true})
			c.room.runTurns()
		}
	})
}

// handleTimeout lets the target's turns take any time, but frees the snapshot and the host's slot while its shard is blocked.
func (c *incomingCopy) handleTimeout() {
	if c.isReading || c.room.host.store.IsShardOverdue(c.room.id) {
		c.requestRetry()
	} else {
		c.timeout.Reset(copyTimeout)
	}
}

func (c *incomingCopy) requestRetry() {
	if c.isActive() {
		c.room.endCopy()
		c.room.answerAfterTurn(c.inbound, protocol.MessageOutcome{Status: protocol.MessageRetry})
	}
}

func (c *incomingCopy) closeLink() {
	if c.link != nil {
		c.link.Close()
		c.link = nil
	}
}

// endCopy frees the room's incoming copy, if any. The caller answers its delivery.
func (r *room) endCopy() {
	if c := r.messages.inbox.copy; c != nil {
		c.timeout.Stop()
		c.closeLink()
		r.messages.inbox.copy = nil
		r.host.messages.copyCount--
		if peer := c.sourceRoute.peer; peer != nil {
			delete(peer.transmissions, c.migrationAttempt)
		}
		r.host.loop.Defer(func() { // A batch's effects may not be complete yet.
			for _, callback := range c.callbacks {
				callback()
			}
			r.host.mover.endTaskWait(r)
		})
	}
}

func (r *room) hasIncomingCopy() bool { return r.messages != nil && r.messages.inbox.copy != nil }

// callAfterCopy calls callback once the current incoming copy has ended, or at once if there is none.
func (r *room) callAfterCopy(callback func()) {
	if r.hasIncomingCopy() {
		r.messages.inbox.copy.callbacks = append(r.messages.inbox.copy.callbacks, callback)
	} else {
		callback()
	}
}
