package sandbox

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// startRetryDelay is the time between attempts to start a process. An event fails if one fails after startRetryDuration.
	startRetryDelay    = 500 * time.Millisecond
	startRetryDuration = 5 * time.Second
)

var (
	errClosed   = errors.New("the host has closed the room's instance")
	errReleased = errors.New("the room was released while it waited for a process")
)

// room switches between an instance in the host and one in a child process.
type room struct {
	// Room is the instance in the host. While isRemote is set, it runs no application code, and its
	// cache is empty between turns, because it does not see the writes of the child process.
	app.Room
	application *Application
	// isIsolated says that the room has an entry in isolation.
	isolation  *map[protocol.RoomID]bool
	isIsolated bool
	isRemote   bool
	// needsOwnProcess says that the room may have ended a process, by a crash or a timeout.
	needsOwnProcess bool
	// hasInterruptedTask says that a task of the room ran when the shared process crashed. The room asks for its own
	// process only at its next event, when the rooms whose turns were interrupted have taken the capacity.
	hasInterruptedTask bool
	// continuedRetry belongs to the event whose latest turn has asked for a migration.
	continuedRetry retryState
	config         app.RoomConfig
	// isOpening says that a turn waits for an instance in a child process.
	isOpening atomic.Bool

	// mutex guards what Close and SampleCPU use during a turn: isClosed, and assignments to remote and Room.
	mutex    sync.Mutex
	remote   *remoteInstance // nil until a turn needs it
	isClosed bool
}

func (r *room) RunTurn(event *app.Event, effects *app.Effects) error {
	r.refreshIsolation()
	// A released room first receives the results of its tasks.
	if r.isRemote != r.isIsolated && (r.remote == nil || r.remote.taskCount == 0) {
		r.discardInstances()
		r.isRemote = r.isIsolated
	}
	switch {
	case r.isRemote && event.Kind == app.EventConstructSpeculatively:
		return nil
	case r.isRemote:
		if err := r.runIsolatedTurn(event, effects); !errors.Is(err, errReleased) {
			return err
		}
		return r.RunTurn(event, effects)
	case r.isLostResult(event):
		return nil
	}
	return r.Room.RunTurn(event, effects)
}

func (r *room) refreshIsolation() {
	if isolation := r.application.isolation.Load(); isolation != r.isolation {
		r.isolation = isolation
		_, r.isIsolated = (*isolation)[r.config.ID]
	}
}

// isLostResult reports whether event is the result or an output of a task that ran in another process than
// the room does now. The new instance reports that task as interrupted, as it does after a move.
func (r *room) isLostResult(event *app.Event) bool {
	if !event.Kind.IsFromTask() {
		return false
	}
	if result, isRemote := event.TaskResult.(remoteResult); isRemote {
		return result.instance != r.remote
	}
	return r.isRemote
}

// retryState lasts for all turns of an event, because its repetition after a crash can begin with migrations.
type retryState struct {
	// hasCrashed says that the event has ended a process.
	hasCrashed bool
	// instance, unless nil, was opened for the event, and has run only its turns.
	instance *remoteInstance
}

