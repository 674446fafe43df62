package apitest_test

import (
	"errors"
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestAlarmsRunOnceInTimeOrderWithoutSockets(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		start := f.Now()
		f.runTurn(func(root roomd.Object) {
			f.NoError(errors.Join(
				root.SetAlarm(start.Add(time.Second)), root.SetAlarm(start.Add(3*time.Second)),
				ensurePath(root, "a", "b").SetAlarm(start.Add(2*time.Second+1)),
				ensurePath(root, "canceled").SetAlarm(start), ensurePath(root, "canceled").DeleteAlarm(),
				ensurePath(root, "overdue").SetAlarm(time.Unix(-1, 0)),
			))
			f.ErrorContains(root.SetAlarm(time.Time{}), "zero dueTime")
		})
		f.AdvanceClock(2 * time.Second)
		f.requireEvents("/overdue alarm 0")
		f.runTurn(func(root roomd.Object) { f.Equal(3*time.Second, must(root.GetAlarm()).Sub(start)) })
		f.AdvanceClock(time.Hour)
		f.requireEvents("/a/b alarm 0", "/ alarm 0")
		f.runTurn(func(root roomd.Object) { f.Zero(must(root.GetAlarm())) })
	})
}

func TestAlarmHandlerCanSetTheNextAlarm(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.onAlarm = func(root roomd.Object) error { return root.SetAlarm(root.Now().Add(time.Minute)) }
		f.NoError(f.tryTurn(f.onAlarm))
		f.AdvanceClock(time.Hour)
		f.Len(f.takeEvents(), 60)
	})
}

func TestFailingAlarmIsRetriedWithBackoffAndThenDiscarded(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		var times []time.Time
		f.onAlarm = func(child roomd.Object) error {
			times = append(times, child.Now())
			return errors.Join(child.Storage().Put("key", nil), errInjected)
		}
		f.runTurn(func(root roomd.Object) { f.NoError(ensurePath(root, "a").SetAlarm(root.Now().Add(time.Second))) })
		f.AdvanceClock(24 * time.Hour)
		f.requireEvents("/a alarm 0", "/a alarm 1", "/a alarm 2", "/a alarm 3", "/a alarm 4", "/a alarm 5", "/a alarm 6")
		f.Len(f.TakeFailures(), 1+roomd.MaxAlarmRetries)
		for retry := range roomd.MaxAlarmRetries {
			delay := 2 * time.Second << retry
			f.WithinRange(times[retry+1], times[retry].Add(delay), times[retry].Add(delay*5/4))
		}
		f.runTurn(func(root roomd.Object) {
			f.Zero(must(ensurePath(root, "a").GetAlarm()))
			f.Empty(listKeys(ensurePath(root, "a"), roomd.Range{}))
		})
	})
}

func TestAlarmsOfDeletedObjectsDoNotKeepARoomFromBeingEmpty(t *testing.T) {
	for name, deleteAll := range map[string]func(roomd.Object) error{
		"root":       roomd.Object.Delete,
		"last child": func(root roomd.Object) error { return errors.Join(ensurePath(root, "c").Delete(), root.DeleteAlarm()) },
	} {
		host, handler := newHost()
		socketID := protocol.SocketID(0)
		runTurn := func(body func(roomd.Object) error) {
			handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				require.NoError(t, body(root))
				return roomd.Response{}, nil
			}
			socketID++
			event := newOpenEvent(socketID, protocol.Request{})
			event.Input.Kind = protocol.EventRequest
			host.RunTurn(event)
			host.ReloadRoom()
		}
		dueTime := host.Now.Add(time.Hour)
		runTurn(func(root roomd.Object) error {
			return errors.Join(root.SetAlarm(dueTime), ensurePath(root, "a").SetAlarm(dueTime.Add(time.Minute)), ensurePath(root, "a", "b").SetAlarm(dueTime.Add(-time.Minute)))
		})
		runTurn(func(root roomd.Object) error { return ensurePath(root, "a").Delete() })
		require.Equal(t, dueTime.UnixMilli(), host.AlarmTime, "the root keeps its alarm")

		runTurn(func(root roomd.Object) error { return ensurePath(root, "c").SetAlarm(dueTime) })
		runTurn(deleteAll)
		require.Zero(t, host.AlarmTime, name)
		for _, key := range host.Store.Keys.Keys() {
			require.True(t, app.IsVisitKey([]byte(key)), "%s: key %q", name, key)
		}
	}
}

func TestAlarmBeyondTheRangeOfMillisecondsKeepsItsSign(t *testing.T) {
	f := newFixture(t)
	for _, seconds := range []int64{1 << 62, 1<<63 - 1} {
		f.runTurn(func(root roomd.Object) { f.NoError(root.SetAlarm(time.Unix(seconds, 0))) })
		f.AdvanceClock(time.Hour)
		f.requireEvents()
	}
	f.runTurn(func(root roomd.Object) { f.NoError(root.SetAlarm(time.Unix(-1e16, 0))) })
	f.requireEvents("/ alarm 0")
}

func TestDeleteReadsABoundedNumberOfTimers(t *testing.T) {
	const alarmCount = 40_000
	host, handler := newHost()
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		for index := range alarmCount {
			must(0, ensurePath(root, "parent", strconv.Itoa(index)).SetAlarm(host.Now.Add(time.Hour)))
		}
		return root.SetAlarm(host.Now.Add(2 * time.Hour))
	}))
	loadedKeyCount := 0
	host.Room = host.Application.NewRoom(app.RoomConfig{
		ID: "root/test", Epoch: host.Epoch, Logger: slog.New(slog.DiscardHandler),
		Load: func(keys protocol.KeyRange) (protocol.Page, error) {
			page := host.Store.Load(keys)
			loadedKeyCount += len(page.Entries)
			return page, nil
		},
	})
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return ensurePath(root, "parent").Delete() }))
	require.Less(t, loadedKeyCount, alarmCount*3/4)

	host.CrashRoom()
	runTimers(t, host, time.Second)
	require.Len(t, host.Store.Keys.Keys(), 3, "the records of the room and the root, and the root's timer")
	runTimers(t, host, 3*time.Hour)
	require.Equal(t, []string{"/ alarm 0"}, handler.takeEvents())
}
