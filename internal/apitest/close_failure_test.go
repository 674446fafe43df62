package apitest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func closeSubjects(object roomd.Object, subjects ...string) (err error) {
	for _, socket := range must(collectValues(object.ListSockets(""))) {
		for _, subject := range subjects {
			if socket.Subject() == subject {
				err = errors.Join(err, socket.Close(4403, "banned"))
			}
		}
	}
	return err
}

func TestFailedCloseHandlerDoesNotUndoTheClose(t *testing.T) {
	for name, fail := range map[string]func(roomd.Object) error{
		"error":     func(roomd.Object) error { return errInjected },
		"panic":     func(roomd.Object) error { panic(errInjected) },
		"turn size": func(object roomd.Object) error { return putLargeValues(object, "large", roomd.MaxTurnSize) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			moderator, first, faulty, last := f.connectAs("moderator", ""), f.connectAs("first", ""), f.connectAs("faulty", ""), f.connectAs("last", "")
			f.onClose = func(object roomd.Object, socket roomd.Socket) error {
				if must(0, object.Storage().Put(socket.Subject(), nil)); socket.Subject() == "faulty" {
					return fail(object)
				}
				return nil
			}
			f.runFrame(moderator, func(root roomd.Object, _ roomd.Socket) error {
				return errors.Join(root.Storage().Put("ban", nil), closeSubjects(root, "first", "faulty", "last"))
			})
			f.AdvanceClock(time.Millisecond)
			f.True(moderator.IsOpen())
			for _, guest := range []*roomtest.Client{first, faulty, last} {
				f.Equal(4403, guest.CloseStatus().Code)
			}
			f.NotEmpty(f.TakeFailures())
			f.runTurn(func(root roomd.Object) { f.Equal([]string{"ban", "first", "last"}, listKeys(root, roomd.Range{})) })
		})
	}
}

func TestDeleteSkipsOnlyTheCloseHandlersThatFail(t *testing.T) {
	const socketCount = 200
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
	var clients []*roomtest.Client
	var expectedKeys []string
	isFaulty := map[string]bool{}
	for index := range socketCount {
		subject := fmt.Sprintf("%03d", index)
		clients = append(clients, f.connectAs(subject, "child"))
		if isFaulty[subject] = index%2 == 1; !isFaulty[subject] {
			expectedKeys = append(expectedKeys, subject)
		}
	}
	f.onClose = func(object roomd.Object, socket roomd.Socket) error {
		if must(0, getRoot(object).Storage().Put(socket.Subject(), nil)); isFaulty[socket.Subject()] {
			return errInjected
		}
		return nil
	}
	runCount := 0
	f.ErrorIs(f.tryTurn(func(root roomd.Object) error {
		runCount++
		return must(root.GetChild("child")).Delete()
	}), errInjected, "the failures are logged")
	f.LessOrEqual(runCount, 5)
	for _, client := range clients {
		f.Equal(roomd.CloseNormal, client.CloseStatus().Code)
	}
	f.runTurn(func(root roomd.Object) {
		f.ErrorIs(getError(root.GetChild("child")), roomd.ErrNotFound)
		f.Equal(expectedKeys, listKeys(root, roomd.Range{}))
	})
}

func TestFailedCloseHandlerDoesNotFailARestore(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) {
		must(0, ensurePath(root, "version").Storage().Put("restored", nil))
		ensurePath(root, "child")
	})
	client := f.connectAs("guest", "child")
	f.onClose = func(roomd.Object, roomd.Socket) error { return errInjected }
	f.ErrorIs(f.tryTurn(func(root roomd.Object) error {
		return must(root.GetChild("child")).RestoreFrom("root/" + root.RoomID() + "/version")
	}), errInjected)
	f.False(client.IsOpen())
	f.runTurn(func(root roomd.Object) {
		f.Equal([]string{"restored"}, listKeys(must(root.GetChild("child")), roomd.Range{}))
	})
}

func TestFailedCloseHandlerDoesNotDiscardTheCloseThatCausedIt(t *testing.T) {
	f := newFixture(t)
	sender, guest := f.connectAs("sender", ""), f.connectAs("guest", "")
	f.onClose = func(root roomd.Object, socket roomd.Socket) error {
		if socket.Subject() == "guest" {
			return errInjected
		}
		return errors.Join(root.Storage().Put("left", nil), closeSubjects(root, "guest"))
	}
	f.runFrame(sender, func(roomd.Object, roomd.Socket) error { return errInjected })
	f.Len(f.TakeFailures(), 2)
	f.Equal(4403, guest.CloseStatus().Code)
	f.runTurn(func(root roomd.Object) { f.Equal([]string{"left"}, listKeys(root, roomd.Range{})) })
}

func TestTimeoutOfACloseHandlerDoesNotUndoTheClose(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "moderator"}))
	host.RunTurn(newOpenEvent(2, protocol.Request{Subject: "guest"}))
	h := newTimeoutHost(t, host)
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return closeSubjects(root, "guest") }
	handler.onClose = func(roomd.Object, roomd.Socket) error { return h.addDuration(time.Hour) }
	h.runEvent(newFrameEvent(1, ""))
	h.runTimers(time.Hour)
	require.Equal(t, 2, h.timeoutCount)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		require.Equal(t, []string{"moderator"}, listSubjects(root, ""))
		return nil
	}))
	require.Zero(t, h.runEvent(app.Event{Kind: app.EventAlarm}).AlarmTime)
}
