package evidence

import (
	"context"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// fakeRoom is also its own application.
type fakeRoom struct {
	app.Application
	app.Room
	config  app.RoomConfig
	runTurn func(app.RoomConfig, *app.Effects)
}

func (f *fakeRoom) NewRoom(config app.RoomConfig) app.Room {
	return &fakeRoom{config: config, runTurn: f.runTurn}
}

func (f *fakeRoom) RunTurn(_ *app.Event, effects *app.Effects) error {
	f.runTurn(f.config, effects)
	return nil
}

func newTestRecorder(t testing.TB, runTurn func(app.RoomConfig, *app.Effects)) *Recorder {
	table, err := NewTable()
	require.NoError(t, err)
	return NewRecorder(&fakeRoom{runTurn: runTurn}, table)
}

func TestTableListsRunningCodeButNotLoads(t *testing.T) {
	var reader *Table
	requireRunning := func(expectedInTurn, expectedInTask []protocol.RoomID) {
		inTurn, inTask := reader.ListRunningRooms()
		require.Equal(t, expectedInTurn, inTurn)
		require.Equal(t, expectedInTask, inTask)
	}
	rooms := []protocol.RoomID{"a/room"}
	recorder := newTestRecorder(t, func(config app.RoomConfig, effects *app.Effects) {
		requireRunning(rooms, nil)
		_, _ = config.Load(protocol.KeyRange{})
		requireRunning(rooms, nil)
		effects.Tasks = append(effects.Tasks, func(context.Context) any {
			requireRunning(nil, rooms)
			return "result"
		})
	})
	reader, err := OpenTable(recorder.table.File)
	require.NoError(t, err)
	effects := app.Effects{Tasks: make([]app.Task, 3)}
	require.NoError(t, recorder.NewRoom(app.RoomConfig{ID: rooms[0], Load: func(protocol.KeyRange) (protocol.Page, error) {
		requireRunning(nil, nil)
		effects = app.Effects{} // the host takes the effects of earlier turns
		return protocol.Page{}, nil
	}}).RunTurn(&app.Event{}, &effects))
	require.Equal(t, "result", effects.Tasks[0](t.Context()))
	requireRunning(nil, nil)
}

func TestTableListsBackgroundWorkAndTheRoomsThatRanLast(t *testing.T) {
	var lastConfig app.RoomConfig
	recorder := newTestRecorder(t, func(config app.RoomConfig, _ *app.Effects) { lastConfig = config })
	rooms := []app.Room{recorder.NewRoom(app.RoomConfig{ID: "a/unused"})}
	for _, id := range []protocol.RoomID{"a/1", "a/2", "a/3", "a/2"} {
		rooms = append(rooms, recorder.NewRoom(app.RoomConfig{ID: id, StartGoroutine: app.RunOnNewGoroutine}))
		require.NoError(t, rooms[len(rooms)-1].RunTurn(&app.Event{}, new(app.Effects)))
	}
	require.Equal(t, []protocol.RoomID{"a/2", "a/3", "a/1"}, recorder.table.ListRecentRooms())
	var inTask []protocol.RoomID
	lastConfig.RunInBackground(func() { _, inTask = recorder.table.ListRunningRooms() })
	require.Equal(t, []protocol.RoomID{"a/2"}, inTask)
	runtime.KeepAlive(rooms)
}

func TestSlotOfADroppedInstanceIsReused(t *testing.T) {
	recorder := newTestRecorder(t, nil)
	require.Eventually(t, func() bool {
		runtime.GC()
		slotCount := recorder.table.shared.slotCount.Load()
		recorder.NewRoom(app.RoomConfig{ID: "a/room"})
		return recorder.table.shared.slotCount.Load() == slotCount
	}, time.Minute, time.Millisecond)
}

func TestOnlyTasksThatComputeExceedTheTimeout(t *testing.T) {
	var pipe [2]int
	require.NoError(t, syscall.Pipe(pipe[:]))
	defer syscall.Close(pipe[1])
	bodies := map[protocol.RoomID]func(){
		"a/channel": func() { <-t.Context().Done() },
		"a/syscall": func() { _, _ = syscall.Read(pipe[0], make([]byte, 1)) },
		`a/"loop"`: func() {
			for t.Context().Err() == nil {
				continue
			}
		},
	}
	var started sync.WaitGroup
	started.Add(len(bodies))
	recorder := newTestRecorder(t, func(config app.RoomConfig, effects *app.Effects) {
		effects.Tasks = append(effects.Tasks, func(context.Context) any {
			started.Done()
			bodies[config.ID]()
			return nil
		})
	})
	for id := range bodies {
		var effects app.Effects
		require.NoError(t, recorder.NewRoom(app.RoomConfig{ID: id}).RunTurn(&app.Event{}, &effects))
		go effects.Tasks[0](context.Background())
	}
	started.Wait()
	isComputingTask := func(group goroutineGroup) bool { return group.task != "" && group.state == stateComputing }
	require.Eventually(t, func() bool { return slicesx.Count(listGoroutines(), isComputingTask) == 1 }, time.Minute, time.Millisecond)

	var needsRestart []bool
	watch := computeWatch{tasks: &recorder.tasks, timeout: 2 * time.Second, report: func(fault app.Fault) {
		require.EqualValues(t, `a/"loop"`, fault.Room)
		needsRestart = append(needsRestart, fault.NeedsRestart)
	}}
	for _, expected := range [][]bool{nil, nil, {false}, {false}, {false, true}} {
		watch.addSample(computeSample{interval: time.Second, cpuTime: time.Minute, groups: listGoroutines()})
		require.Equal(t, expected, needsRestart)
	}
}
