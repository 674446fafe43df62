package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// outputRecorder broadcasts the outputs and results of its task. The frame "delete" deletes the room, and any other starts the task.
type outputRecorder struct{ roomd.BaseHandler }

func (outputRecorder) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	if string(frame.Data) == "delete" {
		return room.Delete()
	}
	return getError(room.StartTask("emit", nil))
}

func (outputRecorder) OnTaskOutput(room roomd.Object, output roomd.TaskOutput) error {
	err := room.Broadcast(roomd.Frame{Data: output.Data})
	if string(output.Data) == "fail" {
		return errInjected
	}
	return err
}

func (outputRecorder) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	return room.Broadcast(roomd.Text(fmt.Sprint("result: ", result.Err)))
}

func newEmittingType(run func(roomd.Task) error) *roomd.Type {
	return &roomd.Type{
		Name: "root", New: func(roomd.Object) (roomd.Handler, error) { return outputRecorder{}, nil },
		Tasks: map[string]roomd.TaskFunc{"emit": func(_ context.Context, task roomd.Task) ([]byte, error) { return nil, run(task) }},
	}
}

func startEmittingRoom(t *testing.T, run func(roomd.Task) error) (*roomtest.Room, *roomtest.Client) {
	room := roomtest.New(t, newEmittingType(run))
	client := room.Connect()
	client.SendText("start")
	return room, client
}

func TestOutputsArriveInOrderBeforeTheResult(t *testing.T) {
	roomType := newEmittingType(func(task roomd.Task) (err error) {
		for buffer := []byte("a"); buffer[0] <= 'c' && err == nil; buffer[0]++ {
			err = task.Emit(buffer)
		}
		return err
	})
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		client := room.Connect()
		client.SendText("start")
		require.False(t, room.StepTask())
		require.Equal(t, []string{"a"}, client.ReceiveText())
		require.Equal(t, 1, room.RunTasks())
		require.Equal(t, []string{"b", "c", "result: <nil>"}, client.ReceiveText())
	})
}

func TestConcurrentEmitsPrecedeTheResult(t *testing.T) {
	var finishedTask roomd.Task
	room, client := startEmittingRoom(t, func(task roomd.Task) error {
		var group sync.WaitGroup
		errs := make([]error, 50)
		for index := range errs {
			group.Go(func() { errs[index] = task.Emit(fmt.Append(nil, index)) })
		}
		group.Wait()
		finishedTask = task
		return errors.Join(errs...)
	})
	room.RunTasks()
	messages := client.ReceiveText()
	require.Len(t, messages, 51)
	require.Equal(t, "result: <nil>", messages[50])
	require.ErrorIs(t, finishedTask.Emit(nil), roomd.ErrTaskInterrupted)
	require.ErrorContains(t, roomd.Task{}.Emit(nil), "roomtest")
}

func TestEmitReturnsTheErrorOfAnOutputThatWasNotHandled(t *testing.T) {
	var errs []error
	room, client := startEmittingRoom(t, func(task roomd.Task) error {
		for _, data := range []string{string(make([]byte, roomd.MaxEmitSize+1)), "fail", "handled", "orphaned"} {
			errs = append(errs, task.Emit([]byte(data)))
		}
		return nil
	})
	room.StepTask()
	room.StepTask()
	require.Equal(t, []string{"handled"}, client.ReceiveText())
	client.SendText("delete")
	successorClient := room.Connect()
	room.RunTasks()
	require.Empty(t, successorClient.ReceiveText())
	for index, expected := range []error{roomd.ErrLimitExceeded, errInjected, nil, roomd.ErrNotFound} {
		require.ErrorIs(t, errs[index], expected)
	}
}

func TestCrashEndsAWaitingEmit(t *testing.T) {
	emitError := make(chan error, 1)
	room, client := startEmittingRoom(t, func(task roomd.Task) error {
		emitError <- errors.Join(task.Emit([]byte("a")), task.Emit([]byte("b")))
		return nil
	})
	room.StepTask()
	room.Crash()
	require.ErrorIs(t, <-emitError, roomd.ErrTaskInterrupted)
	room.AdvanceClock(2 * time.Second)
	require.Equal(t, []string{"a", "result: roomd: task interrupted"}, client.ReceiveText())
}

func newEmittingHost(run func(roomd.Task) error) *apptest.Host {
	host := apptest.NewHost(must(roomd.NewApplication(newEmittingType(run))), "root/test", slog.New(slog.DiscardHandler))
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	return host
}

