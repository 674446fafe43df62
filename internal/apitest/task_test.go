package apitest_test

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestRunningTaskGetsOneResult(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) {
			f.NotEqual(must(ensurePath(root, "a").StartTask("echo", []byte("x"))), must(root.StartTask("panic", nil)))
			f.ErrorContains(getError(root.StartTask("unknown", nil)), `task "unknown"`)
		})
		f.Hibernate()
		f.AdvanceClock(time.Minute)
		f.requireEvents()
		f.Equal(2, f.RunTasks())
		f.Crash()
		f.AdvanceClock(time.Minute)
		f.requireEvents("/a task echo(x) = x!, <nil>", "/ task panic() = , panic: injected failure")
	})
}

func TestNextOwnerIsToldOfInterruptedTasksWithoutAnyClient(t *testing.T) {
	for _, changeOwner := range []func(*roomtest.Room){(*roomtest.Room).Move, (*roomtest.Room).Crash} {
		runInAllModes(t, func(f *fixture) {
			f.runTurn(func(root roomd.Object) {
				must(root.StartTask("echo", []byte("1")))
				must(ensurePath(root, "a").StartTask("echo", []byte("2")))
			})
			f.onTaskResult = func(object roomd.Object, result roomd.TaskResult) error {
				if errors.Is(result.Err, roomd.ErrTaskInterrupted) {
					return getError(object.StartTask(result.Name, result.Input))
				}
				return nil
			}
			f.AdvanceClock(time.Minute)
			changeOwner(f.Room)
			f.AdvanceClock(2 * time.Second)
			f.requireEvents("/ task echo(1) = , roomd: task interrupted", "/a task echo(2) = , roomd: task interrupted")
			f.RunTasks()
			f.AdvanceClock(time.Minute)
			f.requireEvents("/ task echo(1) = 1!, <nil>", "/a task echo(2) = 2!, <nil>")
		})
	}
}

func TestTaskIsReportedOnceEvenIfItsHandlerFailsOrItsResultIsLate(t *testing.T) {
	host, handler := newHost()
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return getError(root.StartTask("echo", nil)) }
	handler.onTaskResult = func(roomd.Object, roomd.TaskResult) error { return errInjected }
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	runTask := func() app.Event {
		return app.Event{Kind: app.EventTaskResult, TaskResult: host.RunTurn(newFrameEvent(1, "")).Tasks[0](t.Context())}
	}
	host.RunTurn(runTask())
	lateResult := runTask()
	host.ReloadRoom()
	host.Now = host.Now.Add(time.Minute)
	for _, event := range []app.Event{{Kind: app.EventAlarm}, lateResult, {Kind: app.EventAlarm}} {
		host.RunTurn(event)
	}
	require.Equal(t, []string{"/ task echo() = !, <nil>", "/ task echo() = , roomd: task interrupted"}, handler.takeEvents())
	require.Zero(t, host.AlarmTime)
}

func TestPrunedRoomReusesNoTaskID(t *testing.T) {
	var ids []uint64
	for epoch := range protocol.Epoch(2) {
		host, handler := newHost()
		host.Epoch = epoch
		host.CrashRoom()
		handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
			ids = append(ids, must(root.StartTask("echo", nil)))
			return nil
		}
		host.RunTurn(newOpenEvent(1, protocol.Request{}))
		host.RunTurn(newFrameEvent(1, ""))
	}
	require.Less(t, ids[0], ids[1])
}

func TestOnlyTheRetryOfAFailedTaskKeepsItsID(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		var firstID uint64
		f.runTurn(func(root roomd.Object) { firstID = must(root.StartTask("echo", []byte("1"))) })
		var startedIDs []uint64
		startTask := func(object roomd.Object, input string) {
			startedIDs = append(startedIDs, must(object.StartTask("echo", []byte(input))))
		}
		f.onTaskResult = func(object roomd.Object, result roomd.TaskResult) error {
			if result.Err != nil {
				startTask(ensurePath(object, "a"), "1")
				startTask(object, "2")
				f.Equal(firstID, must(object.StartTask(result.Name, result.Input)))
			}
			if result.ID == firstID {
				startTask(object, "1")
			}
			return nil
		}
		f.Crash()
		f.AdvanceClock(2 * time.Second)
		f.RunTasks()
		f.Len(startedIDs, 4, "the retry's result has the first ID")
		f.IsIncreasing(append([]uint64{firstID}, startedIDs...))
	})
}

func TestTasksOfNamesakesInTwoRootTypesHaveDifferentIdempotencyKeys(t *testing.T) {
	var keys []string
	tasks := map[string]roomd.TaskFunc{"charge": func(_ context.Context, task roomd.Task) ([]byte, error) {
		keys = append(keys, task.RoomType+"/"+task.RoomID)
		return nil, nil
	}}
	for _, typeName := range []string{"order", "invoice"} {
		handler := newRecorder()
		handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
			return getError(ensurePath(root, "child").StartTask("charge", nil))
		}
		rootType := handler.newType()
		rootType.Name, rootType.ChildTypes[0].Tasks = typeName, tasks
		host := apptest.NewHost(must(roomd.NewApplication(rootType)), protocol.RoomID(typeName+"/42"), slog.New(slog.DiscardHandler))
		host.RunTurn(newOpenEvent(1, protocol.Request{})).Tasks[0](t.Context())
	}
	require.Equal(t, []string{"order/42", "invoice/42"}, keys)
}
