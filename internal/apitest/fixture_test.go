package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

var errInjected = errors.New("injected failure")

// recorder is a handler that records its events, and then runs a function that the test sets.
type recorder struct {
	roomd.BaseHandler
	events            []string
	constructionCount map[string]int // by path
	onNew             func(roomd.Object) error
	onOpen            func(roomd.Object, roomd.Socket, *roomd.Request) error
	onChildOpen       func(roomd.Object, string) error
	onFrame           func(roomd.Object, roomd.Socket) error
	onClose           func(roomd.Object, roomd.Socket) error
	onAlarm           func(roomd.Object) error
	onTaskResult      func(roomd.Object, roomd.TaskResult) error
	onRequest         func(roomd.Object, *roomd.Request) (roomd.Response, error)
}

// newType returns a root type, with the child types "node" and "leaf", whose objects all share r.
func (r *recorder) newType() *roomd.Type {
	construct := func(object roomd.Object) (roomd.Handler, error) {
		r.constructionCount[object.Path()]++
		return r, r.onNew(object)
	}
	tasks := map[string]roomd.TaskFunc{
		"echo":  func(_ context.Context, task roomd.Task) ([]byte, error) { return append(task.Input, '!'), nil },
		"panic": func(context.Context, roomd.Task) ([]byte, error) { panic(errInjected) },
	}
	children := []*roomd.Type{{Name: "node", New: construct, Tasks: tasks}, {Name: "leaf", New: construct}}
	return &roomd.Type{Name: "root", New: construct, Tasks: tasks, ChildTypes: children}
}

func newRecorder() *recorder {
	return &recorder{
		constructionCount: map[string]int{},
		onNew:             func(roomd.Object) error { return nil },
		onOpen:            func(roomd.Object, roomd.Socket, *roomd.Request) error { return nil },
		onChildOpen:       func(roomd.Object, string) error { return nil },
		onFrame:           func(roomd.Object, roomd.Socket) error { return nil },
		onClose:           func(roomd.Object, roomd.Socket) error { return nil },
		onAlarm:           func(roomd.Object) error { return nil },
		onTaskResult:      func(roomd.Object, roomd.TaskResult) error { return nil },
	}
}

func (r *recorder) recordEvent(object roomd.Object, format string, arguments ...any) {
	r.events = append(r.events, "/"+object.Path()+" "+fmt.Sprintf(format, arguments...))
}

func (r *recorder) takeEvents() (events []string) {
	events, r.events = r.events, nil
	return events
}

func (r *recorder) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return r.onOpen(object, socket, request)
}

func (r *recorder) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	return r.onChildOpen(object, name)
}

func (r *recorder) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if len(frame.Data) > 0 {
		r.recordEvent(object, "frame %s", frame.Data)
	}
	return r.onFrame(object, socket)
}

func (r *recorder) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	r.recordEvent(object, "close %s %d", socket.Subject(), status.Code)
	return r.onClose(object, socket)
}

func (r *recorder) OnAlarm(object roomd.Object, alarm roomd.Alarm) error {
	r.recordEvent(object, "alarm %d", alarm.RetryCount)
	return r.onAlarm(object)
}

func (r *recorder) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	r.recordEvent(object, "task %s(%s) = %s, %.23v", result.Name, result.Input, result.Output, result.Err)
	return r.onTaskResult(object, result)
}

func (r *recorder) OnRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	return r.onRequest(object, request)
}

// fixture is a room of a recorder's type.
type fixture struct {
	*require.Assertions
	*roomtest.Room
	*recorder
}

// newFixture returns a room that only the test disturbs.
func newFixture(t *testing.T) *fixture {
	handler := newRecorder()
	return &fixture{require.New(t), roomtest.New(t, handler.newType()), handler}
}

// runInAllModes runs test undisturbed and across hibernation, moves and crashes.
func runInAllModes(t *testing.T, test func(f *fixture)) {
	t.Helper()
	handler := newRecorder()
	roomtest.Run(t, handler.newType(), func(t *testing.T, room *roomtest.Room) {
		*handler = *newRecorder()
		test(&fixture{require.New(t), room, handler})
		require.Empty(t, room.TakeFailures())
	})
}

// tryTurn runs body as a turn of the root, and returns the turn's failure.
func (f *fixture) tryTurn(body func(root roomd.Object) error) error {
	f.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) { return roomd.Response{}, body(root) }
	f.SendRequest(roomd.Request{})
	return errors.Join(f.TakeFailures()...)
}

func (f *fixture) runTurn(body func(root roomd.Object)) {
	f.NoError(f.tryTurn(func(root roomd.Object) error {
		body(root)
		return nil
	}))
}

// runFrame runs body as the handler of a frame from client.
func (f *fixture) runFrame(client *roomtest.Client, body func(roomd.Object, roomd.Socket) error) {
	previous := f.onFrame
	f.onFrame = body
	client.SendText("")
	f.onFrame = previous
}

func (f *fixture) connectAs(subject, path string) *roomtest.Client {
	return f.ConnectWith(roomd.Request{Subject: subject, Path: path})
}

func (f *fixture) requireEvents(expected ...string) { f.Equal(expected, f.takeEvents()) }

// must panics on an error, which fails the turn and so the test.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func getError[T any](_ T, err error) error { return err }

func collectValues[T any](sequence iter.Seq2[T, error]) (values []T, err error) {
	for value, err := range sequence {
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func listKeys(object roomd.Object, keys roomd.Range) (result []string) {
	for _, entry := range must(collectValues(object.Storage().List(keys))) {
		result = append(result, entry.Key)
	}
	return result
}

func listSubjects(object roomd.Object, tag string) (subjects []string) {
	for _, socket := range must(collectValues(object.ListSockets(tag))) {
		subjects = append(subjects, socket.Subject())
	}
	return subjects
}

func ensurePath(object roomd.Object, names ...string) roomd.Object {
	for _, name := range names {
		object = must(object.EnsureChild("node", name))
	}
	return object
}

// newHost returns a room for tests that need events or effects that roomtest hides.
func newHost() (*apptest.Host, *recorder) {
	handler := newRecorder()
	return apptest.NewHost(must(roomd.NewApplication(handler.newType())), "root/test", slog.New(slog.DiscardHandler)), handler
}

func newOpenEvent(socket protocol.SocketID, request protocol.Request) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: socket, Request: &request}}
}

func newFrameEvent(socket protocol.SocketID, text string) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Socket: socket, Payload: []byte(text)}}
}

func newCloseEvent(socket protocol.SocketID) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventClose, Socket: socket, Code: 1000}}
}
