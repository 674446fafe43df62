package apitest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// reportRecorder also records the reports of messages and copies.
type reportRecorder struct{ *recorder }

func (r reportRecorder) OnMessageFailure(object roomd.Object, _ roomd.MessageFailure) error {
	r.recordEvent(object, "message failure")
	return nil
}

func (r reportRecorder) OnCopyResult(object roomd.Object, _ roomd.CopyResult) error {
	r.recordEvent(object, "copy result")
	return nil
}

func TestFailedConstructorDiscardsNoStoredEvent(t *testing.T) {
	for name, fail := range map[string]func(roomd.Object) error{
		"error": func(roomd.Object) error { return errInjected },
		"panic": func(roomd.Object) error { panic(errInjected) },
	} {
		t.Run(name, func(t *testing.T) {
			handler := newRecorder()
			roomType := handler.newType()
			roomType.ChildTypes[0].New = func(object roomd.Object) (roomd.Handler, error) {
				return reportRecorder{handler}, handler.onNew(object)
			}
			f := &fixture{require.New(t), roomtest.New(t, roomType), handler}
			f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
			leaver, banned := f.connectAs("leaver", "child"), f.connectAs("banned", "child")
			f.ErrorContains(f.tryTurn(func(root roomd.Object) error {
				child := must(root.GetChild("child"))
				f.onNew = func(object roomd.Object) error {
					if object.Path() == "" {
						return nil
					}
					return fail(object)
				}
				return errors.Join(
					getError(child.StartTask("echo", nil)), child.SetAlarm(root.Now().Add(time.Second)), closeSubjects(child, "banned"),
					child.SendMessage("root/"+root.RoomID()+"/missing", nil), child.CopyTo("root/"+root.RoomID()+"/missing/copy"), child.Abort(),
				)
			}), errInjected.Error())
			f.False(banned.IsOpen())
			leaver.Close(roomd.CloseNormal, "")
			f.RunTasks()
			f.AdvanceClock(10 * time.Minute)
			f.NotEmpty(f.TakeFailures())
			f.requireEvents()

			f.onNew = func(roomd.Object) error { return nil }
			f.AdvanceClock(2 * time.Minute)
			f.ElementsMatch([]string{
				"/child close banned 4403", "/child close leaver 1000", "/child alarm 5", "/child message failure", "/child copy result",
				"/child task echo() = , " + roomd.ErrTaskInterrupted.Error()[:23],
			}, f.takeEvents())
		})
	}
}

func TestStoredClosesShareOneTimeoutOfTheConstructor(t *testing.T) {
	const socketCount = 5
	host, handler := newHost()
	for id := range protocol.SocketID(socketCount) {
		host.RunTurn(newOpenEvent(id+1, protocol.Request{}))
	}
	h := newTimeoutHost(t, host)
	handler.onNew = func(roomd.Object) error { return h.addDuration(time.Hour) }
	for id := range protocol.SocketID(socketCount) {
		h.runEvent(newCloseEvent(id + 1))
	}
	h.runTimers(time.Minute)
	require.Equal(t, 2, h.timeoutCount)
	require.Empty(t, handler.takeEvents())

	handler.onNew = func(roomd.Object) error { return nil }
	h.runTimers(time.Minute)
	require.Len(t, handler.takeEvents(), socketCount)
}

func TestTimeoutOfAHandlerAfterItsConstructorConsumesTheEvent(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	h := newTimeoutHost(t, host)
	handler.onClose = func(roomd.Object, roomd.Socket) error { return h.addDuration(time.Hour) }
	h.runEvent(newCloseEvent(1))
	h.runTimers(time.Hour)
	require.Equal(t, 1, h.timeoutCount)
}

func TestClockThatWasAheadDoesNotProlongAPostponement(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(7, protocol.Request{}))
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return getError(root.StartTask("echo", nil)) }))
	host.CrashRoom()
	host.ClockOffset = time.Hour
	handler.onNew = func(roomd.Object) error { return errInjected }
	host.RunTurn(newCloseEvent(7))
	for host.AlarmTime <= host.Now.Add(host.ClockOffset).UnixMilli() {
		host.RunTurn(app.Event{Kind: app.EventAlarm})
	}

	host.ClockOffset = 0
	handler.onNew = func(roomd.Object) error { return nil }
	handler.takeEvents()
	host.RunTurn(app.Event{Kind: app.EventAlarm}) // The host runs this early, because the alarm's delay has grown.
	newTimeoutHost(t, host).runTimers(time.Second)
	require.Len(t, handler.takeEvents(), 2, "the close and the task's result")
}
