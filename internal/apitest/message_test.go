package apitest_test

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// messageSender runs each frame as a list of commands: "ADDRESS=DATA", "fail" or "delete". It has no OnMessage.
type messageSender struct{ roomd.BaseHandler }

func (messageSender) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	for command := range strings.FieldsSeq(string(frame.Data)) {
		switch address, data, _ := strings.Cut(command, "="); command {
		case "fail":
			return errInjected
		case "delete":
			return room.Delete()
		default:
			if err := room.SendMessage(address, []byte(data)); err != nil {
				return socket.Send(roomd.Text(err.Error()))
			}
		}
	}
	return nil
}

func (messageSender) OnMessageFailure(room roomd.Object, failure roomd.MessageFailure) error {
	return room.Broadcast(roomd.Text(fmt.Sprintf("%s=%s: %v", failure.Address, failure.Data, failure.Err)))
}

// messageReceiver has the root broadcast each message. The data "failN" fails N times, and "echo" is answered.
type messageReceiver struct{ messageSender }

func (messageReceiver) OnMessage(object roomd.Object, message roomd.Message) error {
	var failureCount int
	if _, err := fmt.Sscanf(string(message.Data), "fail%d", &failureCount); err == nil && message.RetryCount < failureCount {
		return errInjected
	}
	if string(message.Data) == "echo" {
		return object.SendMessage(message.Sender, []byte("answer"))
	}
	text := fmt.Sprintf("%s: %s", message.Sender, message.Data)
	if parent, err := object.GetParent(); err == nil {
		object = parent
	}
	return object.Broadcast(roomd.Text(text))
}

func newMessageType(handler roomd.Handler) *roomd.Type {
	return &roomd.Type{
		Name:       "box",
		ChildTypes: []*roomd.Type{{Name: "child", New: func(roomd.Object) (roomd.Handler, error) { return handler, nil }}},
		New: func(room roomd.Object) (roomd.Handler, error) {
			return handler, getError(room.EnsureChild("child", "child"))
		},
	}
}

var receiverType = newMessageType(messageReceiver{})

// runMessageTest gives test a client of "box/test" and one of "box/b", under every disturbance.
func runMessageTest(t *testing.T, test func(t *testing.T, room, other *roomtest.Room, sender, receiver *roomtest.Client)) {
	roomtest.Run(t, receiverType, func(t *testing.T, room *roomtest.Room) {
		other := room.AddRoom(receiverType, "b")
		test(t, room, other, room.Connect(), other.Connect())
	})
}

func TestMessagesReachRootsAndChildrenInOrder(t *testing.T) {
	runMessageTest(t, func(t *testing.T, room, _ *roomtest.Room, sender, receiver *roomtest.Client) {
		sender.SendText("box/b=1 box/b/child=2 box/b/child=echo box/test=self box/b=3")
		require.Equal(t, []string{"box/test: 1", "box/test: 2", "box/test: 3"}, receiver.ReceiveText())
		require.ElementsMatch(t, []string{"box/test: self", "box/b/child: answer"}, sender.ReceiveText())
		require.Empty(t, room.ListPendingMessages())
	})
}

func TestRolledBackTurnSendsNoMessage(t *testing.T) {
	runMessageTest(t, func(t *testing.T, room, _ *roomtest.Room, sender, receiver *roomtest.Client) {
		sender.SendText("box/b=1 fail")
		room.Connect().SendText("box/b=2")
		require.Equal(t, []string{"box/test: 2"}, receiver.ReceiveText())
	})
}

func TestRetryBlocksLaterMessagesOfItsSenderOnly(t *testing.T) {
	runMessageTest(t, func(t *testing.T, room, _ *roomtest.Room, sender, receiver *roomtest.Client) {
		sender.SendText("box/b=fail2 box/b=2")
		room.AddRoom(receiverType, "c").Connect().SendText("box/b=3")
		room.AdvanceClock(5999 * time.Millisecond)
		require.Equal(t, []string{"box/c: 3"}, receiver.ReceiveText())
		require.Len(t, room.ListPendingMessages(), 2)
		room.AdvanceClock(2 * time.Second)
		require.Equal(t, []string{"box/test: fail2", "box/test: 2"}, receiver.ReceiveText())
	})
}

