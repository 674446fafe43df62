package apitest_test

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const virtualTurnTimeout = 5 * time.Second

// timeoutHost ends a turn whose functions pass more than virtualTurnTimeout to addDuration, and then repeats its event as a host does.
type timeoutHost struct {
	*apptest.Host
	t            *testing.T
	turnDuration time.Duration
	timeoutCount int
	// maxTurnCount bounds the turns of one event.
	maxTurnCount int
}

func newTimeoutHost(t *testing.T, host *apptest.Host) *timeoutHost {
	host.ReloadRoom()
	return &timeoutHost{Host: host, t: t, maxTurnCount: 100}
}

func (h *timeoutHost) addDuration(duration time.Duration) error {
	h.Elapsed += duration
	if h.turnDuration += duration; h.turnDuration > virtualTurnTimeout {
		runtime.Goexit()
	}
	return nil
}

// runEvent returns the effects of the event's last turn.
func (h *timeoutHost) runEvent(event app.Event) *app.Effects {
	event.TurnTimeout = virtualTurnTimeout
	for turnCount := 0; ; turnCount++ {
		require.Less(h.t, turnCount, h.maxTurnCount, "the event is repeated without progress")
		h.turnDuration = 0
		result := make(chan *app.Effects, 1)
		go func() {
			defer close(result)
			result <- h.RunSingleTurn(event)
		}()
		switch effects := <-result; {
		case effects == nil:
			h.timeoutCount++
			event.Failure = app.NewInterruptionError(errInjected, h.Needs)
			h.ReloadRoom()
		case effects.Repeat:
			event.PrepareRepetition(effects)
		default:
			return effects
		}
	}
}

func (h *timeoutHost) runTimers(duration time.Duration) {
	for end := h.Now.Add(duration); h.AlarmTime != 0 && h.AlarmTime <= end.UnixMilli(); {
		h.Now = time.UnixMilli(max(h.AlarmTime, h.Now.UnixMilli()))
		h.runEvent(app.Event{Kind: app.EventAlarm})
	}
}

func TestDeleteRunsCloseHandlersIfItsMigrationsTimeOutOnlyTogether(t *testing.T) {
	for name, event := range map[string]app.Event{"request": newRequestEvent(), "alarm": {Kind: app.EventAlarm}} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			var expectedSubjects []string
			for index := range protocol.SocketID(20) {
				subject := fmt.Sprint("user", index)
				host.RunTurn(newOpenEvent(10+index, protocol.Request{Subject: subject, Path: "org/" + subject}))
				expectedSubjects = append(expectedSubjects, subject)
			}
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return root.SetAlarm(host.Now) }))
			var h *timeoutHost
			deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error { return h.addDuration(2 * time.Second) })
			h = newTimeoutHost(t, host)
			handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
				return getRoot(object).Storage().Put(socket.Subject(), nil)
			}
			handler.onAlarm = func(root roomd.Object) error { return ensurePath(root, "org").Delete() }
			handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				return roomd.Response{}, handler.onAlarm(root)
			}
			if event.Kind == app.EventAlarm {
				h.runTimers(0)
			} else {
				h.retryRequest(7)
			}
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				require.ElementsMatch(t, expectedSubjects, listKeys(root, roomd.Range{}))
				require.ErrorIs(t, getError(root.GetChild("org")), roomd.ErrNotFound)
				return nil
			}))
			require.Zero(t, h.timeoutCount)
		})
	}
}

// startEventsThatLoadAChild closes a socket, and runs an alarm and a task result, for an hour. Each handler loads
// an unmigrated child and then takes handlerDuration.
func startEventsThatLoadAChild(t *testing.T, isRootMigrated bool, migrationDuration, handlerDuration time.Duration) (*timeoutHost, *recorder) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		ensurePath(root, "child")
		return errors.Join(getError(root.StartTask("echo", nil)), root.SetAlarm(host.Now))
	}))
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error { return h.addDuration(migrationDuration) })
	if isRootMigrated {
		require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	}
	h = newTimeoutHost(t, host)
	(&fixture{recorder: handler}).setRootHandlers(func(root roomd.Object) error {
		if err := loadChild(root); err != nil {
			return err
		}
		return errors.Join(h.addDuration(handlerDuration), root.Storage().Put(fmt.Sprint(len(handler.events)), nil))
	})
	h.runEvent(newCloseEvent(1))
	h.runTimers(time.Hour)
	return h, handler
}

func TestHandlerThatHangsAfterAChildsMigrationIsNotRetriedWithoutLimit(t *testing.T) {
	h, _ := startEventsThatLoadAChild(t, true, 0, time.Hour)
	require.Zero(t, h.AlarmTime)
	require.Equal(t, 1+1+1+roomd.MaxAlarmRetries, h.timeoutCount, "the close, the task result, and each attempt at the alarm")
}

