package apitest_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxEventDuration is how long an event may delay others before a gateway closes their sockets.
const maxEventDuration = 9 * time.Second

// runBoundedEvent returns the effects of the event's last turn, and requires that its turns end within maxEventDuration.
func (h *timeoutHost) runBoundedEvent(event app.Event) *app.Effects {
	startTime := h.Elapsed
	effects := h.runEvent(event)
	require.Less(h.t, h.Elapsed-startTime, maxEventDuration)
	return effects
}

// retryRequest repeats a request until it succeeds, and returns the number of attempts.
func (h *timeoutHost) retryRequest(maxAttemptCount int) (attemptCount int) {
	for attemptCount = 1; ; attemptCount++ {
		outputs := h.runBoundedEvent(newRequestEvent()).Outputs
		status := outputs[len(outputs)-1].Status
		if status == http.StatusOK {
			return attemptCount
		}
		require.EqualValues(h.t, http.StatusServiceUnavailable, status)
		require.Less(h.t, attemptCount, maxAttemptCount)
	}
}

// newHostWithTimedVisits returns a room with childCount stale children, and a function that visits all of them.
func newHostWithTimedVisits(
	t *testing.T, childCount int, migrationDuration, visitDuration time.Duration,
) (h *timeoutHost, handler *recorder, visitAll func(roomd.Object) error) {
	host, handler, names := newHostWithStaleChildren(t, childCount, func(roomd.Object, uint32) error {
		return h.addDuration(migrationDuration)
	})
	h = newTimeoutHost(t, host)
	h.maxTurnCount = 2*childCount + 10
	visitAll = func(root roomd.Object) error {
		for _, name := range names {
			if _, err := root.GetChild(name); err != nil {
				return err
			}
			_ = h.addDuration(visitDuration)
		}
		return root.Storage().Put("visited", nil)
	}
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, visitAll(root)
	}
	return h, handler, visitAll
}

func TestEventThatFitsInOneTurnWithItsMigrationsDoesNotRepeatThem(t *testing.T) {
	const childCount, stepDuration = 300, 7 * time.Millisecond
	h, _, _ := newHostWithTimedVisits(t, childCount, stepDuration, stepDuration)
	require.Equal(t, 1, h.retryRequest(1))
	require.InDelta(t, 2*childCount*stepDuration, h.Elapsed, float64(100*time.Millisecond))
}

func TestRequestWithLongMigrationsDelaysOtherEventsOnlyBriefly(t *testing.T) {
	for _, test := range []struct {
		childCount                       int
		migrationDuration, visitDuration time.Duration
	}{
		{30, 400 * time.Millisecond, 0},
		{400, 7 * time.Millisecond, 7 * time.Millisecond},
		{400, 3 * time.Millisecond, 10 * time.Millisecond},
		{2000, 7 * time.Millisecond, time.Millisecond},
		{3, 4500 * time.Millisecond, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			h, _, _ := newHostWithTimedVisits(t, test.childCount, test.migrationDuration, test.visitDuration)
			h.retryRequest(6)
			require.Zero(t, h.timeoutCount)
			require.Contains(t, h.Store.Keys.Keys(), "odvisited")
		})
	}
}

func TestFrameWithLongMigrationsGetsARetryableClose(t *testing.T) {
	h, handler, visitAll := newHostWithTimedVisits(t, 30, 400*time.Millisecond, 0)
	h.runEvent(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	handler.takeEvents()
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return visitAll(root) }
	require.EqualValues(t, roomd.CloseTryAgainLater, h.runBoundedEvent(newFrameEvent(1, "")).Outputs[0].Code)
	require.NotContains(t, h.Store.Keys.Keys(), "odvisited")
	h.runTimers(time.Second)
	require.Contains(t, handler.takeEvents(), "/ close ann 1013")
}

func TestCloseWithLongMigrationsContinuesAfterOtherEvents(t *testing.T) {
	h, handler, visitAll := newHostWithTimedVisits(t, 60, 400*time.Millisecond, 0)
	h.runEvent(newOpenEvent(1, protocol.Request{}))
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error { return visitAll(root) }
	h.runBoundedEvent(newCloseEvent(1))
	for attemptCount := 0; h.AlarmTime != 0; attemptCount++ {
		require.Less(t, attemptCount, 6)
		require.LessOrEqual(t, h.AlarmTime, h.Now.UnixMilli())
		h.runBoundedEvent(app.Event{Kind: app.EventAlarm})
	}
	require.Contains(t, h.Store.Keys.Keys(), "odvisited")
}

func TestEachHangingMigrationTimesOutOnceForAllCloses(t *testing.T) {
	const childCount, socketCount = 2, 8
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	for index := range protocol.SocketID(socketCount) {
		host.RunTurn(newOpenEvent(1+index, protocol.Request{Path: fmt.Sprint(index % childCount)}))
	}
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error { return h.addDuration(time.Hour) })
	h = newTimeoutHost(t, host)
	for index := range protocol.SocketID(socketCount) {
		h.runEvent(newCloseEvent(1 + index))
	}
	require.Equal(t, childCount, h.timeoutCount)
	h.runTimers(90 * time.Second)
	require.Equal(t, 2*childCount, h.timeoutCount, "one more attempt per child after a minute")

	handler.takeEvents()
	deploySchema(host, handler, 1, nil, nil)
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, socketCount, strings.Count(fmt.Sprint(handler.takeEvents()), " close "))
}

func TestMigrationThatTimedOutInlineGetsItsOwnTurnInABusyRoom(t *testing.T) {
	var h *timeoutHost
	host, handler, names := newHostWithStaleChildren(t, 41, func(child roomd.Object, _ uint32) error {
		if child.Name() == "40" {
			return h.addDuration(3 * time.Second)
		}
		return nil
	})
	h = newTimeoutHost(t, host)
	for attempt, expectedStatus := range []int{http.StatusInternalServerError, http.StatusOK} {
		handler.onRequest = visitChildren(names[20*attempt:][:20])
		h.retryRequest(1)
		handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
			if _, err := root.GetChild("40"); err != nil {
				return roomd.Response{}, err
			}
			return roomd.Response{}, h.addDuration(3 * time.Second)
		}
		require.EqualValues(t, expectedStatus, h.runEvent(newRequestEvent()).Outputs[0].Status)
	}
}