func TestUndeliverableMessagesAreReportedOnce(t *testing.T) {
	runMessageTest(t, func(t *testing.T, room, other *roomtest.Room, sender, receiver *roomtest.Client) {
		sender.SendText("box/b/missing=1 box/b=fail7 box/b=3")
		room.AdvanceClock(time.Hour)
		require.Equal(t, []string{
			`box/b/missing=1: roomd: message rejected: the room has no child "missing"`,
			"box/b=fail7: roomd: message rejected: OnMessage failed 7 times: " + errInjected.Error(),
		}, sender.ReceiveText())
		require.Equal(t, []string{"box/test: 3"}, receiver.ReceiveText())
		require.Len(t, other.TakeFailures(), roomd.MaxAlarmRetries+1)
	})
}

func TestMessageWaitsForABuildWithOnMessage(t *testing.T) {
	room := roomtest.New(t, receiverType)
	other := room.AddRoom(newMessageType(messageSender{}), "b")
	sender, receiver := room.Connect(), other.Connect()
	sender.SendText("box/b=1")
	room.AdvanceClock(roomd.MessageHandlerTimeout / 2)
	sender.SendText("box/b=2")
	room.AdvanceClock(roomd.MessageHandlerTimeout/2 - time.Second)
	require.Equal(t, []roomtest.PendingMessage{{Address: "box/b", Data: []byte("1")}, {Address: "box/b", Data: []byte("2")}}, room.ListPendingMessages())

	room.AdvanceClock(time.Minute)
	require.Equal(t, []string{`box/b=1: roomd: message rejected: type "box" has had no OnMessage method for 1h0m0s`}, sender.ReceiveText())
	other.Deploy(receiverType)
	room.AdvanceClock(2 * time.Second)
	require.Equal(t, []string{"box/test: 2"}, receiver.ReceiveText())
}

func TestMessagesOutliveTheDeletionOfEitherRoot(t *testing.T) {
	runMessageTest(t, func(t *testing.T, room, other *roomtest.Room, sender, receiver *roomtest.Client) {
		sender.SendText("box/b=fail1 box/b/missing=2 delete")
		receiver.SendText("delete")
		sender, receiver = room.Connect(), other.Connect()
		sender.SendText("box/b=3")
		room.AdvanceClock(time.Minute)
		require.Equal(t, []string{"box/test: fail1", "box/test: 3"}, receiver.ReceiveText())
		require.Empty(t, sender.ReceiveText(), "the new root did not send the rejected message")
	})
}

func TestSendMessageRefusesBadInput(t *testing.T) {
	client := roomtest.New(t, receiverType).Connect()
	for command, expected := range map[string]string{
		"box=":                                "must be TYPE/ID",
		"box/=":                               "must be TYPE/ID",
		"/a=":                                 "must be TYPE/ID",
		"box/..=":                             "must be TYPE/ID",
		"box/\x01=":                           "must be TYPE/ID",
		"box/a/=":                             "child name",
		"box/a//b=":                           "child name",
		"box/" + strings.Repeat("a", 317):     "is 321, maximum is 320",
		"box/a" + strings.Repeat("/a", 9):     "child depth of the address is 9",
		"box/a=" + strings.Repeat("a", 1<<18): "message size is 262144",
	} {
		client.SendText(command)
		require.Contains(t, strings.Join(client.ReceiveText(), ""), expected)
	}
}

