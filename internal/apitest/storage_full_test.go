package apitest_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func putValue(object roomd.Object) error { return object.Storage().Put("key", make([]byte, 1024)) }

func runOnFullStorage(t *testing.T, host *apptest.Host, event app.Event) []protocol.Output {
	t.Helper()
	event.IsStorageFull = true
	effects := host.RunTurn(event)
	require.False(t, app.NeedsSpace(effects.Writes))
	return effects.Outputs
}

func TestFullStorageRefusesOnlyTheSenderOfAWrite(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Session: "session"}))
	handler.onFrame = func(object roomd.Object, _ roomd.Socket) error { return putValue(object) }
	host.RunTurn(newFrameEvent(1, ""))

	closed := runOnFullStorage(t, host, newFrameEvent(1, ""))[0]
	require.Equal(t, protocol.CloseTryAgainLater, closed.Code)
	require.Contains(t, string(closed.Payload), "storage full")
	require.EqualValues(t, 1, closed.FrameCount, "the client must resend the refused frame")

	request := app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{}}}
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, putValue(root)
	}
	require.EqualValues(t, http.StatusInsufficientStorage, runOnFullStorage(t, host, request)[0].Status)
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, root.Delete()
	}
	require.EqualValues(t, http.StatusOK, runOnFullStorage(t, host, request)[0].Status)
}

func TestDeleteRunsPostponedCloseHandlersOnce(t *testing.T) {
	host, handler := newHost()
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return putValue(object) }
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	runOnFullStorage(t, host, newCloseEvent(1))
	handler.takeEvents()

	require.NoError(t, runRequest(host, handler, roomd.Object.Delete))
	require.Contains(t, handler.takeEvents(), "/ close ann 1000")
	require.Zero(t, host.AlarmTime)
}

func TestFullStoragePostponesEventsWithoutASender(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		must(object.StartTask("echo", nil))
		return object.SetAlarm(host.Now)
	}
	handler.onAlarm = putValue
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return putValue(object) }
	handler.onTaskResult = func(object roomd.Object, _ roomd.TaskResult) error { return putValue(object) }
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))

	runOnFullStorage(t, host, app.Event{Kind: app.EventAlarm})
	require.Greater(t, host.AlarmTime, host.Now.UnixMilli())
	runOnFullStorage(t, host, app.Event{Kind: app.EventTaskResult, TaskResult: host.Tasks[0](t.Context())})
	runOnFullStorage(t, host, newCloseEvent(1))
	handler.takeEvents()

	host.Now = host.Now.Add(time.Minute)
	for host.AlarmTime != 0 {
		host.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	events := handler.takeEvents()
	require.Len(t, events, 3)
	require.Equal(t, []string{"/ close ann 1000", "/ alarm 0"}, events[:2])
	require.Contains(t, events[2], "task echo")
}

func TestDeleteSucceedsOnFullStorageAfterAPostponedClose(t *testing.T) {
	host, handler := newHost()
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return putValue(object) }
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	runOnFullStorage(t, host, newCloseEvent(1))

	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, root.Delete()
	}
	request := app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{}}}
	require.EqualValues(t, http.StatusOK, runOnFullStorage(t, host, request)[0].Status)
}

func TestSessionResumesOnFullStorageAfterACloseHandlerThatWrites(t *testing.T) {
	for name, isCloseStored := range map[string]bool{"open socket": false, "stored close": true} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			host.RunTurn(newOpenEvent(1, protocol.Request{Session: "session"}))
			handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return putValue(object) }
			if isCloseStored {
				runOnFullStorage(t, host, newCloseEvent(1))
			}
			resume := newOpenEvent(2, protocol.Request{Session: "session", Resume: true})
			require.Equal(t, protocol.CloseTryAgainLater, runOnFullStorage(t, host, resume)[0].Code, "the store's budget is used up")

			resume.IsStorageFull, resume.AcceptsMigrations = true, true
			handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
				return object.Storage().Put("other", make([]byte, 1024))
			}
			require.Empty(t, host.RunTurn(resume).Writes, "OnOpen must not use the budget")

			handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
				require.Len(t, must(object.Storage().Get("key")), 1024, "OnClose precedes OnOpen")
				return nil
			}
			effects := host.RunTurn(resume)
			require.True(t, effects.Outputs[len(effects.Outputs)-1].Resumed)
			require.True(t, app.HasMigrationMarker(effects.Writes))
		})
	}
}
