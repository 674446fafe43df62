package apitest_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// rebindTest has alice's session on the connection {1, 1}, to the child "a", after one frame.
type rebindTest struct {
	*sessionTest
	*require.Assertions
	socketID string
}

func newRebindTest(t *testing.T) *rebindTest {
	host, handler := newHost()
	test := &rebindTest{sessionTest: &sessionTest{Host: host, recorder: handler}, Assertions: require.New(t)}
	test.onChildOpen = func(object roomd.Object, name string) error { return getError(object.EnsureChild("node", name)) }
	test.onOpen = func(object roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		test.socketID = socket.ID()
		test.recordEvent(object, "open")
		relay := roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}}
		return errors.Join(socket.SetTags("red"), socket.SetAttachment([]byte("state")), socket.RelayPresence(relay))
	}
	test.runOn(1, newOpenEvent(1, protocol.Request{Subject: "alice", Session: "secret", Path: "a", Attempt: 1, CanTransfer: true}))
	test.runOn(1, newFrameEvent(1, ""))
	test.takeEvents()
	return test
}

func (r *rebindTest) runOn(gateway protocol.Incarnation, event app.Event) *app.Effects {
	event.Gateway = gateway
	effects := r.runEvent(event)
	if event.Failure == nil {
		r.Empty(effects.Failure)
	}
	return effects
}

func newTransferRequest(attempt uint64, gateway protocol.Incarnation, socket protocol.SocketID) protocol.Request {
	return protocol.Request{
		Subject: "alice", Session: "secret", Resume: true, Path: "a", Attempt: attempt, CanTransfer: true,
		Replaces: protocol.SocketKey{Gateway: gateway, ID: socket},
	}
}

func listOutputKinds(effects *app.Effects) (kinds []protocol.OutputKind) {
	for _, output := range effects.Outputs {
		kinds = append(kinds, output.Kind)
	}
	return kinds
}

// requireCarrier checks that each way to address the socket leads to the connection expected.
func (r *rebindTest) requireCarrier(expected protocol.SocketKey) {
	r.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		sockets := slices.Concat(must(collectValues(root.ListSockets(""))), must(collectValues(root.ListSockets("red"))))
		for _, socket := range append(sockets, must(root.GetSocket(r.socketID))) {
			r.Equal([]any{r.socketID, []string{"red"}, "state"}, []any{socket.ID(), must(socket.GetTags()), string(must(socket.GetAttachment()))})
			r.NoError(socket.Send(roomd.Text("hello")))
		}
		return roomd.Response{}, nil
	}
	outputs := r.runOn(9, app.Event{Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 1, Request: &protocol.Request{}}}).Outputs
	r.Len(outputs, 4)
	for _, output := range outputs[:3] {
		r.Equal(expected, output.Socket)
	}
}

func TestRebindKeepsTheSocketAndRunsNoApplicationCode(t *testing.T) {
	test := newRebindTest(t)
	test.CrashRoom()
	clear(test.constructionCount)
	event := newOpenEvent(5, newTransferRequest(2, 1, 1))
	event.Gateway = 2
	effects := test.RunTurn(event)
	test.Empty(test.takeEvents())
	test.Empty(test.constructionCount)

	test.Equal([]protocol.OutputKind{protocol.OutputClose, protocol.OutputRebind, protocol.OutputSetTags, protocol.OutputSetRelay}, listOutputKinds(effects))
	test.Equal(protocol.Output{Kind: protocol.OutputClose, Socket: protocol.SocketKey{Gateway: 1, ID: 1}, Code: protocol.CloseRebound, FrameCount: 1}, effects.Outputs[0])
	test.EqualValues(1, effects.Outputs[1].FrameCount)
	test.Contains(string(effects.Outputs[3].Payload), "cursor")
	test.requireCarrier(protocol.SocketKey{Gateway: 2, ID: 5})
}

func TestEventsOfEarlierConnectionsHaveNoEffectAfterAReturnToTheFirstGateway(t *testing.T) {
	test := newRebindTest(t)
	test.runOn(2, newOpenEvent(5, newTransferRequest(2, 1, 1)))
	test.Zero(*test.runOn(1, newFrameEvent(1, "late")))
	test.runOn(1, newOpenEvent(7, newTransferRequest(3, 2, 5)))

	test.Zero(*test.runOn(1, newCloseEvent(1)))
	test.Zero(*test.runOn(2, newFrameEvent(5, "late")))
	test.Zero(*test.runOn(2, app.Event{Kind: app.EventStreamEnd, Stream: 1}))
	test.runOn(1, newFrameEvent(7, "current"))
	test.Equal([]string{"/a frame current"}, test.takeEvents())
	test.requireCarrier(protocol.SocketKey{Gateway: 1, ID: 7})
}