func TestBacklogIsLimitedUntilItsMessagesAreDelivered(t *testing.T) {
	for expected, frame := range map[string]string{
		"pending message count is 16385":     strings.Repeat("box/b= ", roomd.MaxPendingMessageCount/4+1),
		"total size of the pending messages": strings.Repeat("box/b="+strings.Repeat("a", roomd.MaxRoomMessageSize)+" ", 16),
	} {
		room := roomtest.New(t, receiverType)
		client := room.Connect()
		for range 4 {
			require.Empty(t, client.ReceiveText())
			client.SendText(frame)
		}
		require.Contains(t, client.ReceiveText()[0], expected)
		room.AddRoom(receiverType, "b")
		room.AdvanceClock(0)
		client.SendText(frame)
		require.Empty(t, client.ReceiveText())
		require.Empty(t, room.ListPendingMessages())
	}
}

// messageHost runs the turns of one room, with deliveries that a test composes.
type messageHost struct {
	*apptest.Host
	t *testing.T
}

func newMessageHost(t *testing.T) messageHost {
	application, err := roomd.NewApplication(receiverType)
	require.NoError(t, err)
	return messageHost{apptest.NewHost(application, "box/b", slog.New(slog.DiscardHandler)), t}
}

func newDelivery(number, previous uint64, data string) *protocol.MessageDelivery {
	delivery := &protocol.MessageDelivery{
		Message: protocol.RoomMessage{ID: protocol.MessageID{Epoch: 1, Number: number}, Sender: "box/a", Receiver: "box/b", Data: []byte(data)},
	}
	if previous != 0 {
		delivery.Previous = protocol.MessageID{Epoch: 1, Number: previous}
	}
	return delivery
}

// requireOutcome runs a verified delivery, and checks whether its handler has answered the "echo".
func (h messageHost) requireOutcome(delivery *protocol.MessageDelivery, expected protocol.MessageStatus, isRunExpected bool) {
	h.t.Helper()
	effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: &app.MessageEvent{Delivery: delivery, IsVerified: true}})
	require.Equal(h.t, expected, effects.Messages.Results[0].Outcome.Status)
	require.Equal(h.t, isRunExpected, len(effects.Messages.Sent) > 0)
}

func TestReceiverRunsEachDeliveryOnceAndInOrder(t *testing.T) {
	h := newMessageHost(t)
	effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: &app.MessageEvent{Delivery: newDelivery(1, 0, "echo")}})
	require.Equal(t, protocol.MessageUnverified, effects.Messages.Results[0].Outcome.Status)
	require.Empty(t, effects.Writes)

	h.requireOutcome(newDelivery(2, 1, "echo"), protocol.MessageRetry, false)
	h.requireOutcome(newDelivery(1, 0, "echo"), protocol.MessageHandled, true)
	h.requireOutcome(newDelivery(3, 2, "echo"), protocol.MessageRetry, false)
	h.requireOutcome(newDelivery(2, 1, "echo"), protocol.MessageHandled, true)
	h.CrashRoom()
	h.requireOutcome(newDelivery(1, 0, "echo"), protocol.MessageHandled, false)
	h.requireOutcome(newDelivery(2, 0, "echo"), protocol.MessageHandled, false)
}

// If message 2 ran, the receipt would answer "handled" to a sender that has lost the reply to message 1.
func TestRejectionIsKeptUntilItsReportHasCommitted(t *testing.T) {
	h := newMessageHost(t)
	rejected := newDelivery(1, 0, "echo")
	rejected.Message.ReceiverPath = "missing"
	h.requireOutcome(rejected, protocol.MessageRejected, false)
	h.requireOutcome(newDelivery(2, 1, "echo"), protocol.MessageRetry, false)
	h.requireOutcome(newDelivery(1, 0, "echo"), protocol.MessageRejected, false)
	h.requireOutcome(newDelivery(2, 0, "echo"), protocol.MessageHandled, true)
}

