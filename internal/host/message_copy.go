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
)

// incomingCopy reads a snapshot of a copy's source from the leader of its shard, as the command export does,
// and gives each part to a turn of the target. The source's host takes no part.
//
// Invariant: the delivery gets one reply, and a final one only after its turn has committed. Every failure is a retry,
// which starts again with a new snapshot, so no state here has to survive a move or a crash.
type incomingCopy struct {
	room     *room
	inbound  *inboundDelivery
	selector *copysource.Selector
	// link is nil until the leader is known, and after the last part.
	link    *link.Link
	request protocol.ExportRequest
	// timeout runs while the copy waits for a store, as isReading says.
	timeout          env.Timer
	isReading        bool
	uncommittedCount int
}

// startCopy follows the turn that has asked for the parts of inbound.
func (r *room) startCopy(inbound *inboundDelivery) {
	h, box := r.host, &r.messages.inbox
	if box.copy != nil || h.messages.copyCount == maxHostCopies {
		r.answerAfterTurn(inbound, protocol.MessageOutcome{Status: protocol.MessageRetry})
		return
	}
	source := inbound.Message.Copy
	c := &incomingCopy{room: r, inbound: inbound, selector: copysource.NewSelector(source.SourcePath), isReading: true}
	c.timeout = h.loop.AfterFunc(copyTimeout, c.requestRetry)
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
	c.timeout.Stop()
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
		default:
			r.endCopy()
			r.answerAfterTurn(c.inbound, outcome)
		}
	})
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
	}
}
