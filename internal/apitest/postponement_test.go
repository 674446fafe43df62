package apitest_test

import (
	"bytes"
	"log/slog"
	"runtime"
	"sort"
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

func TestFullStorageDoesNotRepeatAFinishedTask(t *testing.T) {
	host, handler := newHost()
	handler.onTaskResult = func(root roomd.Object, result roomd.TaskResult) error {
		if result.Err != nil {
			return getError(root.StartTask(result.Name, result.Input))
		}
		return root.Storage().Put("result", bytes.Repeat(result.Output, 1000))
	}
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return getError(root.StartTask("echo", []byte("sent"))) }))
	host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: host.Tasks[0](t.Context()), IsStorageFull: true})
	for range 3 {
		host.Now = time.UnixMilli(host.AlarmTime)
		host.RunTurn(app.Event{Kind: app.EventAlarm, IsStorageFull: true})
	}
	require.False(t, isTextStored(host, "sent!"))
	runTimers(t, host, time.Minute)
	require.True(t, isTextStored(host, "sent!"))
	require.Len(t, host.Tasks, 1)
	require.Zero(t, host.AlarmTime)
}

func TestOverdueOutputDoesNotReportItsTaskAsInterrupted(t *testing.T) {
	var emitError error
	host := newEmittingHost(func(task roomd.Task) error {
		emitError = task.Emit(nil)
		return nil
	})
	run := app.NewTaskRun(t.Context(), host.RunTurn(newFrameEvent(1, "")).Tasks[0])
	event := run.RunStep()
	event.Migrations = &app.MigrationPlan{IsOverdue: true}
	host.RunTurn(event)
	run.RunStep()
	require.ErrorContains(t, emitError, "could not run")
	require.NotErrorIs(t, emitError, roomd.ErrTaskInterrupted)
}

func TestTimeoutOfAnAlarmConsumesNoOtherTimer(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "guest"}))
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return root.SetAlarm(host.Now) }))
	handler.onAlarm = func(roomd.Object) error {
		runtime.Goexit()
		return nil
	}
	app.RunOnNewGoroutine(func() { host.RunTurn(app.Event{Kind: app.EventAlarm}) })
	interruption := app.NewInterruptionError(errInjected, host.Needs)
	host.ReloadRoom()
	handler.takeEvents()

	// Before the host reports that interruption, another event stores a close, which is due earlier.
	frame := newFrameEvent(1, "")
	frame.Failure = errInjected
	host.RunTurn(frame)
	host.RunTurn(app.Event{Kind: app.EventAlarm, Failure: interruption})
	handler.onAlarm = func(roomd.Object) error { return nil }
	runTimers(t, host, time.Minute)
	require.Equal(t, []string{"/ close guest 1011", "/ alarm 1"}, handler.takeEvents())
}

func TestOldMessageStillWaitsForABuildWithOnMessage(t *testing.T) {
	application := must(roomd.NewApplication(newMessageType(messageSender{})))
	h := messageHost{apptest.NewHost(application, "box/b", slog.New(slog.DiscardHandler)), t}
	first, second := newDelivery(1, 0, ""), newDelivery(2, 0, "")
	first.Message.SendTime = h.Now.Add(-2 * roomd.MessageHandlerTimeout).UnixMilli()
	second.Message.SendTime = first.Message.SendTime
	h.requireOutcome(first, protocol.MessageRetry, false)
	h.Now = h.Now.Add(roomd.MessageHandlerTimeout - time.Second)
	h.CrashRoom()
	h.requireOutcome(first, protocol.MessageRetry, false)
	h.Now = h.Now.Add(time.Second)
	h.requireOutcome(first, protocol.MessageRejected, false)
	h.requireOutcome(second, protocol.MessageRejected, false)
}

func TestCopyDoesNotReplaceARootThatAwaitsOnClose(t *testing.T) {
	w := new(copyWorld)
	room, faulty := roomtest.New(t, w.newType()), w.newType()
	target := room.AddRoom(w.newType(), "b")
	client := target.Connect()
	faulty.New = func(roomd.Object) (roomd.Handler, error) { return nil, errInjected }
	target.Deploy(faulty)
	client.Close(roomd.CloseNormal, "")
	require.NotEmpty(t, target.TakeFailures())
	target.Deploy(w.newType())
	runCommands(room, ":k=1 :copy=box/b")
	w.requireResult(t, "box/b", roomd.ErrTargetExists)
	room.AdvanceClock(time.Minute)
	require.Contains(t, w.events, "b/ close")
}

func TestRoomAtItsStorageLimitCanBeCopiedUnderALongerEpoch(t *testing.T) {
	w := new(copyWorld)
	limited := w.newType()
	limited.MaxStorageSize = 1 << 20
	room := roomtest.New(t, limited)
	target := room.AddRoom(limited, "b")
	for range 200 {
		target.Crash()
	}
	runCommands(room, ":fill=15")
	sort.Search(64<<10, func(size int) bool { // The last value that fits is the largest.
		return strings.Contains(runCommands(room, ":k="+strings.Repeat("x", size)), "limit exceeded")
	})
	runCommands(room, ":copy=box/b")
	w.requireResult(t, "box/b", nil)
}
