package host

import (
	"context"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestLoadSeesUnacknowledgedWrites(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	c.interceptOperation(protocol.OpCommit, storetest.HoldRequest)
	s.send("add", "add", "reload", "add", "reload")
	c.RunFor(50 * time.Millisecond)
	c.store.Resume()
	s.requireCounts(5)
}

func TestStalledRoomIsBoundedAndDelaysNoOther(t *testing.T) {
	c := newCluster(t)
	h, g := c.addHost(Config{}), c.addGateway()
	flooded, other := g.join(testRoom, h), g.join("counter/other", h)
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Room == testRoom {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
	flooded.send(slices.Repeat([]string{"add 100000"}, 100)...)
	c.RunFor(100 * time.Millisecond)
	require.Less(t, c.measureDuration(func() { other.commit("add") }), 5*time.Millisecond)
	require.Less(t, int(h.application.turnCount.Load()), 30)
	c.store.Resume()
	flooded.requireCounts(100)
}

func TestTurnTimeoutFailsOnlyThatEvent(t *testing.T) {
	c := newCluster(t)
	var exitReason error
	h := c.addHost(Config{TurnTimeout: time.Second, RequestExit: func(reason error) { exitReason = reason }})
	sender, other := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	sender.send("add", "reload", "add", "hang", "add")
	c.RunFor(10 * time.Millisecond)
	other.commit("add")
	other.requireCounts(4)
	sender.waitForCommit()
	require.Equal(t, protocol.CloseHandlerFailed, sender.listOutputs(protocol.OutputClose)[0].Code)

	c.RunFor(5 * time.Second)
	require.NoError(t, exitReason, "the last host keeps serving")
	c.addHost(Config{})
	c.RunFor(5 * time.Second)
	require.NoError(t, exitReason, "the next owner would not isolate the room yet")
	c.controller.ApplyDelta(protocol.ViewDelta{IsolatedRooms: []protocol.IsolatedRoom{{Room: testRoom, IsConfirmed: true}}})
	c.waitUntil("the host asks to exit", func() bool { return exitReason != nil })
	require.NoError(t, c.startShutdown(h).wait())
	other.commit("add")
	other.requireCounts(5)
}

// The move waits for the hung turn, so it completes before any view can list the room.
func TestRoomThatMovesAtItsTimeoutIsIsolatedOnTheTarget(t *testing.T) {
	c := newCluster(t)
	var isConfirmed map[protocol.RoomID]bool
	source := c.addHost(Config{TurnTimeout: time.Second})
	target := c.addHost(Config{SetIsolatedRooms: func(rooms map[protocol.RoomID]bool) { isConfirmed = rooms }})
	c.addGateway().join(testRoom, source).send("hang")
	c.RunFor(500 * time.Millisecond)
	require.NoError(t, c.startMove(source, target).wait())
	c.RunFor(10 * time.Millisecond)
	require.True(t, isConfirmed[testRoom])
}

func TestHungTurnIsolatesARoomThatTheHostHasLost(t *testing.T) {
	c := newCluster(t)
	var isConfirmed map[protocol.RoomID]bool
	h := c.addHost(Config{TurnTimeout: time.Second, SetIsolatedRooms: func(rooms map[protocol.RoomID]bool) { isConfirmed = rooms }})
	s := c.addGateway().join(testRoom, h)
	s.isManual = true
	s.send("hang")
	c.RunFor(500 * time.Millisecond)
	h.roomsByID[testRoom].dropFenced()
	c.waitUntil("the room is isolated", func() bool { return isConfirmed[testRoom] })
}

func TestTurnTimeoutExcludesTheWaitForTheLoop(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{TurnTimeout: time.Second})
	s := c.addGateway().join(testRoom, h)
	h.process.computeDelay = 3 * time.Second // before the turn, and again after its load
	s.commit("reload")
	require.Empty(t, s.listOutputs(protocol.OutputClose))
	s.requireCounts(1)
}

func TestTaskStartsAfterItsCommit(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	c.store.Stall()
	s.send("task")
	c.RunFor(100 * time.Millisecond)
	require.Empty(t, h.application.taskContexts)
	c.store.Resume()
	s.requireCounts(1)
}

func TestMoveCancelsTaskAndDiscardsItsResult(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	source.process.DiskLatency = simenv.Latency{Min: time.Minute, Max: time.Minute}
	s := c.addGateway().join(testRoom, source)
	s.commit("task")
	c.RunFor(30 * time.Second)
	require.Len(t, source.awakeRooms.Items, 1, "a running task prevents hibernation")
	require.NoError(t, c.startMove(source, target).wait())
	c.RunFor(time.Minute)
	require.ErrorIs(t, source.application.taskContexts[0].Err(), context.Canceled)
	s.requireCounts(0)
}

func TestCloseEndsSuspendedTurns(t *testing.T) {
	goroutineCount := runtime.NumGoroutine()
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(100, h)
	c.store.Stall()
	for _, s := range streams {
		s.send("reload")
	}
	c.RunFor(10 * time.Millisecond)
	require.Greater(t, runtime.NumGoroutine(), goroutineCount+50)
	h.Close()
	require.Eventually(t, func() bool { return runtime.NumGoroutine() < goroutineCount+10 }, testTimeout, time.Millisecond)
}
