package host

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The files with this prefix carry messages between rooms. The engine stores them and decides whether one runs.
// message_send.go offers a room's committed messages, message_link.go routes them, message_receive.go queues them
// at the receiver, and message_check.go reads what their sender still stores. This file runs their turns.
const (
	// settlementDelay lets the deletions of many handled messages and obsolete receipts share a turn.
	// A settlement starts sooner once it has maxSettlementCount of them, or messages of maxSettlementBytes.
	settlementDelay    = 250 * time.Millisecond
	maxSettlementCount = 512
	maxSettlementBytes = 512 << 10
	// blockedMessageDelay follows a turn that could not commit, as on full storage or after a failed migration.
	blockedMessageDelay = 2 * time.Second
)

// roomMessages is what one ownership of a room knows of its messages. It outlives hibernation, and is nil while it would be empty.
type roomMessages struct {
	// channels has the messages that the room has sent, by receiver.
	channels map[protocol.RoomID]*channel
	inbox    inbox

	// callbacks has one element for each queued [app.EventMessage]. Those events share a sender, so they run in this order.
	callbacks deque.Deque[func(protocol.MessageOutcome)]
	lastSeq   uint64

	// settlement is the next one. settlementTimer runs while that is not empty.
	settlement      app.MessageEvent
	settlementBytes int
	settlementTimer env.Timer
	// delayedEventCount counts the events that wait for blockedMessageDelay.
	delayedEventCount int
}

func (r *room) ensureMessages() *roomMessages {
	if r.messages == nil {
		r.messages = new(roomMessages)
	}
	return r.messages
}

// hasMessageWork reports whether the room needs its ownership for messages, even if it hibernates.
func (r *room) hasMessageWork() bool {
	m := r.messages
	return m != nil && (len(m.channels) > 0 || !m.inbox.isIdle() || m.settlementTimer != nil || m.delayedEventCount > 0)
}

// queueMessageEvent calls done with the outcome after the turn, which has not committed then. The caller calls runTurns.
func (r *room) queueMessageEvent(input *app.MessageEvent, done func(protocol.MessageOutcome)) {
	m := r.ensureMessages()
	m.lastSeq++
	m.callbacks.PushBack(done)
	event := app.Event{Kind: app.EventMessage, Seq: m.lastSeq, Message: input}
	a := r.ensureActivity()
	a.queue.AddEvent(&a.messageSender, nil, &event, r.host.loop.Now())
}

// commitMessageEvent repeats a settlement or a failure report until it takes effect, and calls done after its commit.
func (r *room) commitMessageEvent(input *app.MessageEvent, done func()) {
	if r.phase != phaseServing {
		return // The next owner finds the messages and receipts still stored.
	}
	r.queueMessageEvent(input, func(outcome protocol.MessageOutcome) {
		if outcome.Status == protocol.MessageHandled {
			r.callAfterCommit(done)
			return
		}
		r.messages.delayedEventCount++
		r.host.loop.AfterFunc(blockedMessageDelay, func() {
			r.messages.delayedEventCount--
			r.commitMessageEvent(input, done)
		})
	})
	r.runTurns()
}

// callAfterCommit calls callback once all turns so far have committed, unless the room stops serving first.
func (r *room) callAfterCommit(callback func()) {
	r.requestCommit()
	r.activity.pipeline.AddCallback(callback)
}

// applyMessageEffects takes the effects of the turns that have consumed events.
func (r *room) applyMessageEffects(effects *app.MessageEffects, events []*queuedEvent) {
	results := effects.Results
	for _, event := range events {
		if event.Kind != app.EventMessage {
			continue
		}
		outcome := protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: blockedMessageDelay}
		if len(results) > 0 && results[0].Seq == event.Seq {
			outcome, results = results[0].Outcome, results[1:]
		}
		r.messages.callbacks.PopFront()(outcome)
	}
	if effects.PendingChanged && effects.HasPending != r.getHostState().HasPendingMessages {
		r.editHostState(func(state *protocol.HostState) { state.HasPendingMessages = effects.HasPending })
	}
	if sent := effects.Sent; len(sent) > 0 {
		r.callAfterCommit(func() { r.sendMessages(sent) })
	}
	for _, receipt := range effects.IdleReceipts {
		r.checkReceipt(receipt)
	}
}

// resumeMessages begins an ownership. It has the room list the messages that earlier owners have left, and queues
// the deliveries that have waited for the activation.
func (r *room) resumeMessages() {
	if r.getHostState().HasPendingMessages {
		r.commitMessageEvent(new(app.MessageEvent), func() {})
	}
	if r.messages != nil {
		r.queueWaitingDeliveries()
	}
}

// scheduleSettlement follows an addition to the next settlement.
func (r *room) scheduleSettlement() {
	m := r.messages
	switch {
	case len(m.settlement.Handled)+len(m.settlement.ObsoleteReceipts) >= maxSettlementCount, m.settlementBytes >= maxSettlementBytes:
		r.startSettlement()
	case m.settlementTimer == nil:
		m.settlementTimer = r.host.loop.AfterFunc(settlementDelay, r.startSettlement)
	}
}

func (r *room) startSettlement() {
	m := r.messages
	if m.settlementTimer != nil {
		m.settlementTimer.Stop()
	}
	settlement := m.settlement
	m.settlement, m.settlementBytes, m.settlementTimer = app.MessageEvent{}, 0, nil
	r.commitMessageEvent(&settlement, func() {})
}

// dropMessages ends the room's part in all deliveries. Its timers and the replies to its own deliveries find it dropped.
func (r *room) dropMessages(detach protocol.Detach) {
	if m := r.messages; m != nil {
		r.refuseDeliveries(detach)
		r.host.messages.withholdingRooms.Remove(r)
		r.host.metrics.pendingMessages.Sub(float64(m.countUnansweredMessages()))
		for _, c := range m.channels {
			c.ReleaseBudget()
		}
		m.channels = nil
	}
}
