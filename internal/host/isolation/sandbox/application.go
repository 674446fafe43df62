// Package sandbox runs the code of isolated rooms in child processes, so that it cannot
// crash, stall or exhaust the host. It is no security boundary.
//
// The host keeps the room's ownership, streams and commits. A child process holds only an
// instance, which is a cache, so ending the process loses nothing but running tasks.
package sandbox

import (
	"cmp"
	"log/slog"
	"os/exec"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Config configures an [Application].
type Config struct {
	// NewCommand returns a process that calls [Serve] with the same room types.
	NewCommand func() *exec.Cmd
	// MaxProcesses bounds the processes that have one room. Further rooms share one more.
	MaxProcesses int
	// HasSlowStart says that sockets cannot wait for a new process. The shared process of
	// each [sharedGroup] is then always running, and suspects use it until they may have ended it.
	HasSlowStart bool
	// GetMemoryLimit returns the resident bytes of all processes above which the largest is killed.
	GetMemoryLimit func() int
	// ReserveMemory, if not nil, receives the bytes that the processes need, so that the host keeps its garbage out of them.
	// It is called at each measurement, never concurrently, and with zero once no process runs or is awaited.
	ReserveMemory func(bytes int)
	// MemoryWaitTimeout is how long an event waits for memory for a process before it fails. Zero means 5 minutes.
	MemoryWaitTimeout time.Duration
	// MaxConfirmedMemoryBytes is a second such limit, for the processes that belong to one confirmed room each.
	// It omits the others, because a suspect may be healthy and then needs the memory that it would have in the host.
	// It counts only what a process adds after the main function.
	MaxConfirmedMemoryBytes int
	// MainMemoryBytes estimates the memory of a process after the main function, until the pool has measured one.
	MainMemoryBytes int
	// ReportFault is called, on any goroutine, when a room has ended a process. It must not block.
	ReportFault func(app.Fault)
	Logger      *slog.Logger
}

// Application is an [app.Application] whose isolated rooms run in child processes.
type Application struct {
	app.Application
	pool      *pool
	isolation atomic.Pointer[map[protocol.RoomID]bool]
	// recentSuspects is the argument of SetRecentSuspects.
	recentSuspects atomic.Pointer[map[protocol.RoomID]bool]
	sampler        evidence.CPUSampler // of the host's process
	inspector      evidence.Inspector  // likewise
}

// NewApplication returns an application that runs the other rooms with local.
func NewApplication(local app.Application, config Config) *Application {
	config.MemoryWaitTimeout = cmp.Or(config.MemoryWaitTimeout, startTimeout)
	if config.ReserveMemory == nil {
		config.ReserveMemory = func(int) {}
	}
	p := &pool{config: config, mainMemoryBytes: config.MainMemoryBytes}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.prestartSharedProcess(groupDefault)
	p.prestartSharedProcess(groupRecentSuspects)
	return &Application{Application: local, pool: p}
}

// SetIsolatedRooms isolates the keys of isConfirmed, and no other room, from each room's next turn.
// It retains the map.
func (a *Application) SetIsolatedRooms(isConfirmed map[protocol.RoomID]bool) {
	a.isolation.Store(&isConfirmed)
}

// SetRecentSuspects names the suspects with [protocol.EvidenceRecentTurn].
// It must precede the call of SetIsolatedRooms that isolates them, and it retains the map.
func (a *Application) SetRecentSuspects(isRecentSuspect map[protocol.RoomID]bool) {
	a.recentSuspects.Store(&isRecentSuspect)
}

func (a *Application) getSharedGroup(room protocol.RoomID) sharedGroup {
	if isRecentSuspect := a.recentSuspects.Load(); a.pool.config.HasSlowStart && isRecentSuspect != nil && (*isRecentSuspect)[room] {
		return groupRecentSuspects
	}
	return groupDefault
}

// NewRoom implements [app.Application].
func (a *Application) NewRoom(config app.RoomConfig) app.Room {
	r := &room{Room: a.Application.NewRoom(config), application: a, config: config}
	r.config.IsEmpty = false // later instances may follow a write
	return r
}
