package host

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/host/messagechannel"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// deliveryBackoff separates the attempts at a message whose receiver names no delay. The first retry has none, because most follow a redirect.
var deliveryBackoff = flow.Backoff{Min: 5 * time.Millisecond, Max: 500 * time.Millisecond}

// channel delivers the messages of room to receiver.
type channel struct {
	messagechannel.Channel
	messageRoute
	room *room
}

func (m *roomMessages) countUnansweredMessages() (count int) {
	for _, c := range m.channels {
		count += c.CountMessages()
	}
	return count
}

// sendMessages takes messages whose turns have committed.
func (r *room) sendMessages(messages []protocol.RoomMessage) {
	r.host.metrics.pendingMessages.Add(float64(len(messages)))
	m := r.ensureMessages()
	r.host.messages.channelBudget.MaxBytes = r.host.config.MaxCacheBytes / pendingMessageDivisor
	if m.channels == nil {
		m.channels = map[protocol.RoomID]*channel{}
	}
	for _, message := range messages {
		c := m.channels[message.Receiver]
		if c == nil {
			c = &channel{room: r, messageRoute: messageRoute{receiver: message.Receiver}}
			c.Budget = &r.host.messages.channelBudget
			m.channels[message.Receiver] = c
		}
		c.AddMessage(&message)
		c.offerMessages()
	}
}

// offerMessages sends what the window allows, or forgets an empty channel.
func (c *channel) offerMessages() {
	r, h := c.room, c.room.host
	switch {
	case r.phase != phaseServing || c.GetState() != messagechannel.Open:
		return
	case c.IsEmpty():
		delete(r.messages.channels, c.receiver)
		return
	case r.isRestoreUnfinished():
		h.messages.withholdingRooms.Add(r)
		return
	case c.NeedsLoad():
		c.loadMessages()
		return
	case c.peer == nil || c.peer.isClosed:
		if c.peer = h.routeMessages(&c.messageRoute); c.peer == nil {
			if c.FailFirst(c.explainMissingRoute()) {
				c.advanceState()
			}
			return
		}
	}
	history := r.getHistory()
	for message, previous := c.TakeOffer(); message != nil; message, previous = c.TakeOffer() {
		c.peer.sendDelivery(transmission{c, message}, &protocol.MessageDelivery{
			Message: *message, Previous: previous, SenderEpoch: r.header.Epoch, SenderCommitSeq: r.header.CommitSeq,
			IsInDoubt: history.WasRewoundSince(message.ID.Epoch, r.header.Epoch), View: h.agent.View().Version,
		})
	}
}

// explainMissingRoute returns the outcome of the first message while no host can take the receiver. Without a host of
// its type, no receiver can commit a rejection, so the message counts as rejected only if it has never left.
func (c *channel) explainMissingRoute() protocol.MessageOutcome {
	if hasRoomType(c.room.host.agent.View(), c.receiver.Type()) {
		return protocol.MessageOutcome{Status: protocol.MessageRetry}
	}
	outcome := protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: fmt.Sprintf("no host has room type %q", c.receiver.Type())}
	if message, wasOffered := c.GetFirst(); wasOffered || message.ID.Epoch != c.room.header.Epoch {
		outcome.Status = protocol.MessageUnconfirmed
	}
	return outcome
}

func (c *channel) handleReply(peer *messagePeer, message *protocol.RoomMessage, reply *protocol.MessageReply) {
	r := c.room
	if r.phase != phaseServing {
		return
	}
	r.host.updateRoute(&c.messageRoute, peer, reply)
	if c.HandleReply(message, reply.MessageOutcome) {
		r.host.metrics.pendingMessages.Dec()
		r.host.metrics.handledMessages.Inc()
		m := r.messages
		m.settlement.Handled = append(m.settlement.Handled, app.MessageRef{Peer: c.receiver, ID: message.ID})
		m.settlementBytes += message.MeasureSize()
		r.scheduleSettlement()
	}
	c.advanceState()
}

// advanceState starts what the channel's state waits for.
func (c *channel) advanceState() {
	r, h := c.room, c.room.host
	switch outcome, failureCount := c.GetFailure(); c.GetState() {
	case messagechannel.Open:
		c.offerMessages()
	case messagechannel.Draining, messagechannel.Loading:
	case messagechannel.Delayed:
		h.loop.AfterFunc(max(outcome.Delay, deliveryBackoff.DrawDelay(failureCount-1, h.loop.Rand())), func() {
			c.Reopen()
			c.offerMessages()
		})
	case messagechannel.Reporting:
		message, _ := c.GetFirst()
		failure := &app.MessageFailure{MessageRef: app.MessageRef{Peer: c.receiver, ID: message.ID}, Outcome: outcome}
		r.commitMessageEvent(&app.MessageEvent{Failure: failure}, func() {
			h.metrics.pendingMessages.Dec()
			if outcome.Status == protocol.MessageCopied {
				h.metrics.handledMessages.Inc()
			} else {
				h.metrics.failedMessages.Inc()
			}
			c.FinishReport()
			c.offerMessages()
		})
	}
}
