package host

import (
	"bytes"
	"container/list"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A host refuses a delivery beyond these limits, and its sender retries. A flood thus waits in the storage of its senders.
const (
	// The deliveries of one room that have no reply yet. Several channels' windows fit, so that no sender can exclude the others.
	maxInboxCount = 2048
	maxInboxBytes = 4 << 20
	// maxHostInboxBytes bounds those of all rooms. A room that has none is exempt, so that no other room can exclude it.
	maxHostInboxBytes = 64 << 20
	// maxMessageActivations bounds the rooms that a host is acquiring because of a delivery.
	maxMessageActivations = 512
)

// replyPath is the link on which a delivery arrived, or the messagePeer of this host.
type replyPath interface{ Send(protocol.Message) }

// inboundDelivery is an element of an inbox.
type inboundDelivery struct {
	*protocol.MessageDelivery
	path    replyPath
	element *list.Element
}

// inbox has the deliveries to a room that have no reply yet. Until the room serves, none of them is queued.
type inbox struct {
	deliveries list.List // of *inboundDelivery, in the order of arrival
	size       int
	// isActivating says that a delivery has started the room's activation, which has not ended.
	isActivating bool
	// checkedSenders has the rooms whose stored messages the host is reading: see message_check.go.
	checkedSenders map[protocol.RoomID]bool
	// copy is nil unless one of the deliveries is a copy whose source the host is reading.
	copy *incomingCopy
}

func (i *inbox) isIdle() bool { return i.deliveries.Len() == 0 && len(i.checkedSenders) == 0 }

func (h *Host) receiveDelivery(delivery *protocol.MessageDelivery, path replyPath) {
	h.agent.NoteVersion(delivery.View)
	id := delivery.Message.Receiver
	r := h.roomsByID[id]
	if status, isAdmitted := h.admitDelivery(id, r); !isAdmitted {
		path.Send(&protocol.MessageReply{Attempt: delivery.Attempt, MessageOutcome: protocol.MessageOutcome{Status: status}})
		return
	}
	isNew := r == nil
	if isNew {
		r = h.addRoom(id)
	}
	delivery.Message.Data = bytes.Clone(delivery.Message.Data) // It would otherwise retain all that the link read with it.
	box, inbound := &r.ensureMessages().inbox, &inboundDelivery{MessageDelivery: delivery, path: path}
	inbound.element = box.deliveries.PushBack(inbound)
	box.size += delivery.Message.MeasureSize()
	h.messages.inboxBytes += delivery.Message.MeasureSize()
	switch {
	case isNew:
		box.isActivating = true
		h.messages.activationCount++
		r.startActivation(0)
	case r.phase == phaseServing:
		r.queueDelivery(inbound, false)
		r.runTurns()
	}
}

// admitDelivery returns the status with which the host refuses a delivery to room id. r is nil if the host lacks that room.
func (h *Host) admitDelivery(id protocol.RoomID, r *room) (status protocol.MessageStatus, isAdmitted bool) {
	if _, hasType := h.schemas[id.Type()]; !hasType || h.isClosed || h.contact.isIsolated {
		return protocol.MessageRefused, false
	}
	if r == nil {
		return protocol.MessageRetry, h.messages.activationCount < maxMessageActivations
	}
	box := &r.ensureMessages().inbox
	hasSpace := box.deliveries.Len() < maxInboxCount && box.size < maxInboxBytes && h.messages.inboxBytes < maxHostInboxBytes
	return protocol.MessageRetry, hasSpace || box.deliveries.Len() == 0
}

func (r *room) endMessageActivation() {
	if box := &r.messages.inbox; box.isActivating {
		box.isActivating = false
		r.host.messages.activationCount--
	}
}

// queueWaitingDeliveries must be called once, when the room begins to serve.
func (r *room) queueWaitingDeliveries() {
	r.endMessageActivation()
	for element := r.messages.inbox.deliveries.Front(); element != nil; element = element.Next() {
		r.queueDelivery(element.Value.(*inboundDelivery), false)
	}
	r.runTurns()
}

func (r *room) queueDelivery(inbound *inboundDelivery, isVerified bool) {
	r.queueMessageEvent(&app.MessageEvent{Delivery: inbound.MessageDelivery, IsVerified: isVerified}, func(outcome protocol.MessageOutcome) {
		if isVerified {
			r.messages.inbox.finishCheck(inbound.Message.Sender)
		}
		switch outcome.Status {
		case protocol.MessageUnverified:
			r.verifyDelivery(inbound)
		case protocol.MessageCopying:
			r.startCopy(inbound)
		default:
			r.answerAfterTurn(inbound, outcome)
		}
	})
}

// answerAfterTurn holds a final reply until the turn has committed. That also applies to a
// repeated delivery, whose turn writes nothing, because the receipt that it read may be uncommitted.
func (r *room) answerAfterTurn(inbound *inboundDelivery, outcome protocol.MessageOutcome) {
	if reply := (protocol.MessageReply{MessageOutcome: outcome}); outcome.Status.IsFinal() {
		r.callAfterCommit(func() { r.answerDelivery(inbound, reply) })
	} else {
		r.answerDelivery(inbound, reply)
	}
}

func (r *room) answerDelivery(inbound *inboundDelivery, reply protocol.MessageReply) {
	box := &r.messages.inbox
	box.deliveries.Remove(inbound.element)
	box.size -= inbound.Message.MeasureSize()
	r.host.messages.inboxBytes -= inbound.Message.MeasureSize()
	reply.Attempt = inbound.Attempt
	inbound.path.Send(&reply)
}

// refuseDeliveries answers all deliveries of a room that is being dropped. The next owner's receipts tell which of them have run.
func (r *room) refuseDeliveries(detach protocol.Detach) {
	r.endMessageActivation()
	r.endCopy()
	reply := protocol.MessageReply{Owner: detach.Owner, Epoch: detach.Epoch}
	switch detach.Reason {
	case protocol.DetachRedirect:
		reply.Status = protocol.MessageRedirected
	case protocol.DetachRetry:
		reply.Status = protocol.MessageRetry
	default:
		reply.Status = protocol.MessageRefused
	}
	for deliveries := &r.messages.inbox.deliveries; deliveries.Len() > 0; {
		r.answerDelivery(deliveries.Front().Value.(*inboundDelivery), reply)
	}
}
