// Package apptest runs one room without a cluster: turns commit at once to a store
// in memory. It is the base of package roomtest, and of tests that inspect effects.
package apptest

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const handoffChunkSize = 256 << 10

// Host stands for every successive owner of one room.
type Host struct {
	Application app.Application
	Room        app.Room
	Store       Store
	Epoch       protocol.Epoch
	ClockOffset time.Duration // the error of the wall clock
	Now         time.Time
	// AlarmTime is the committed [protocol.RoomMetadata.AlarmTime].
	AlarmTime int64
	// Timers is the state after the last turn. It is due at once after the loss of a room with timers.
	Timers app.TimerState
	// Tasks holds the tasks that the current activation has started.
	Tasks []app.Task
	// Format is the stored format of the cluster.
	Format protocol.Format
	// History is that of every event.
	History *protocol.RoomHistory
	// LoadError, unless nil, fails every load.
	LoadError error
	// Needs has the latest turn's arguments of [app.RoomConfig.OnMigrationNeed].
	Needs []app.MigrationNeed
	// Elapsed is the time of [app.RoomConfig.ReadClock]. A handler can advance it.
	Elapsed time.Duration

	id     protocol.RoomID
	logger *slog.Logger
	// interruptedMigrations outlives the instances of one epoch.
	interruptedMigrations app.InterruptedMigrations
	// taskRun is nil unless Tasks[0] waits in an emit.
	taskRun    *app.TaskRun
	cancelTask context.CancelFunc
}

// NewHost activates an empty room at epoch 1, on January 1, 2030 UTC.
func NewHost(application app.Application, id protocol.RoomID, logger *slog.Logger) *Host {
	host := &Host{Application: application, Epoch: 1, Format: protocol.LatestFormat, Now: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), id: id, logger: logger}
	host.ReloadRoom()
	return host
}

// RunTurn is like [Host.RunSingleTurn], but it also runs the turns of the migrations that event needs.
// It returns the effects of the last turn, with the writes, outputs, schema and failures of the others.
func (h *Host) RunTurn(event app.Event) *app.Effects {
	sum := h.RunSingleTurn(event)
	for sum.Migrations != nil {
		event.PrepareRepetition(sum)
		next := h.RunSingleTurn(event)
		next.Writes, next.Outputs = append(sum.Writes, next.Writes...), append(sum.Outputs, next.Outputs...)
		next.RequiredSchema = max(next.RequiredSchema, sum.RequiredSchema)
		next.Failure, next.FailureCount = cmp.Or(next.Failure, sum.Failure), next.FailureCount+sum.FailureCount
		sum = next
	}
	return sum
}

// RunSingleTurn runs one turn of event at h.Now and commits its effects. It panics if a load fails.
func (h *Host) RunSingleTurn(event app.Event) *app.Effects {
	var effects app.Effects
	event.Time, event.Instant = h.Now.Add(h.ClockOffset), env.Instant(h.Now.UnixNano())
	h.Needs = nil
	event.Format = h.Format
	event.History, event.HadTimers = h.History, h.Timers.IsPending
	if event.Kind == app.EventConstructSpeculatively && h.History != nil { // The room's header follows the transfer.
		event.History = &protocol.RoomHistory{Cluster: h.History.Cluster}
	}
	event.InterruptedMigrations = h.interruptedMigrations
	if err := h.Room.RunTurn(&event, &effects); err != nil {
		panic(err)
	}
	h.Store.ApplyWrites(effects.Writes)
	h.interruptedMigrations = h.interruptedMigrations.MergePlan(effects.Migrations)
	h.Tasks = append(h.Tasks, effects.Tasks...)
	if event.Kind != app.EventConstructSpeculatively || effects.Timers.IsPending && !h.Timers.IsPending {
		h.Timers = effects.Timers
	}
	if effects.AlarmChanged {
		h.AlarmTime = effects.AlarmTime
	}
	return &effects
}

// RunTaskStep returns the next event of Tasks[0]. After the result, the caller removes that task.
func (h *Host) RunTaskStep(ctx context.Context) app.Event {
	if h.taskRun == nil {
		ctx, h.cancelTask = context.WithCancel(ctx)
		h.taskRun = app.NewTaskRun(ctx, h.Tasks[0])
	}
	event := h.taskRun.RunStep()
	if event.Kind == app.EventTaskResult {
		h.endTaskRun()
	}
	return event
}

func (h *Host) endTaskRun() {
	if h.taskRun != nil {
		h.cancelTask()
		h.taskRun = nil
	}
}

// ReloadRoom discards everything that is not stored, and keeps the epoch.
func (h *Host) ReloadRoom() {
	if h.Room != nil {
		h.Room.Close()
	}
	load := func(keys protocol.KeyRange) (protocol.Page, error) { return h.Store.Load(keys), h.LoadError }
	h.Room = h.Application.NewRoom(app.RoomConfig{
		ID: h.id, Epoch: h.Epoch, IsEmpty: h.Store.Keys.Len() == 0, Load: load, Logger: h.logger,
		OnMigrationNeed: func(need app.MigrationNeed) { h.Needs = append(h.Needs, need) },
		ReadClock:       func() env.Instant { return env.Instant(h.Elapsed) },
	})
	h.Tasks, h.Timers.DueTime = nil, 0
	h.endTaskRun()
}

// DiscardInstances keeps the cached keys and the running tasks, like a failed turn.
func (h *Host) DiscardInstances() {
	// The room takes this write for a change of its objects. No key is in its range.
	h.Room.ImportWrites([]protocol.Write{{Kind: protocol.WriteDeleteRange, Key: []byte{0}, Value: []byte{1}}})
	h.Timers.DueTime = 0
}

// CrashRoom activates the room under the next epoch with an empty cache.
func (h *Host) CrashRoom() {
	h.Epoch++
	h.interruptedMigrations = nil
	h.ReloadRoom()
}

// MoveRoom activates the room under the next epoch with a copy of its cache, and new instances.
func (h *Host) MoveRoom() {
	snapshot, objects := h.Room.ExportCache(), h.Room.ListInstances()
	h.CrashRoom()
	for more := true; more; {
		var chunk []byte
		chunk, more = snapshot.NextChunk(handoffChunkSize)
		if err := h.Room.ImportCache(chunk); err != nil {
			panic(err)
		}
	}
	for _, object := range objects {
		h.RunTurn(app.Event{Kind: app.EventConstructSpeculatively, Object: object})
	}
}