// runIsolatedTurn repeats the turn if its process ends. The event fails only if it then also ends a
// process that has run nothing else, so a task, another room or an operator's signal fails no event.
func (r *room) runIsolatedTurn(original *app.Event, effects *app.Effects) error {
	event := new(*original)
	var retry retryState
	if event.Migrations != nil {
		retry = r.continuedRetry
	}
	r.continuedRetry = retryState{}
	sharedCrashCount := 0
	var wait memoryWait
	for event.Failure == nil && !r.isLostResult(event) {
		isNew := r.remote == nil
		if isNew {
			// Only a process of its own can fail the event. But that can make all other suspects wait, and one crash
			// of the shared process interrupts many healthy turns.
			mayReplaceShared := sharedCrashCount >= 2 || sharedCrashCount == 1 && (*r.isolation)[r.config.ID]
			if err := r.openRemote(mayReplaceShared, &wait); errors.Is(err, errClosed) || errors.Is(err, errReleased) {
				return err
			} else if err != nil {
				event.Failure = fmt.Errorf("cannot start a process for the isolated room: %w", err)
				break
			}
			retry.instance = r.remote
		}
		remote := r.remote
		hadTasks := remote.taskCount > 0
		wasRunning := remote.process.canRunTurns() || hadTasks
		if err := remote.runTurn(event, effects, &r.config); !errors.Is(err, errProcessEnded) {
			if effects.Migrations != nil {
				r.continuedRetry = retry
			}
			return err
		}
		crash := remote.process.waitForEnd()
		r.closeRemote()
		switch {
		case isNew && remote.process.isMemoryReclaimed.Load():
			wait.isPending = true
		case crash.Cause == "":
		case remote.process.owner == "":
			r.needsOwnProcess = crash.Room == r.config.ID || crash.Room == "" && (wasRunning || remote.pool.hasRunRecently(remote))
			r.hasInterruptedTask = hadTasks && r.needsOwnProcess
			if wasRunning && r.needsOwnProcess {
				sharedCrashCount++
			}
		case retry.hasCrashed && retry.instance == remote && !hadTasks:
			event.Failure = app.NewInterruptionError(errors.New("the room's process ended: "+crash.Cause), remote.migrationNeeds)
		default:
			r.needsOwnProcess = true
		}
		retry.hasCrashed = retry.hasCrashed || wasRunning && crash.Cause != ""
	}
	if event.Failure != nil {
		r.needsOwnProcess = true
		r.closeRemote()
	}
	if r.isLostResult(event) {
		return nil
	}
	defer r.discardInstances() // the cache would miss the writes of the next process
	return r.Room.RunTurn(event, effects)
}

// memoryWait is the state of one event's wait for memory.
type memoryWait struct {
	// isPending says that the latest attempt lacked memory, so that the next must be delayed.
	isPending bool
	deadline  time.Time // zero until the first delay
}

// openRemote sets r.remote. It fails only if the room is closed or released, if memory
// is lacking for [Config.MemoryWaitTimeout], or if processes keep failing to start.
func (r *room) openRemote(mayReplaceShared bool, wait *memoryWait) error {
	r.isOpening.Store(true)
	defer r.isOpening.Store(false)
	initialFaultCount := r.application.pool.faultCount.Load()
	for startTime := time.Now(); ; {
		if wait.isPending {
			if err := r.waitForMemory(wait); err != nil {
				return err
			}
			// Events that were interrupted twice run alone one after another. Each adds a run of main, so they stop once the fault is found.
			mayReplaceShared = mayReplaceShared && r.application.pool.faultCount.Load() == initialFaultCount
			r.needsOwnProcess = r.needsOwnProcess && mayReplaceShared
		}
		err := r.assignProcess(mayReplaceShared)
		if errors.Is(err, errNoMemory) {
			wait.isPending = true
			continue
		}
		if err == nil {
			err = r.remote.openInstance(r.config)
		}
		if err == nil || errors.Is(err, errClosed) {
			r.needsOwnProcess = false
			r.hasInterruptedTask = false
			return err
		}
		isStartFailure := r.remote == nil || !r.remote.process.hasStarted.Load() && r.remote.process.waitForEnd().Cause != ""
		wait.isPending = r.remote != nil && r.remote.process.isMemoryReclaimed.Load()
		r.closeRemote()
		if isStartFailure && !wait.isPending {
			r.application.pool.config.Logger.Error("cannot start a process for an isolated room", "room", r.config.ID, "error", err)
			if time.Since(startTime) >= startRetryDuration {
				return err
			}
			time.Sleep(startRetryDelay)
		}
	}
}

