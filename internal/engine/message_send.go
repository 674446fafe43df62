package engine

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// This file is the sender's side of a message between rooms, and message_receive.go is the receiver's.
//
// The sending turn stores the message as pending. It stays so until it is settled: deleted after its receiver has
// committed it, or in the turn that reports its failure. The host delivers it, from the list in the turns' effects.
//
// Invariant: before a host gets a new message, it has been given every stored one. For example, a room stores
// message 5 and crashes. Its first turn on the next host sends message 6, and the effects of that turn list 5 and then 6.

// Package roomd exports and documents these limits and errors.
const (
	MaxRoomMessageSize     = 128 << 10
	MaxPendingMessageCount = 16_384
	MaxPendingMessageSize  = 8 << 20
	MessageHandlerTimeout  = time.Hour
)

var (
	ErrMessageRejected     = errors.New("roomd: message rejected")
	ErrMessageUnconfirmed  = errors.New("roomd: message unconfirmed")
	ErrMessagesUnavailable = errors.New(
		"roomd: messages and copies need stored format 6, which starts 10 minutes after the last node is upgraded")
)

// messageCheckInterval is the period of the timer that exists while messages are pending. It has the stores
// activate a room that was released or restored with such messages, even if no client acts.
const messageCheckInterval = 5 * time.Second

// MessageFailure is the counterpart of roomd.MessageFailure, which documents it.
type MessageFailure struct {
	Address string
	Data    []byte
	Err     error
}

// messageState is the record at [app.MessageStateKey].
type messageState struct {
	lastNumber                uint64
	pendingCount, pendingSize int
	// listedEpoch is the epoch whose host has been given every pending message.
	listedEpoch protocol.Epoch
	// checkTime and sweepTime are those of the timers of kind timerMessageCheck and timerReceiptSweep, or zero.
	checkTime, sweepTime int64
}

func (s *messageState) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.lastNumber)
	wire.Int(c, &s.pendingCount)
	wire.Int(c, &s.pendingSize)
	wire.Uint(c, &s.listedEpoch)
	wire.Int(c, &s.checkTime)
	wire.Int(c, &s.sweepTime)
}

// pendingRecord is the value at [app.MessageRef.GetPendingKey]. A decoded Data refers to the cache, and must not be modified.
type pendingRecord struct {
	protocol.RoomMessage
	objectPrefix string
	// objectID distinguishes the root from its successor after a room deletion.
	objectID uint64
}

func (r *pendingRecord) VisitFields(c *wire.Codec) {
	r.RoomMessage.VisitFields(c)
	wire.String(c, &r.objectPrefix)
	wire.Uint(c, &r.objectID)
}

// isValidRoomName reports whether a client's URL can have name as its ID.
func isValidRoomName(name string) bool {
	return name != "" && name != "." && name != ".." && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl)
}

// ParseAddress splits "TYPE/ID" or "TYPE/ID/PATH".
func ParseAddress(address string) (room protocol.RoomID, path string, err error) {
	const maxElementCount = 2 + MaxChildDepth
	elements := strings.SplitN(address, "/", maxElementCount+1)
	if len(elements) < 2 || !typeNamePattern.MatchString(elements[0]) || !isValidRoomName(elements[1]) {
		return "", "", fmt.Errorf(
			`roomd: address %.400q must be TYPE/ID or TYPE/ID/PATH, with an ID in UTF-8 without control characters, and not "." or ".."`, address)
	}
	room = protocol.RoomID(address[:len(elements[0])+1+len(elements[1])])
	err = cmp.Or(
		checkLimit("size of TYPE/ID in the address", len(room), protocol.MaxRoomIDSize),
		checkLimit("child depth of the address", len(elements)-2, MaxChildDepth),
	)
	for _, name := range elements[2:] {
		err = cmp.Or(err, ValidateChildName(name))
	}
	return room, strings.TrimPrefix(address[len(room):], "/"), err
}

func (o Object) SendMessage(address string, data []byte) error {
	receiver, path, err := ParseAddress(address)
	if err = cmp.Or(o.checkHandle(), err, checkLimit("message size", len(data), MaxRoomMessageSize)); err != nil {
		return err
	}
	return o.storeMessage(protocol.RoomMessage{Receiver: receiver, ReceiverPath: path, Data: bytes.Clone(data)})
}

// storeMessage completes message, and stores it as pending.
func (o Object) storeMessage(message protocol.RoomMessage) error {
	r := o.state.room
	if r.turn.format < protocol.Format6 {
		return ErrMessagesUnavailable
	}
	state := r.readMessageState()
	message.ID = protocol.MessageID{Epoch: r.config.Epoch, Number: state.lastNumber + 1}
	message.Sender, message.SenderPath, message.SendTime = r.config.ID, o.state.path, r.turn.getUnixMilli()
	if err := cmp.Or(
		checkLimit("pending message count", state.pendingCount+1, MaxPendingMessageCount),
		checkLimit("total size of the pending messages", state.pendingSize+message.MeasureSize(), MaxPendingMessageSize),
	); err != nil {
		return err
	}
	r.listStoredMessages(&state)
	state.lastNumber++
	state.pendingCount++
	state.pendingSize += message.MeasureSize()
	key := app.MessageRef{Peer: message.Receiver, ID: message.ID}.GetPendingKey()
	r.writeRecord(key, &pendingRecord{RoomMessage: message, objectPrefix: o.state.prefix, objectID: o.state.record.id})
	r.turn.messages.Sent = append(r.turn.messages.Sent, message)
	r.saveSenderState(&state)
	return r.turn.checkSize()
}

func (r *room) readMessageState() (state messageState) {
	r.readRecord(app.MessageStateKey, &state)
	return state
}