// A turn that times out replaces the room's value, and the host keeps the task's events.
func TestOutputOfADiscardedRoomIsNotDelivered(t *testing.T) {
	for _, failure := range []error{nil, errInjected} {
		var emitError error
		host := newEmittingHost(func(task roomd.Task) error {
			emitError = task.Emit([]byte("stale"))
			return nil
		})
		run := app.NewTaskRun(t.Context(), host.RunTurn(newFrameEvent(1, "")).Tasks[0])
		event := run.RunStep()
		require.Len(t, host.RunTurn(event).Outputs, 1, "a later turn of the batch discards these effects")
		host.ReloadRoom()
		event.Failure = failure
		require.Empty(t, host.RunTurn(event).Outputs)
		run.RunStep()
		require.ErrorIs(t, emitError, roomd.ErrTaskInterrupted)
	}
}

func TestTaskOfARoomThatIsAboutToMoveStartsOnce(t *testing.T) {
	startEvent := newFrameEvent(1, "")
	startEvent.IsAboutToMove = true
	for name, test := range map[string]struct {
		changeOwner func(*apptest.Host)
		isStarted   bool
	}{
		"failed move": {func(*apptest.Host) {}, true},
		"move":        {(*apptest.Host).MoveRoom, true},
		"crash":       {(*apptest.Host).CrashRoom, true},
		"restore": {func(host *apptest.Host) {
			host.Epoch += 1_000_000
			host.History = &protocol.RoomHistory{RestoreEpoch: host.Epoch}
			host.CrashRoom()
		}, false},
		"restore of other rooms": {func(host *apptest.Host) { host.Epoch = protocol.MinClockEpoch; host.CrashRoom() }, true},
	} {
		t.Run(name, func(t *testing.T) {
			host := newEmittingHost(func(roomd.Task) error { return nil })
			require.Empty(t, host.RunTurn(startEvent).Tasks)
			require.Equal(t, 250*time.Millisecond, time.UnixMilli(host.AlarmTime).Sub(host.Now))
			test.changeOwner(host)
			runCheck := func() *app.Effects {
				host.Now = time.UnixMilli(host.AlarmTime)
				return host.RunTurn(app.Event{Kind: app.EventAlarm})
			}
			if test.isStarted {
				require.Len(t, runCheck().Tasks, 1)
				require.Empty(t, runCheck().Tasks)
				require.Len(t, host.RunTurn(startEvent).Tasks, 1, "the room must wait for the first task anyway")
				host.CrashRoom()
			}
			effects := runCheck()
			require.Empty(t, effects.Tasks)
			require.Equal(t, "result: roomd: task interrupted", string(effects.Outputs[0].Payload))
		})
	}

	host := newEmittingHost(func(roomd.Task) error { return nil })
	host.Format = protocol.Format6 - 1
	require.Len(t, host.RunTurn(startEvent).Tasks, 1, "format 5 cannot store a deferral")
}

func TestCheckOfAnEarlierTaskDoesNotStartADeferredOne(t *testing.T) {
	host := newEmittingHost(func(roomd.Task) error { return nil })
	run := app.NewTaskRun(t.Context(), host.RunTurn(newFrameEvent(1, "")).Tasks[0])
	host.Now = time.UnixMilli(host.AlarmTime).Add(-5 * time.Millisecond)
	host.RunTurn(run.RunStep())
	startEvent := newFrameEvent(1, "")
	startEvent.IsAboutToMove = true
	require.Empty(t, host.RunTurn(startEvent).Tasks)
	require.Equal(t, 250*time.Millisecond, time.UnixMilli(host.AlarmTime).Sub(host.Now))
}

func TestDeferredTaskWhoseStartFailsIsReportedAsInterrupted(t *testing.T) {
	host := newEmittingHost(func(roomd.Task) error { return nil })
	startEvent := newFrameEvent(1, "")
	startEvent.IsAboutToMove = true
	host.RunTurn(startEvent)
	host.CrashRoom()
	host.Now = time.UnixMilli(host.AlarmTime)
	require.Empty(t, host.RunTurn(app.Event{Kind: app.EventAlarm, Failure: errInjected}).Tasks)
	outputs := host.RunTurn(app.Event{Kind: app.EventAlarm}).Outputs
	require.Len(t, outputs, 1)
	require.Equal(t, "result: roomd: task interrupted", string(outputs[0].Payload))
}
