package host

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A receiver reads its senders' stored messages for two decisions: whether a message may run without a receipt,
// and whether a receipt may be deleted. It asks their shards, so it wakes no sender, and trusts no host that may be stale.
//
// Invariant: a room checks each sender once at a time, and a verification lasts until the turn of its delivery. Only such a
// turn creates a receipt. So no other copy of the message can run, be settled and lose its receipt while the answer is under way.

// startCheck reports whether no other check of sender is running.
func (i *inbox) startCheck(sender protocol.RoomID) bool {
	if i.checkedSenders[sender] {
		return false
	}
	if i.checkedSenders == nil {
		i.checkedSenders = map[protocol.RoomID]bool{}
	}
	i.checkedSenders[sender] = true
	return true
}

func (i *inbox) finishCheck(sender protocol.RoomID) { delete(i.checkedSenders, sender) }

// verifyDelivery queues inbound again if its sender still has the delivery's epoch, and still stores the message.
func (r *room) verifyDelivery(inbound *inboundDelivery) {
	box, sender := &r.messages.inbox, inbound.Message.Sender
	retry := protocol.MessageReply{MessageOutcome: protocol.MessageOutcome{Status: protocol.MessageRetry}}
	if !box.startCheck(sender) {
		r.answerDelivery(inbound, retry)
		return
	}
	finish := func(isPending bool) {
		if isPending {
			r.queueDelivery(inbound, true)
			r.runTurns()
		} else {
			box.finishCheck(sender)
			r.answerDelivery(inbound, retry)
		}
	}
	r.readSender(protocol.Command{Operation: protocol.OpInspect, Room: sender}, func(result protocol.Result) {
		switch header := result.Header; {
		case header.Epoch != inbound.SenderEpoch || header.Owner == 0:
			finish(false)
		case header.CommitSeq <= inbound.SenderCommitSeq:
			finish(true)
		default:
			id := inbound.Message.ID
			r.readSender(r.buildPendingLoad(sender, header, id, id), func(result protocol.Result) {
				finish(result.Status == protocol.StatusOK && len(result.Page.Entries) > 0)
			})
		}
	})
}

// checkReceipt has the next settlement delete receipt if its sender stores no message that it covers. Otherwise a later sweep asks again.
//
// An unfinished restore may still write a sender that stores such a message.
func (r *room) checkReceipt(receipt app.MessageRef) {
	m := r.ensureMessages()
	if r.isRestoreUnfinished() || !m.inbox.startCheck(receipt.Peer) {
		return
	}
	finish := func(isObsolete bool) {
		if m.inbox.finishCheck(receipt.Peer); isObsolete {
			m.settlement.ObsoleteReceipts = append(m.settlement.ObsoleteReceipts, receipt)
			r.scheduleSettlement()
		}
	}
	r.readSender(protocol.Command{Operation: protocol.OpInspect, Room: receipt.Peer}, func(result protocol.Result) {
		state, err := result.Header.Metadata.DecodeHostState()
		if err != nil || !state.HasPendingMessages || result.Header.Owner == 0 {
			finish(err == nil && !state.HasPendingMessages)
			return
		}
		r.readSender(r.buildPendingLoad(receipt.Peer, result.Header, protocol.MessageID{}, receipt.ID), func(result protocol.Result) {
			finish(result.Status == protocol.StatusOK && len(result.Page.Entries) == 0)
		})
	})
}

// buildPendingLoad returns the command that finds a message for this room, with an ID from first
// to last. A load alone can be stale, so it names the commit of header, which a linearizable read has returned.
func (r *room) buildPendingLoad(sender protocol.RoomID, header *protocol.RoomHeader, first, last protocol.MessageID) protocol.Command {
	return protocol.Command{
		Operation: protocol.OpLoad, Room: sender, Epoch: header.Epoch, CommitSeq: header.CommitSeq,
		Range: protocol.KeyRange{
			Start:    []byte(app.MessageRef{Peer: r.id, ID: first}.GetPendingKey()),
			End:      []byte(app.MessageRef{Peer: r.id, ID: last}.GetPendingKey() + "\x00"),
			MaxBytes: 1,
		},
	}
}

// readSender calls done unless the room has stopped serving.
func (r *room) readSender(command protocol.Command, done func(protocol.Result)) {
	r.host.store.SubmitBackground(command, func(result protocol.Result) {
		if r.phase == phaseServing {
			done(result)
		}
	})
}
