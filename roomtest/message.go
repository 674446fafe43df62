package roomtest

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// blockedMessageDelay follows a turn that gave a message no outcome, as on a host.
const blockedMessageDelay = 2 * time.Second

// group has the rooms that share a clock and can send each other messages.
type group struct {
	rooms []*Room
	// pending has the stored messages of all rooms, with those of each pair of rooms in order.
	pending []*pendingMessage
}

type pendingMessage struct {
	protocol.RoomMessage
	retryTime time.Time
	// failure is nil until the receiver has rejected the message, or has finished its copy.
	failure *protocol.MessageOutcome
}

// AddRoom returns an empty room with the address TYPE/id. It shares the clock of r and the disturbances of [Run].
// Messages and copies between such rooms are delivered before the call that caused them returns, and retried by [Room.AdvanceClock].
func (r *Room) AddRoom(roomType *roomd.Type, id string) *Room {
	r.t.Helper()
	if address := protocol.RoomID(roomType.Name + "/" + id); r.group.findRoom(address) != nil {
		r.t.Fatalf("roomtest: the room %s exists already", address)
	}
	room := newRoom(r.t, r.group, roomType, id)
	room.host.Now, room.beforeTurn = r.host.Now, r.beforeTurn
	return room
}

// PendingMessage is a call of [roomd.Object.SendMessage] that has no outcome yet, or a copy, with the address of its target and no data.
type PendingMessage struct {
	Address string
	Data    []byte
}

// ListPendingMessages returns the room's messages that wait for a retry, or whose receiver is not among the rooms of
// [Room.AddRoom]. A test of a single room can thus check what it has sent.
func (r *Room) ListPendingMessages() (messages []PendingMessage) {
	for _, message := range r.group.pending {
		if message.Sender == r.id {
			messages = append(messages, PendingMessage{protocol.FormatAddress(message.Receiver, message.ReceiverPath), slices.Clone(message.Data)})
		}
	}
	return messages
}

func (g *group) findRoom(id protocol.RoomID) *Room {
	if index := slices.IndexFunc(g.rooms, func(room *Room) bool { return room.id == id }); index >= 0 {
		return g.rooms[index]
	}
	return nil
}

// addMessages ignores the stored messages, which a room lists again under each epoch.
func (r *Room) addMessages(messages []protocol.RoomMessage) {
	known := r.lastMessageID
	for _, message := range messages {
		if message.ID.Compare(known) > 0 {
			r.group.pending = append(r.group.pending, &pendingMessage{RoomMessage: message})
			r.lastMessageID = message.ID
		}
	}
}

// findNextMessage returns the message that is due first, among those that no earlier one blocks, or nil.
func (g *group) findNextMessage() (next *pendingMessage) {
	isBlocked := map[[2]protocol.RoomID]bool{}
	for _, message := range g.pending {
		pair := [2]protocol.RoomID{message.Sender, message.Receiver}
		if !isBlocked[pair] && g.findRoom(message.Receiver) != nil && (next == nil || message.retryTime.Before(next.retryTime)) {
			if next = message; next.retryTime.IsZero() {
				break
			}
		}
		isBlocked[pair] = true
	}
	return next
}

// deliverMessage makes one attempt at message, or at the report of its failure.
func (g *group) deliverMessage(message *pendingMessage) {
	sender, receiver := g.findRoom(message.Sender), g.findRoom(message.Receiver)
	reference := app.MessageRef{Peer: message.Receiver, ID: message.ID}
	var outcome protocol.MessageOutcome
	if message.failure != nil {
		outcome = sender.runMessageEvent(app.MessageEvent{Failure: &app.MessageFailure{MessageRef: reference, Outcome: *message.failure}})
	} else {
		delivery := &protocol.MessageDelivery{Message: message.RoomMessage}
		if outcome = receiver.runMessageEvent(app.MessageEvent{Delivery: delivery, IsVerified: true}); outcome.Status == protocol.MessageCopying {
			outcome = receiver.receiveCopy(delivery)
		}
		if outcome.Status == protocol.MessageHandled {
			sender.runMessageEvent(app.MessageEvent{Handled: []app.MessageRef{reference}})
		}
	}
	switch outcome.Status {
	case protocol.MessageHandled:
		g.pending = slices.DeleteFunc(g.pending, func(other *pendingMessage) bool { return other == message })
	case protocol.MessageRetry:
		message.retryTime = sender.Now().Add(outcome.Delay)
	default:
		message.failure = &outcome
	}
}

func (r *Room) runMessageEvent(input app.MessageEvent) protocol.MessageOutcome {
	if results := r.runEvent(app.Event{Kind: app.EventMessage, Message: &input}).Messages.Results; len(results) > 0 {
		return results[0].Outcome
	}
	return protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: blockedMessageDelay}
}

// deleteReceipts removes the idle receipts that cover no pending message.
func (r *Room) deleteReceipts(idle []app.MessageRef) {
	obsolete := slices.DeleteFunc(idle, func(receipt app.MessageRef) bool {
		return slices.ContainsFunc(r.group.pending, func(message *pendingMessage) bool {
			return message.Sender == receipt.Peer && message.Receiver == r.id && message.ID.Compare(receipt.ID) <= 0
		})
	})
	if len(obsolete) > 0 {
		r.runMessageEvent(app.MessageEvent{ObsoleteReceipts: obsolete})
	}
}