func TestMessageOfARewoundSenderRunsOnlyIfAReceiptProvesItNew(t *testing.T) {
	h := newMessageHost(t)
	newDoubtfulDelivery := func(number uint64) *protocol.MessageDelivery {
		delivery := newDelivery(number, 0, "echo")
		delivery.IsInDoubt = true
		return delivery
	}
	h.requireOutcome(newDoubtfulDelivery(1), protocol.MessageUnconfirmed, false)
	h.requireOutcome(newDelivery(2, 0, "echo"), protocol.MessageHandled, true)
	h.requireOutcome(newDoubtfulDelivery(1), protocol.MessageUnconfirmed, false)
	h.requireOutcome(newDoubtfulDelivery(2), protocol.MessageHandled, false)
	h.requireOutcome(newDoubtfulDelivery(3), protocol.MessageHandled, true)

	rewound := newDelivery(1, 0, "echo")
	rewound.Message.ID.Epoch = protocol.MinClockEpoch
	h.requireOutcome(rewound, protocol.MessageHandled, true)
}

func TestReceiptFromAnotherClusterSkipsNoMessage(t *testing.T) {
	h := newMessageHost(t)
	h.History = &protocol.RoomHistory{Cluster: 2}
	h.requireOutcome(newDelivery(9, 0, "echo"), protocol.MessageHandled, true)
	h.History = &protocol.RoomHistory{Cluster: 4}
	h.requireOutcome(newDelivery(1, 0, "echo"), protocol.MessageHandled, true)
}

func TestTimeoutCountsAsAFailureOnlyForAMessageThatWouldRun(t *testing.T) {
	h := newMessageHost(t)
	h.requireOutcome(newDelivery(1, 0, "echo"), protocol.MessageHandled, true)
	for number, expected := range []protocol.MessageStatus{protocol.MessageHandled, protocol.MessageRetry} {
		input := &app.MessageEvent{Delivery: newDelivery(uint64(number+1), 0, "echo")}
		effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: input, Failure: errInjected})
		require.Equal(t, expected, effects.Messages.Results[0].Outcome.Status)
	}
	h.requireOutcome(newDelivery(2, 0, "echo"), protocol.MessageRetry, false)
	h.Now = h.Now.Add(3 * time.Second)
	h.requireOutcome(newDelivery(2, 0, "echo"), protocol.MessageHandled, true)
}

func TestFullStorageKeepsAMessagePendingWithoutCountingARetry(t *testing.T) {
	h := newMessageHost(t)
	input := &app.MessageEvent{Delivery: newDelivery(1, 0, "echo"), IsVerified: true}
	effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: input, IsStorageFull: true})
	require.Empty(t, effects.Writes)
	require.Zero(t, effects.Messages)
	h.requireOutcome(input.Delivery, protocol.MessageHandled, true)
}

func TestNewEpochListsStoredMessagesBeforeItsOwn(t *testing.T) {
	h := newMessageHost(t)
	listSentIDs := func(number uint64) (ids []protocol.MessageID) {
		input := &app.MessageEvent{Delivery: newDelivery(number, 0, "echo"), IsVerified: true}
		for _, message := range h.RunTurn(app.Event{Kind: app.EventMessage, Message: input}).Messages.Sent {
			ids = append(ids, message.ID)
		}
		return ids
	}
	require.Equal(t, []protocol.MessageID{{Epoch: 1, Number: 1}}, listSentIDs(1))
	h.CrashRoom()
	require.Equal(t, []protocol.MessageID{{Epoch: 1, Number: 1}, {Epoch: 2, Number: 2}}, listSentIDs(2))
	h.ReloadRoom()
	require.Equal(t, []protocol.MessageID{{Epoch: 2, Number: 3}}, listSentIDs(3))
}

func TestSendMessageNeedsFormat6(t *testing.T) {
	h := newMessageHost(t)
	h.Format = protocol.FormatEpochPrefixes
	effects := h.RunTurn(app.Event{Kind: app.EventMessage, Message: &app.MessageEvent{Delivery: newDelivery(1, 0, "echo"), IsVerified: true}})
	require.Contains(t, effects.Failure, roomd.ErrMessagesUnavailable.Error())
	require.Empty(t, effects.Messages.Sent)
}
