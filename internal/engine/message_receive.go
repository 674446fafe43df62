package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A room stores one receipt per sending room, in the turn of each message from there. It names that message,
// and stands for all earlier ones, so a repeated delivery runs no handler.
//
// Invariant: a receipt is deleted only once its sender stores no message that it covers, and a message
// runs without a receipt only if its sender still stores it. The host reads both facts from the sender's shard.
//
// For example, a paused host resends message 5 after its successor has settled that, and the receipt is gone.
// The turn answers [protocol.MessageUnverified], the host finds that the message is not pending, and it never runs.
const (
	// receiptRetention is how long a receipt is unused before the host checks whether it is obsolete.
	receiptRetention = time.Minute
	// A sweep reads maxSweptReceipts per sweepInterval.
	maxSweptReceipts = 512
	sweepInterval    = 50 * time.Millisecond
	// missingHandlerRetryDelay separates the deliveries to an object without OnMessage.
	missingHandlerRetryDelay = 2 * time.Second
	maxRejectionReasonSize   = 1 << 10
)

// Message is the counterpart of roomd.Message, which documents it.
type Message struct {
	Sender     string
	Data       []byte
	RetryCount int
}

// receiptState is what became of the message that a receipt names. It is stored.
type receiptState uint8

const (
	receiptHandled receiptState = iota
	receiptRejected
	receiptFailing // its handler has failed, and has retries left
	receiptCopying // it is a copy that has not finished
	receiptCopied
	receiptWaiting // its receiver has no OnMessage; it needs stored format 7
)

type receipt struct {
	id    protocol.MessageID
	state receiptState
	// cluster is the one whose epochs id uses. An imported room can have receipts from another.
	cluster protocol.ClusterID
	// writeTime is in Unix milliseconds.
	writeTime     int64
	failureCount  int
	reason        string
	copyRejection protocol.CopyRejection
	// waitStartTime is zero, or the Unix milliseconds since which each message has found no OnMessage. It needs stored format 7.
	waitStartTime int64
}

func (r *receipt) VisitFields(c *wire.Codec) {
	r.id.VisitFields(c)
	wire.Uint(c, &r.state)
	wire.Fixed64(c, &r.cluster)
	wire.Int(c, &r.writeTime)
	wire.Int(c, &r.failureCount)
	wire.String(c, &r.reason)
	wire.Uint(c, &r.copyRejection)
	if c.HasMoreIf(r.waitStartTime != 0) {
		wire.Int(c, &r.waitStartTime)
	}
}

func getReceiptKey(sender protocol.RoomID) string { return app.ReceiptKeyPrefix + string(sender) }

func (t *turn) getCluster() protocol.ClusterID {
	if t.history == nil {
		return 0
	}
	return t.history.Cluster
}

var rewoundSenderOutcome = protocol.MessageOutcome{
	Status: protocol.MessageUnconfirmed,
	Reason: "it was pending in the state to which its sender was restored or recovered",
}

// admitMessage returns the number of the handler's earlier failures if the message must run, and otherwise its outcome.
func (r *room) admitMessage(input *app.MessageEvent) (failureCount int, outcome *protocol.MessageOutcome) {
	delivery := input.Delivery
	var last receipt
	hasReceipt := r.readRecord(getReceiptKey(delivery.Message.Sender), &last) && last.cluster == r.turn.getCluster()
	order := delivery.Message.ID.Compare(last.id)
	isFirst := delivery.Previous == protocol.MessageID{}
	switch {
	case delivery.IsInDoubt && (!hasReceipt || order < 0):
		return 0, &rewoundSenderOutcome
	case !hasReceipt && isFirst && !input.IsVerified:
		return 0, &protocol.MessageOutcome{Status: protocol.MessageUnverified}
	case !hasReceipt || order > 0:
		// A receipt can name only one rejection, so the next message waits until the sender has committed its report.
		if isFirst || hasReceipt && delivery.Previous == last.id && last.state == receiptHandled {
			return 0, nil
		}
		return 0, &protocol.MessageOutcome{Status: protocol.MessageRetry}
	case order < 0 && delivery.Message.Copy != nil: // No later message runs before a copy's report, unless the sender was rewound.
		return 0, &rewoundSenderOutcome
	case order < 0 || last.state == receiptHandled || last.state == receiptCopied:
		if safeguard.IsRemoved(safeguard.MessageDeduplication) {
			return 0, nil
		}
		if delivery.Message.Copy != nil {
			return 0, &protocol.MessageOutcome{Status: protocol.MessageCopied}
		}
		return 0, &protocol.MessageOutcome{Status: protocol.MessageHandled}
	case last.state == receiptRejected:
		return 0, &protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: last.reason, CopyRejection: last.copyRejection}
	case last.state == receiptCopying, last.state == receiptWaiting:
		return last.failureCount, nil
	}
	// A writeTime in the future is from a clock that was ahead.
	elapsed := time.Duration(r.turn.getUnixMilli()-last.writeTime) * time.Millisecond
	if delay := r.getRetryDelay(last.failureCount - 1); elapsed >= 0 && elapsed < delay {
		return 0, &protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: delay - elapsed}
	}
	return last.failureCount, nil
}

