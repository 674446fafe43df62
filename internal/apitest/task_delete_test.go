package apitest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// runInFrame runs body as the handler of a frame of socket 1.
func runInFrame(host *apptest.Host, handler *recorder, isStorageFull bool, body func(root roomd.Object) error) {
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return body(root) }
	event := newFrameEvent(1, "")
	event.IsStorageFull = isStorageFull
	host.RunTurn(event)
}

func isTextStored(host *apptest.Host, text string) (isFound bool) {
	host.Store.Keys.Scan(func(key, value string) bool {
		isFound = strings.Contains(key, text) || strings.Contains(value, text)
		return !isFound
	})
	return isFound
}

func TestDeleteRemovesOnlyTheTaskInputsOfItsSubtree(t *testing.T) {
	for _, isStorageFull := range []bool{false, true} {
		t.Run(fmt.Sprint("isStorageFull=", isStorageFull), func(t *testing.T) {
			host, handler := newHost()
			host.RunTurn(newOpenEvent(1, protocol.Request{}))
			runInFrame(host, handler, false, func(root roomd.Object) error {
				must(ensurePath(root, "a").StartTask("echo", []byte("secret 1")))
				must(root.StartTask("echo", []byte("root input")))
				must(ensurePath(root, "b").StartTask("echo", []byte("sibling input")))
				return ensurePath(root, "c").Delete()
			})
			runInFrame(host, handler, false, func(root roomd.Object) error {
				return getError(ensurePath(root, "a", "nested").StartTask("echo", []byte("secret 2")))
			})
			runInFrame(host, handler, isStorageFull, func(root roomd.Object) error { return ensurePath(root, "a").Delete() })
			require.False(t, isTextStored(host, "secret"))

			runInFrame(host, handler, false, func(root roomd.Object) error {
				ensurePath(root, "a", "nested")
				return nil
			})
			handler.takeEvents()
			host.CrashRoom()
			host.Now = host.Now.Add(time.Minute)
			for range 5 {
				host.RunTurn(app.Event{Kind: app.EventAlarm})
			}
			require.Equal(t, []string{
				"/ task echo(root input) = , roomd: task interrupted", "/b task echo(sibling input) = , roomd: task interrupted",
			}, handler.takeEvents())
			require.Zero(t, host.AlarmTime)
		})
	}
}

func TestDeletedRoomStoresNoApplicationData(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(root roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		require.NoError(t, socket.SetTags("secret tag"))
		require.NoError(t, socket.SetAttachment([]byte("secret attachment")))
		require.NoError(t, ensurePath(root, "secret name").SetAlarm(host.Now.Add(time.Hour)))
		return getError(root.StartTask("echo", []byte("secret 1")))
	}
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
		return getError(root.StartTask("echo", []byte("secret 2")))
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "secret subject", Session: "secret session"}))
	require.True(t, isTextStored(host, "secret 1"))
	runInFrame(host, handler, false, roomd.Object.Delete)
	require.False(t, isTextStored(host, "secret"))

	handler.onOpen = func(roomd.Object, roomd.Socket, *roomd.Request) error { return nil }
	host.RunTurn(newOpenEvent(2, protocol.Request{}))
	handler.takeEvents()
	require.Len(t, host.Tasks, 2)
	for index, task := range host.Tasks {
		outcome := task(t.Context())
		require.Contains(t, fmt.Sprintf("%x", outcome), fmt.Sprintf("%x", fmt.Sprintf("secret %d!", index+1)), "the function gets its original input")
		host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: outcome})
	}
	require.Empty(t, handler.takeEvents(), "the successor gets no result")
}

func TestRolledBackDeleteKeepsTheTaskInput(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	runInFrame(host, handler, false, func(root roomd.Object) error { return getError(root.StartTask("echo", []byte("secret"))) })
	runInFrame(host, handler, false, func(root roomd.Object) error {
		require.NoError(t, root.Delete())
		return errInjected
	})
	require.True(t, isTextStored(host, "secret"))
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	runInFrame(host, handler, false, roomd.Object.Delete)
	require.False(t, isTextStored(host, "secret"))
}