func TestEventsRunIfTheirHandlerTimesOutOnlyTogetherWithAMigration(t *testing.T) {
	h, handler := startEventsThatLoadAChild(t, true, 3*time.Second, 3*time.Second)
	require.Zero(t, h.AlarmTime)
	require.NoError(t, runRequest(h.Host, handler, func(root roomd.Object) error {
		require.Len(t, listKeys(root, roomd.Range{}), 3)
		return nil
	}))
}

func TestHangingHandlerIsNotRetriedWithoutLimitIfTheRootIsUnmigrated(t *testing.T) {
	h, _ := startEventsThatLoadAChild(t, false, 0, time.Hour)
	require.Zero(t, h.AlarmTime, "the events are still stored")
}

func TestHangingMigrationOfTheRootDoesNotRaiseTheSchemaOfItsRoom(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	var h *timeoutHost
	deploySchema(host, handler, 1, func(roomd.Object, uint32) error { return h.addDuration(time.Hour) }, nil)
	h = newTimeoutHost(t, host)
	h.runEvent(newCloseEvent(1))
	h.runTimers(10 * time.Minute)
	require.Equal(t, 11, h.timeoutCount, "one attempt per minute")
	deploySchema(host, handler, 0, nil, nil)
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, []string{"/ close ann 1000"}, handler.takeEvents())
}

func TestEventsAreKeptIfAMigrationHangs(t *testing.T) {
	h, handler := startEventsThatLoadAChild(t, true, time.Hour, 0)
	*handler = *newRecorder()
	deploySchema(h.Host, handler, 1, nil, nil)
	runTimers(t, h.Host, 2*time.Minute)
	require.Len(t, handler.takeEvents(), 3)
}

// newHostWithSlowChildren deploys a Migrate that takes 2 s and then calls finishMigration. The root is
// migrated, and its descendant "org" has childCount children with one socket each.
func newHostWithSlowChildren(t *testing.T, childCount protocol.SocketID, finishMigration func(roomd.Object) error) (*timeoutHost, *recorder) {
	host, handler := newHost()
	openChildSockets(host, handler)
	for index := range childCount {
		host.RunTurn(newOpenEvent(10+index, protocol.Request{Path: fmt.Sprint("org/", index)}))
	}
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		return errors.Join(h.addDuration(2*time.Second), finishMigration(child))
	})
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	h = newTimeoutHost(t, host)
	return h, handler
}

func TestAlarmRunsIfItsSlowMigrationsCloseSockets(t *testing.T) {
	const childCount = 20
	h, handler := newHostWithSlowChildren(t, childCount, func(child roomd.Object) (err error) {
		for _, socket := range must(collectValues(child.ListSockets(""))) {
			if child.Name() != "org" {
				err = errors.Join(err, socket.Close(roomd.CloseTryAgainLater, "reload"))
			}
		}
		return err
	})
	require.NoError(t, runRequest(h.Host, handler, func(root roomd.Object) error { return root.SetAlarm(h.Now) }))
	handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return getRoot(object).Storage().Put(socket.ID(), nil)
	}
	handler.onAlarm = func(root roomd.Object) error { return ensurePath(root, "org").Delete() }
	h.runTimers(time.Second)
	require.Zero(t, h.timeoutCount)
	require.NoError(t, runRequest(h.Host, handler, func(root roomd.Object) error {
		require.Len(t, listKeys(root, roomd.Range{}), childCount)
		require.ErrorIs(t, getError(root.GetChild("org")), roomd.ErrNotFound)
		return nil
	}))
}

func TestRequestSucceedsIfItsMigrationsTimeOutOnlyTogether(t *testing.T) {
	const childCount = 20
	h, handler := newHostWithSlowChildren(t, childCount, func(roomd.Object) error { return nil })
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (_ roomd.Response, err error) {
		for index := 0; index < childCount && err == nil; index++ {
			_, err = findObject(root, fmt.Sprint("org/", index))
		}
		return roomd.Response{}, err
	}
	h.retryRequest(7)
	require.Zero(t, h.timeoutCount)
}

func TestHandlerThatHangsAfterMigrationsTimesOutOnce(t *testing.T) {
	const childCount = 50
	host, handler := newHost()
	loadChildren := func(root roomd.Object) (err error) {
		for index := 0; index < childCount && err == nil; index++ {
			_, err = root.EnsureChild("node", fmt.Sprint(index))
		}
		return err
	}
	require.NoError(t, runRequest(host, handler, loadChildren))
	deploySchema(host, handler, 1, nil, succeedMigration)
	// The runs that get an error, the one with inline migrations that times out, and the one that is refused.
	const expectedCallCount = cheapRestartCount + 2
	h, callCount := newTimeoutHost(t, host), 0
	h.maxTurnCount = childCount + expectedCallCount
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		callCount++
		if err := loadChildren(root); err != nil {
			return roomd.Response{}, err
		}
		return roomd.Response{}, h.addDuration(time.Hour)
	}
	require.EqualValues(t, 500, h.runEvent(newRequestEvent()).Outputs[0].Status)
	require.Equal(t, 1, h.timeoutCount)
	require.Equal(t, expectedCallCount, callCount)
}
