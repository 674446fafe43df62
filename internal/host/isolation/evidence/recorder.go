package evidence

import (
	"context"
	"runtime"
	"runtime/pprof"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// roomLabel is the key of the goroutine label that holds a room's ID. Goroutines inherit
// labels, so it also marks those that application code starts.
const roomLabel = "roomd_room"

// Recorder is an [app.Application] that records the turns and tasks of another.
type Recorder struct {
	app.Application
	table       *Table
	tasks       taskRegistry
	waitSampler waitSampler
}

// NewRecorder returns a recorder that writes to table.
func NewRecorder(application app.Application, table *Table) *Recorder {
	return &Recorder{
		Application: application, table: table, tasks: taskRegistry{byLabel: map[string]*runningTask{}},
		waitSampler: waitSampler{turns: map[*waitEstimate]time.Time{}},
	}
}

// NewRoom implements [app.Application].
func (r *Recorder) NewRoom(config app.RoomConfig) app.Room {
	room := &recordedRoom{
		id: config.ID, table: r.table, slot: r.table.allocateSlot(config.ID), tasks: &r.tasks, load: config.Load,
		labels:      pprof.WithLabels(context.Background(), pprof.Labels(roomLabel, string(config.ID))),
		waitSampler: &r.waitSampler, waitEstimate: waitEstimate{room: config.ID},
	}
	if room.slot == nil {
		room.slot = new(slot)
	} else {
		// Tasks and abandoned turns use the slot after Close.
		runtime.AddCleanup(room, r.table.freeSlot, room.slot)
	}
	config.Load = room.loadPage
	outer := app.RoomConfig{StartGoroutine: config.StartGoroutine, Suspend: config.Suspend}
	config.Suspend = func(work func()) { // like loadPage
		room.leaveTurn()
		defer room.enterTurn()
		outer.SuspendDuring(work)
	}
	config.StartGoroutine = func(work func()) { outer.RunInBackground(func() { room.runRecorded(work) }) }
	room.Room = r.Application.NewRoom(config)
	return room
}

type recordedRoom struct {
	app.Room
	table  *Table
	slot   *slot
	labels context.Context
	// effects is the argument of the running turn, which appends its tasks at firstTaskIndex.
	effects        *app.Effects
	firstTaskIndex int
	// measuresWait is that of the running turn's event.
	measuresWait bool
	waitEstimate waitEstimate
	waitSampler  *waitSampler

	id       protocol.RoomID
	tasks    *taskRegistry
	isClosed atomic.Bool
	load     func(protocol.KeyRange) (protocol.Page, error)
}

func (r *recordedRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	r.effects, r.measuresWait = effects, event.MeasuresWait
	r.enterTurn()
	defer func() { // A turn can end by runtime.Goexit.
		r.leaveTurn()
		r.effects = nil
	}()
	err := r.Room.RunTurn(event, effects)
	for index := r.firstTaskIndex; index < len(effects.Tasks); index++ {
		task := effects.Tasks[index]
		effects.Tasks[index] = func(ctx context.Context) any { return r.tasks.runTask(ctx, r, task) }
	}
	return err
}

// loadPage leaves the turn, because it runs no code while it waits and the host may take its effects.
func (r *recordedRoom) loadPage(keys protocol.KeyRange) (protocol.Page, error) {
	r.leaveTurn()
	defer r.enterTurn()
	return r.load(keys)
}

func (r *recordedRoom) enterTurn() {
	r.firstTaskIndex = len(r.effects.Tasks)
	r.slot.isInTurn.Store(true)
	if r.measuresWait {
		r.waitSampler.enterTurn(&r.waitEstimate)
	}
	pprof.SetGoroutineLabels(r.labels)
}

func (r *recordedRoom) leaveTurn() {
	if r.measuresWait {
		r.effects.WaitShare, r.effects.IsWaitSampled = r.waitSampler.leaveTurn(&r.waitEstimate)
	}
	r.table.recordRun(r.slot)
	r.slot.isInTurn.Store(false)
	pprof.SetGoroutineLabels(context.Background())
}

func (r *recordedRoom) Close() {
	r.isClosed.Store(true)
	if r.slot.taskCount.Load() > 0 {
		r.tasks.cancelTasks(r)
	}
	r.Room.Close()
}

// runRecorded marks the calling goroutine, which is new, as the room's, and lists the room as running meanwhile.
func (r *recordedRoom) runRecorded(work func()) {
	pprof.SetGoroutineLabels(r.labels)
	r.enterBackground()
	defer r.leaveBackground()
	work()
}

func (r *recordedRoom) enterBackground() { r.slot.taskCount.Add(1) }

func (r *recordedRoom) leaveBackground() {
	r.table.recordRun(r.slot)
	r.slot.taskCount.Add(-1)
}