func (r *room) receiveMessage(input *app.MessageEvent) error {
	failureCount, outcome := r.admitMessage(input)
	if outcome != nil {
		r.setMessageOutcome(*outcome)
		return nil
	}
	message := &input.Delivery.Message
	if message.Copy != nil {
		return r.receiveCopy(input, failureCount)
	}
	object, err := r.activateReceiver(message.ReceiverPath)
	if err != nil {
		return err
	}
	if object == nil {
		r.rejectMessage(message, fmt.Sprintf("the room has no child %q", message.ReceiverPath))
		return nil
	}
	// The handler may modify the data, and the event may run again.
	isHandled, err := object.handler.OnMessage(object.newHandle(), Message{
		Sender: protocol.FormatAddress(message.Sender, message.SenderPath), Data: bytes.Clone(message.Data), RetryCount: failureCount,
	})
	switch {
	case err != nil:
	case isHandled:
		r.writeReceipt(message, receipt{state: receiptHandled})
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageHandled})
	default:
		r.awaitMessageHandler(message, object.definition.Name, failureCount)
	}
	return err
}

// awaitMessageHandler lets a message wait for a build in which its receiver has OnMessage. It is rejected once the message is
// MessageHandlerTimeout old, and its sender's messages have lacked the method for that long. Its age alone could be due to an outage or to clock skew.
func (r *room) awaitMessageHandler(message *protocol.RoomMessage, typeName string, failureCount int) {
	var last receipt
	r.readRecord(getReceiptKey(message.Sender), &last)
	now, record := r.turn.getUnixMilli(), receipt{state: receiptWaiting, failureCount: failureCount}
	if r.turn.format >= protocol.Format7 {
		record.waitStartTime = min(cmp.Or(last.waitStartTime, now), now)
	}
	if now-max(message.SendTime, record.waitStartTime) >= MessageHandlerTimeout.Milliseconds() {
		record.state, record.reason = receiptRejected, fmt.Sprintf("type %q has had no OnMessage method for %v", typeName, MessageHandlerTimeout)
		r.writeReceipt(message, record)
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: record.reason})
		return
	}
	if record.waitStartTime != last.waitStartTime {
		r.writeReceipt(message, record)
	}
	r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: missingHandlerRetryDelay})
}

// activateReceiver creates the root if the room has none. It returns nil if there is no object at path.
func (r *room) activateReceiver(path string) (*objectState, error) {
	object, err := r.activateRoot()
	if err != nil || path == "" {
		return object, err
	}
	if object, err = r.findObject(path); object == nil {
		return nil, err
	}
	return object, object.ensureHandler()
}

// recordHandlerFailure schedules the retry of a message whose turn failed with cause, or rejects it after the last one.
func (r *room) recordHandlerFailure(input *app.MessageEvent, cause error) {
	failureCount, outcome := r.admitMessage(input)
	switch message := &input.Delivery.Message; {
	case outcome != nil:
		r.setMessageOutcome(*outcome)
	case failureCount == MaxAlarmRetries:
		firstLine, _, _ := strings.Cut(fmt.Sprint(cause), "\n")
		operation := "OnMessage"
		if message.Copy != nil {
			operation = "the copy"
		}
		r.rejectMessage(message, fmt.Sprintf("%s failed %d times: %.*s", operation, failureCount+1, maxRejectionReasonSize, firstLine))
	default:
		r.writeReceipt(message, receipt{state: receiptFailing, failureCount: failureCount + 1})
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRetry, Delay: r.getRetryDelay(failureCount)})
	}
}

func (r *room) rejectMessage(message *protocol.RoomMessage, reason string) {
	r.writeReceipt(message, receipt{state: receiptRejected, reason: reason})
	r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: reason})
}

// writeReceipt completes record, and ensures that a sweep follows.
func (r *room) writeReceipt(message *protocol.RoomMessage, record receipt) {
	key := getReceiptKey(message.Sender)
	if _, exists := r.cache.Get(key); !exists {
		if state := r.readMessageState(); state.sweepTime == 0 {
			r.scheduleSweep(&state, receiptRetention, app.ReceiptKeyPrefix)
		}
	}
	record.id, record.cluster, record.writeTime = message.ID, r.turn.getCluster(), r.turn.getUnixMilli()
	r.writeRecord(key, &record)
}

func (r *room) scheduleSweep(state *messageState, delay time.Duration, startKey string) {
	state.sweepTime = r.turn.getUnixMilli() + delay.Milliseconds()
	r.addTimer(timer{state.sweepTime, timerReceiptSweep, startKey})
	r.writeRecord(app.MessageStateKey, state)
}

// sweepReceipts handles the timer of kind timerReceiptSweep. Sweeps follow each other until one finds no receipt.
func (r *room) sweepReceipts(due timer) {
	state := r.readMessageState()
	if state.sweepTime != due.time {
		return // A copy of a room can have the timer without the state.
	}
	count := 0
	for key, value := range r.cache.Ascend(due.subject, getPrefixEnd(app.ReceiptKeyPrefix)) {
		if count++; count > maxSweptReceipts {
			r.scheduleSweep(&state, sweepInterval, key)
			return
		}
		var record receipt
		r.decodeRecord(value, &record)
		if age := r.turn.getUnixMilli() - record.writeTime; age < 0 || age >= receiptRetention.Milliseconds() {
			sender := protocol.RoomID(strings.Clone(key[len(app.ReceiptKeyPrefix):]))
			r.turn.messages.IdleReceipts = append(r.turn.messages.IdleReceipts, app.MessageRef{Peer: sender, ID: record.id})
		}
	}
	if count > 0 || due.subject != app.ReceiptKeyPrefix {
		r.scheduleSweep(&state, receiptRetention, app.ReceiptKeyPrefix)
		return
	}
	state.sweepTime = 0
	r.writeRecord(app.MessageStateKey, &state)
}

// deleteReceipts keeps a receipt that a later message has replaced.
func (r *room) deleteReceipts(obsolete []app.MessageRef) {
	for _, message := range obsolete {
		var record receipt
		if key := getReceiptKey(message.Peer); r.readRecord(key, &record) && record.id == message.ID {
			r.deleteKey(key)
		}
	}
}
