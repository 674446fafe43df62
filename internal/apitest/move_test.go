package apitest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestMoveConstructsTheSourcesInstancesBeforeAnyEvent(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) {
		must(roomd.GetInstance[*recorder](ensurePath(root, "a", "b")))
	})
	f.Move()
	expected := map[string]int{"": 2, "a/b": 2}
	f.Equal(expected, f.constructionCount)
	f.runTurn(func(root roomd.Object) {
		must(roomd.GetInstance[*recorder](ensurePath(root, "a", "b")))
	})
	f.Equal(expected, f.constructionCount)
}

func TestSpeculativeConstructionIsDiscardedUnlessItOnlyReadsTheCache(t *testing.T) {
	for name, onNew := range map[string]func(roomd.Object) error{
		"write":     func(root roomd.Object) error { return root.Storage().Put("key", []byte("value")) },
		"broadcast": func(root roomd.Object) error { return root.Broadcast(roomd.Text("constructed")) },
		"alarm":     func(root roomd.Object) error { return root.SetAlarm(root.Now()) },
		"task":      func(root roomd.Object) error { return getError(root.StartTask("echo", nil)) },
	} {
		host, handler := newHost()
		host.RunTurn(newOpenEvent(1, protocol.Request{}))
		objects := host.Room.ListInstances()
		handler.onNew = onNew
		host.MoveRoom()
		require.Empty(t, host.Room.ListInstances(), name)

		effects := host.RunTurn(app.Event{Kind: app.EventConstruct, Object: objects[0]})
		require.Positive(t, len(effects.Writes)+len(effects.Outputs), name)
		require.Equal(t, objects, host.Room.ListInstances(), name)
	}

	host, _ := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	objects := host.Room.ListInstances()
	host.CrashRoom()
	host.RunTurn(app.Event{Kind: app.EventConstructSpeculatively, Object: objects[0]})
	require.Zero(t, host.Store.LoadCount)
	require.Empty(t, host.Room.ListInstances())
	require.Empty(t, host.RunTurn(newFrameEvent(1, "")).Outputs)
	require.Equal(t, objects, host.Room.ListInstances())
}

func TestImportedWritesDiscardInstancesUnlessTheyOnlyCountFrames(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Session: "session"}))
	host.MoveRoom()
	target := host.Room
	host.Room = nil // The source is a room that MoveRoom has not closed.
	host.ReloadRoom()

	counted := host.RunTurn(newFrameEvent(1, "")).Writes
	require.NotEmpty(t, counted)
	target.ImportWrites(counted)
	require.Len(t, target.ListInstances(), 1)

	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return root.Storage().Put("key", []byte("value")) }
	target.ImportWrites(host.RunTurn(newFrameEvent(1, "")).Writes)
	require.Empty(t, target.ListInstances())
}
