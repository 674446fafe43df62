package apitest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRetryOfAFailedTaskIsNotReportedAsInterrupted(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) { must(root.StartTask("panic", nil)) })
		f.onTaskResult = func(object roomd.Object, result roomd.TaskResult) error {
			return getError(object.StartTask(result.Name, result.Input))
		}
		for range 3 {
			f.Equal(1, f.RunTasks())
			f.AdvanceClock(time.Minute)
			f.requireEvents("/ task panic() = , panic: injected failure")
		}
	})
}

// newHostWithTasks starts one task for each of inputs, in a room that restarts interrupted tasks.
func newHostWithTasks(inputs ...string) (*apptest.Host, *recorder) {
	host, handler := newHost()
	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		for _, input := range inputs {
			must(root.StartTask("echo", []byte(input)))
		}
		return nil
	}
	handler.onTaskResult = func(root roomd.Object, result roomd.TaskResult) error {
		if errors.Is(result.Err, roomd.ErrTaskInterrupted) {
			must(root.StartTask(result.Name, result.Input))
		}
		return nil
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	return host, handler
}

func TestTimeoutOfAReportDiscardsOnlyItsOwnTask(t *testing.T) {
	host, handler := newHostWithTasks("healthy", "hanging")
	host.CrashRoom()
	var events []string
	for range 10 {
		host.Now = time.UnixMilli(host.AlarmTime)
		var effects app.Effects
		require.NoError(t, host.Room.RunTurn(&app.Event{Kind: app.EventAlarm, Time: host.Now}, &effects))
		turnEvents := handler.takeEvents()
		events = append(events, turnEvents...)
		if len(turnEvents) > 0 && turnEvents[0] == "/ task echo(hanging) = , roomd: task interrupted" {
			// After a timeout, the host discards the turn's effects and its instance.
			host.ReloadRoom()
			host.RunTurn(app.Event{Kind: app.EventAlarm, Failure: errInjected})
		} else {
			host.Store.ApplyWrites(effects.Writes)
			host.AlarmTime = effects.AlarmTime
		}
	}
	require.Equal(t, []string{
		"/ task echo(healthy) = , roomd: task interrupted",
		"/ task echo(hanging) = , roomd: task interrupted",
		"/ task echo(healthy) = , roomd: task interrupted",
	}, events)
}

func TestResultOfADiscardedInstanceIsNotTakenForThatOfTheRetry(t *testing.T) {
	host, handler := newHostWithTasks("x")
	lateResult := host.Tasks[0](t.Context())
	host.ReloadRoom()
	host.Now = host.Now.Add(time.Minute)
	host.RunTurn(app.Event{Kind: app.EventAlarm})
	host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: lateResult})
	host.Now = host.Now.Add(time.Minute)
	host.RunTurn(app.Event{Kind: app.EventAlarm})
	require.Equal(t, []string{"/ task echo(x) = , roomd: task interrupted"}, handler.takeEvents())
	host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: host.Tasks[0](t.Context())})
	require.Equal(t, []string{"/ task echo(x) = x!, <nil>"}, handler.takeEvents())
}