// waitForMemory delays the next start of a process. It returns errReleased or errNoMemory if the wait must end.
func (r *room) waitForMemory(wait *memoryWait) error {
	wait.isPending = false
	if wait.deadline.IsZero() {
		wait.deadline = time.Now().Add(r.application.pool.config.MemoryWaitTimeout)
	}
	time.Sleep(startRetryDelay)
	r.refreshIsolation()
	switch {
	case !r.isIsolated:
		return errReleased
	case time.Now().After(wait.deadline):
		return errNoMemory
	}
	return nil
}

func (r *room) assignProcess(mayReplaceShared bool) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return errClosed
	}
	isConfirmed := (*r.isolation)[r.config.ID]
	prefersShared := r.application.pool.config.HasSlowStart && !isConfirmed && !r.needsOwnProcess
	r.remote, err = r.application.pool.addInstance(instanceRequest{
		room: r.config.ID, group: r.application.getSharedGroup(r.config.ID), isConfirmed: isConfirmed,
		prefersShared: prefersShared, mayReplace: r.mayReplace, mayReplaceShared: mayReplaceShared,
		mayInterruptTurn: r.needsOwnProcess && r.hasInterruptedTask,
	})
	return err
}

// mayReplace reports whether the room may take the process of owner. Confirmation alone does not
// outrank another confirmed room, or more such rooms than processes would start one for each turn.
func (r *room) mayReplace(owner protocol.RoomID) bool {
	isConfirmed := *r.isolation
	return r.needsOwnProcess || isConfirmed[r.config.ID] && !isConfirmed[owner]
}

func (r *room) closeRemote() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remote != nil && !r.isClosed {
		r.remote.closeInstance()
	}
	r.remote = nil
}

func (r *room) discardInstances() {
	r.closeRemote()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Room.Close()
	r.Room = r.application.Application.NewRoom(r.config)
}

func (r *room) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remote != nil && !r.isClosed {
		r.remote.closeInstance()
	}
	r.isClosed = true
	r.Room.Close()
}

// findTurnProcess returns the child process that runs the room's turn, or nil.
// awaitsRuntime says that the turn still waits for one, or for the copy of its large sends.
func (r *room) findTurnProcess() (_ *process, awaitsRuntime bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.remote == nil || !r.remote.process.hasStarted.Load() {
		return nil, r.isOpening.Load()
	}
	return r.remote.process, r.remote.isReceivingBlobs.Load()
}

// SampleCPU implements [app.CPUSampler].
func (r *room) SampleCPU() app.CPUSample {
	switch child, awaitsRuntime := r.findTurnProcess(); {
	case awaitsRuntime:
		// Neither the application's main function nor that copy is the room's code, so the turn waits as it does in a paused process.
		return app.CPUSample{RunnableCount: 1}
	case child != nil:
		return child.sampleCPU()
	}
	return r.application.sampler.SampleProcess(os.Getpid())
}

// IsTurnBlocked implements [app.CPUSampler].
func (r *room) IsTurnBlocked(turnAge time.Duration) bool {
	switch child, awaitsRuntime := r.findTurnProcess(); {
	case awaitsRuntime:
		return false
	case child != nil:
		return child.inspector.IsTurnBlocked(r.config.ID, turnAge, child.inspectRooms)
	}
	return r.application.inspector.IsTurnBlocked(r.config.ID, turnAge, evidence.InspectRooms)
}

func (r *room) ImportCache(chunk []byte) error {
	if r.isRemote {
		return nil
	}
	return r.Room.ImportCache(chunk)
}

func (r *room) ImportWrites(writes []protocol.Write) {
	if !r.isRemote {
		r.Room.ImportWrites(writes)
	}
}

func (r *room) EvictIdle() {
	if r.remote != nil {
		r.remote.needsEviction = true
	}
	r.Room.EvictIdle()
}

func (r *room) MemorySize() int {
	if r.remote != nil {
		return r.Room.MemorySize() + r.remote.blobs.size + r.remote.memorySize
	}
	return r.Room.MemorySize()
}