func TestReboundSocketClosesWithItsCurrentStreamAndLeavesNoKey(t *testing.T) {
	test := newRebindTest(t)
	test.runOn(2, newOpenEvent(5, newTransferRequest(2, 1, 1)))
	test.Zero(*test.runOn(1, app.Event{Kind: app.EventStreamEnd, Stream: 1}))
	test.onClose = func(object roomd.Object, socket roomd.Socket) error {
		test.Equal(test.socketID, socket.ID())
		test.ErrorIs(getError(object.GetSocket(test.socketID)), roomd.ErrNotFound)
		return object.Delete()
	}
	test.runOn(2, app.Event{Kind: app.EventStreamEnd, Stream: 1})
	test.Equal([]string{"/a close alice 1006"}, test.takeEvents())
	for _, key := range test.Store.Keys.Keys() {
		test.True(app.IsVisitKey([]byte(key)), "%q", key)
	}
}

func TestPresenceOfAReboundSocketKeepsItsKeyAndOutranksEarlierValues(t *testing.T) {
	test := newRebindTest(t)
	test.onFrame = func(_ roomd.Object, socket roomd.Socket) error { return socket.SetPresence(roomd.Text("here")) }
	frame := newFrameEvent(1, "")
	frame.Seq = 1000
	first := test.runOn(1, frame).Presence[0]
	test.runOn(2, newOpenEvent(5, newTransferRequest(2, 1, 1)))
	second := test.runOn(2, newFrameEvent(5, "")).Presence[0]
	test.Equal(first.GetSocket(), second.GetSocket())
	test.Greater(second.GetRank(), max(first.GetRank(), protocol.MinRelayedVersion))
	test.Equal(second, new(protocol.NewPresenceOutput(&second)).DecodePresence())

	outputs := test.runOn(2, newCloseEvent(5)).Outputs
	test.Equal(protocol.Output{Kind: protocol.OutputClearPresence, Socket: first.GetSocket()}, outputs[len(outputs)-1])
}

func TestRefusedOpenLeavesTheSocketOnItsConnection(t *testing.T) {
	for name, edit := range map[string]func(*protocol.Request, *app.Event){
		"another subject": func(request *protocol.Request, _ *app.Event) { request.Subject = "bob" },
		"another session": func(request *protocol.Request, _ *app.Event) { request.Session = "other" },
		"other claims":    func(request *protocol.Request, _ *app.Event) { request.ClaimsDigest = 1 },
		"another path":    func(request *protocol.Request, _ *app.Event) { request.Path = "" },
		"an earlier connection": func(request *protocol.Request, _ *app.Event) {
			request.Replaces = protocol.SocketKey{Gateway: 1, ID: 1}
		},
		"a stale transfer":        func(request *protocol.Request, _ *app.Event) { request.Attempt = 2 },
		"a transfer that crashed": func(_ *protocol.Request, event *app.Event) { event.Failure = errInjected },
		"a stale resume": func(request *protocol.Request, _ *app.Event) {
			request.Attempt, request.Replaces = 2, protocol.SocketKey{}
		},
		"a stale resume that crashed": func(request *protocol.Request, event *app.Event) {
			request.Attempt, request.Replaces, event.Failure = 2, protocol.SocketKey{}, errInjected
		},
	} {
		t.Run(name, func(t *testing.T) {
			test := newRebindTest(t)
			test.runOn(2, newOpenEvent(5, newTransferRequest(3, 1, 1)))
			event := newOpenEvent(8, newTransferRequest(4, 2, 5))
			edit(event.Input.Request, &event)
			effects := test.runOn(3, event)
			test.Equal([]protocol.OutputKind{protocol.OutputClose}, listOutputKinds(effects))
			test.Equal(protocol.SocketKey{Gateway: 3, ID: 8}, effects.Outputs[0].Socket)
			test.Empty(test.takeEvents())
			test.requireCarrier(protocol.SocketKey{Gateway: 2, ID: 5})
		})
	}
}

func TestClosedSessionIsNotTransferredAndRemembersItsAttempt(t *testing.T) {
	test := newRebindTest(t)
	test.runOn(2, newOpenEvent(5, newTransferRequest(3, 1, 1)))
	test.runOn(2, newCloseEvent(5))
	test.Equal([]protocol.OutputKind{protocol.OutputClose}, listOutputKinds(test.runOn(3, newOpenEvent(8, newTransferRequest(4, 2, 5)))))
	test.Equal([]protocol.OutputKind{protocol.OutputClose}, listOutputKinds(test.runOn(3, newOpenEvent(9, newTransferRequest(2, 0, 0)))))
	test.Equal(protocol.OutputAccept, test.runOn(3, newOpenEvent(10, newTransferRequest(5, 0, 0))).Outputs[0].Kind)
}

func TestSocketWithoutTheFeatureIsNotRebound(t *testing.T) {
	test := newSessionTest(t)
	request := newTransferRequest(2, 1, 1)
	request.Path = ""
	require.Equal(t, []protocol.OutputKind{protocol.OutputClose}, listOutputKinds(test.runEvent(newOpenEvent(2, request))))
}
