package apitest_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// FuzzEffectsDoNotDependOnMemory runs a random application on random events twice,
// once with its memory discarded at random turn boundaries.
func FuzzEffectsDoNotDependOnMemory(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 1))
		undisturbed := runRandomRoom(t, seed, func(*apptest.Host) {})
		require.Equal(t, undisturbed, runRandomRoom(t, seed, func(host *apptest.Host) {
			[]func(){host.ReloadRoom, host.MoveRoom, host.CrashRoom, host.Room.EvictIdle}[min(3, random.IntN(8))]()
		}))
	})
}

// randomRoom is an application whose handlers call random operations on random objects.
type randomRoom struct {
	t       *testing.T
	host    *apptest.Host
	random  *rand.Rand
	disturb func(*apptest.Host)
	outputs []protocol.Output
	isOpen  map[protocol.SocketKey]bool
	// closeBalance is the number of committed opens minus that of committed close handlers.
	closeBalance int
}

func runRandomRoom(t *testing.T, seed uint64, disturb func(*apptest.Host)) []protocol.Output {
	var log strings.Builder
	handler := newRecorder()
	host := apptest.NewHost(must(roomd.NewApplication(handler.newType())), "root/test", slog.New(slog.NewTextHandler(&log, nil)))
	r := &randomRoom{t: t, host: host, random: rand.New(rand.NewPCG(seed, 0)), disturb: disturb, isOpen: map[protocol.SocketKey]bool{}}
	r.installHandlers(handler)
	for socket := range protocol.SocketID(60) {
		r.runEvents(socket + 1)
	}
	for repeat := true; repeat; {
		repeat = r.runEvent(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1})
	}
	require.Zero(t, r.closeBalance)

	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return root.Delete() }
	r.runEvent(newOpenEvent(1000, protocol.Request{}))
	for host.Now = host.Now.Add(time.Hour); host.AlarmTime != 0 && host.AlarmTime <= host.Now.UnixMilli(); {
		r.runEvent(app.Event{Kind: app.EventAlarm})
	}
	for host.AlarmTime != 0 { // A session's grace period must pass under one owner.
		host.Now = time.UnixMilli(host.AlarmTime)
		host.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	require.Equal(t, 1, host.Store.Keys.Len(), "a deleted room keeps only its record")
	for line := range strings.Lines(log.String()) {
		require.Contains(t, line, `error="injected failure"`)
	}
	return r.outputs
}

func (r *randomRoom) installHandlers(handler *recorder) {
	handler.onAlarm = func(object roomd.Object) error {
		if r.runOperations(object); r.random.IntN(10) == 0 {
			return errInjected
		}
		return nil
	}
	handler.onFrame = func(object roomd.Object, _ roomd.Socket) error { return handler.onAlarm(object) }
	handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return handler.onAlarm(object) }
	handler.onChildOpen = func(parent roomd.Object, name string) error {
		ensurePath(parent, name)
		return handler.onAlarm(parent)
	}
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error {
		defer r.runOperations(object)
		return object.Broadcast(roomd.Text("closed"))
	}
}

func (r *randomRoom) chooseOne(choices ...string) string { return choices[r.random.IntN(len(choices))] }

func (r *randomRoom) runEvents(newSocket protocol.SocketID) {
	chooseSocket := func() protocol.SocketID { return newSocket - protocol.SocketID(r.random.IntN(min(8, int(newSocket)))) }
	r.host.Now = r.host.Now.Add(time.Second)
	r.runEvent(newOpenEvent(newSocket, protocol.Request{Path: r.chooseOne("", "a", "b", "a/b"), Session: r.chooseOne("", "", "1", "2")}))
	r.runEvent(newFrameEvent(chooseSocket(), ""))
	r.runEvent(app.Event{Kind: app.EventAlarm})
	if r.random.IntN(3) == 0 {
		r.runEvent(newCloseEvent(chooseSocket()))
	}
}

func (r *randomRoom) runEvent(event app.Event) (repeat bool) {
	r.disturb(r.host)
	effects := r.host.RunTurn(event)
	for _, output := range effects.Outputs {
		switch output.Kind {
		case protocol.OutputAccept:
			r.isOpen[output.Socket] = true
			r.closeBalance++
		case protocol.OutputSend, protocol.OutputSetTags, protocol.OutputClearPresence:
			require.True(r.t, r.isOpen[output.Socket], "%+v", output)
			r.isOpen[output.Socket] = output.Kind != protocol.OutputClearPresence
		case protocol.OutputBroadcast:
			r.closeBalance -= strings.Count(string(output.Payload), "closed")
		}
	}
	r.outputs = append(r.outputs, effects.Outputs...)
	return effects.Repeat
}

func (r *randomRoom) runOperations(object roomd.Object) {
	for range r.random.IntN(5) {
		if parent, err := object.GetParent(); err == nil && r.random.IntN(4) == 0 {
			object = parent
		}
		if err := r.runOperation(object, r.chooseOne("a", "b")); err != nil {
			require.ErrorIs(r.t, err, roomd.ErrStaleHandle)
		}
	}
}

func (r *randomRoom) runOperation(object roomd.Object, name string) error {
	sockets, err := collectValues(object.ListSockets(r.chooseOne("", name)))
	if err != nil {
		return err
	}
	switch choice := r.random.IntN(30); {
	case choice < 1:
		return object.Delete()
	case choice < 3:
		return object.Abort()
	case choice < 7:
		return object.SetAlarm(object.Now().Add(time.Duration(r.random.IntN(5)) * time.Second))
	case choice < 10:
		return object.Storage().Put(name, nil)
	case choice < 12:
		return object.Storage().DeleteRange(roomd.Range{Start: name})
	case choice < 15:
		return getError(object.EnsureChild("node", name))
	case choice < 20 || len(sockets) == 0:
		children := must(collectValues(object.ListChildren(roomd.Range{})))
		return object.Broadcast(roomd.Text(fmt.Sprint(listKeys(object, roomd.Range{}), children, must(object.GetAlarm()), len(sockets))))
	case choice < 22:
		return sockets[0].Close(4000, "")
	default:
		socket := sockets[r.random.IntN(len(sockets))]
		state := fmt.Sprint(must(socket.GetTags()), string(must(socket.GetAttachment())))
		return errors.Join(socket.Send(roomd.Text(state)), socket.SetTags(name), socket.SetAttachment([]byte(name)))
	}
}