// listStoredMessages gives the host the messages of earlier epochs, once. The caller saves state.
func (r *room) listStoredMessages(state *messageState) {
	if state.listedEpoch != r.config.Epoch && state.pendingCount > 0 {
		for _, value := range r.scanPrefix(app.PendingMessageKeyPrefix) {
			var record pendingRecord
			r.decodeRecord(value, &record)
			r.turn.messages.Sent = append(r.turn.messages.Sent, record.RoomMessage)
		}
	}
	state.listedEpoch = r.config.Epoch
}

// saveSenderState also makes the timer and the host's flag agree with the count of pending messages.
func (r *room) saveSenderState(state *messageState) {
	hasPending := state.pendingCount > 0
	if hasPending && state.checkTime == 0 {
		state.checkTime = r.turn.getUnixMilli() + messageCheckInterval.Milliseconds()
		r.addTimer(timer{time: state.checkTime, kind: timerMessageCheck})
	} else if !hasPending && state.checkTime != 0 {
		r.deleteTimer(timer{time: state.checkTime, kind: timerMessageCheck})
		state.checkTime = 0
	}
	r.turn.messages.HasPending, r.turn.messages.PendingChanged = hasPending, true
	r.writeRecord(app.MessageStateKey, state)
}

// checkMessages handles the timer of kind timerMessageCheck. A copy of a room can have that without the state.
func (r *room) checkMessages(due timer) {
	if state := r.readMessageState(); state.checkTime == due.time {
		state.checkTime = 0
		r.listStoredMessages(&state)
		r.saveSenderState(&state)
	}
}

// deletePendingMessage updates state, which the caller saves.
func (r *room) deletePendingMessage(state *messageState, message app.MessageRef) (record pendingRecord, found bool) {
	key := message.GetPendingKey()
	if found = r.readRecord(key, &record); found {
		r.deleteKey(key)
		state.pendingCount--
		state.pendingSize -= record.MeasureSize()
	}
	return record, found
}

func (r *room) handleMessageEvent(event *app.Event) error {
	switch input := event.Message; {
	case input.IsSourceMigration():
		return r.migrateCopySource(input.Delivery)
	case input.Delivery != nil:
		return r.receiveMessage(input)
	case input.Failure != nil:
		return r.reportMessageFailure(input.Failure)
	default:
		r.settleMessages(input)
		return nil
	}
}

// consumeMessageEvent follows a handleMessageEvent that failed with cause. It runs no application code.
func (r *room) consumeMessageEvent(event *app.Event, cause error) {
	switch input := event.Message; {
	case input.IsSourceMigration():
		r.rejectSourceMigration(cause)
	case isBlockedByMigration(event, cause), input.Failure != nil && isConstructionError(cause): // Without a result, the event is repeated later.
	case input.Delivery != nil:
		r.recordHandlerFailure(input, cause)
	case input.Failure != nil:
		r.logDiscardedFailure(r.takeFailedMessage(input.Failure), input.Failure.Outcome)
	default:
		r.settleMessages(input)
	}
}

func (r *room) setMessageOutcome(outcome protocol.MessageOutcome) {
	r.turn.messages.Results = append(r.turn.messages.Results, app.MessageResult{Seq: r.turn.event.Seq, Outcome: outcome})
}

func (r *room) settleMessages(input *app.MessageEvent) {
	state := r.readMessageState()
	r.listStoredMessages(&state)
	for _, message := range input.Handled {
		r.deletePendingMessage(&state, message)
	}
	r.saveSenderState(&state)
	r.deleteReceipts(input.ObsoleteReceipts)
	r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageHandled})
}

// takeFailedMessage deletes the message, which limits it to one report.
func (r *room) takeFailedMessage(input *app.MessageFailure) *pendingRecord {
	state := r.readMessageState()
	record, _ := r.deletePendingMessage(&state, input.MessageRef)
	r.saveSenderState(&state)
	r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageHandled})
	return &record
}

func buildMessageFailure(message *protocol.RoomMessage, outcome protocol.MessageOutcome) MessageFailure {
	kind := ErrMessageUnconfirmed
	if outcome.Status == protocol.MessageRejected {
		kind = ErrMessageRejected
	}
	return MessageFailure{
		Address: protocol.FormatAddress(message.Receiver, message.ReceiverPath), Data: bytes.Clone(message.Data),
		Err: fmt.Errorf("%w: %s", kind, outcome.Reason),
	}
}

// reportMessageFailure also reports each outcome of a copy.
func (r *room) reportMessageFailure(input *app.MessageFailure) error {
	record := r.takeFailedMessage(input)
	isReported := false
	err := r.callObject(record.objectPrefix, func(handler Handler, object Object) (err error) {
		switch {
		case object.state.record.id != record.objectID:
		case record.Copy != nil:
			isReported, err = handler.OnCopyResult(object, buildCopyResult(&record.RoomMessage, input.Outcome))
		default:
			isReported, err = handler.OnMessageFailure(object, buildMessageFailure(&record.RoomMessage, input.Outcome))
		}
		return err
	})
	if err == nil && !isReported {
		r.logDiscardedFailure(record, input.Outcome)
	}
	return err
}

func (r *room) logDiscardedFailure(record *pendingRecord, outcome protocol.MessageOutcome) {
	if record.Copy == nil {
		failure := buildMessageFailure(&record.RoomMessage, outcome)
		r.newLogger().Error("a message failed, and no OnMessageFailure has handled that",
			"object", record.SenderPath, "address", failure.Address, "error", failure.Err)
	} else if result := buildCopyResult(&record.RoomMessage, outcome); result.Err != nil {
		r.newLogger().Error("a copy failed, and no OnCopyResult has handled that",
			"object", record.SenderPath, "address", result.Address, "error", result.Err)
	}
}
