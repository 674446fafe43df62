package engine

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// maxCacheSize bounds the cached keys of one room.
	maxCacheSize = 32 << 20
	// The approximate memory of a room, and of each loaded object and socket.
	roomOverhead   = 2 << 10
	objectOverhead = 512
	socketOverhead = 256
)

// room implements [app.Room].
type room struct {
	definition *rootType
	config     app.RoomConfig
	cache      *keycache.Cache
	codec      wire.Codec
	// loadError is set once a load has failed, which ends the activation.
	loadError error

	turn turn
	// hasMadeProgress says that the current event has produced output, or suspended a socket.
	hasMadeProgress bool
	// activeTurn is the number of the running turn, or zero. It is the only mutable
	// field that a stale handle reads, possibly from another goroutine.
	activeTurn atomic.Uint64
	// runningTasks holds the IDs of the tasks that this value started and that have no result yet.
	runningTasks []uint64
	// postponedResults has the results that await a check of the tasks, by ID: see task_postponement.go.
	postponedResults map[uint64]TaskResult
	// migrationFailures has the latest failure of each object's migration, by prefix. It belongs to one build, so it is not stored.
	migrationFailures map[string]app.MigrationFailure
	// restartCost is the time that events have spent in running again after migrations: see migration_need.go.
	restartCost time.Duration
	meter       storageMeter
	discards    discardTracker
	restarts    restartQueue
	// clientRecordMissCount counts the cache misses of readClientRecord, up to prefetchMissCount.
	clientRecordMissCount uint8

	decodedState
}

// decodedState is derived from the cache on demand. A rollback discards it.
type decodedState struct {
	isLoaded bool
	record   roomRecord
	objects  map[string]*objectState // by prefix; includes the ancestors of each element
	sockets  map[socketAddress]*socketState
	// environment is nil until an instance needs one.
	environment Environment
	timers      timerQueue
	// instanceSize is the sum of the sizes given to [Object.SetMemorySize].
	instanceSize int
	// taskOwners is nil, or has every stored task and possibly some that have finished since.
	taskOwners []taskOwner
	// lastSuspendedKeys has, for each gateway whose stream is ending, a key up to which all of its sockets are suspended.
	lastSuspendedKeys map[protocol.Incarnation]string
	// hasMarkedSubjectTags says that markSubjectTags has read the sockets.
	hasMarkedSubjectTags bool
}

func newRoom(definition *rootType, config app.RoomConfig) *room {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	if config.ReadClock == nil {
		startTime := time.Now()
		config.ReadClock = func() env.Instant { return env.Instant(time.Since(startTime)) }
	}
	r := &room{definition: definition, config: config}
	r.cache = keycache.New(r.loadPage, maxCacheSize, config.IsEmpty)
	r.discards.room = r
	return r
}

// loadPage unwinds the turn if the load fails, because no handler can act on the
// loss of its room. loadError ends the turn even if a handler recovers the panic.
func (r *room) loadPage(keyRange protocol.KeyRange) (page protocol.Page) {
	if r.turn.isSpeculative {
		panic(r.failTurn(errNotOwner))
	}
	if r.environment != nil && r.activeTurn.Load() != 0 {
		r.environment.SetLoading(true)
		defer r.environment.SetLoading(false)
	}
	if r.loadError == nil {
		page, r.loadError = r.config.Load(keyRange)
	}
	if r.loadError != nil {
		panic(r.loadError)
	}
	return page
}

func (r *room) loadRoomRecord() error {
	if r.isLoaded {
		return nil
	}
	r.record.layoutVersion = layoutVersion
	// An earlier release omits this field when it rewrites the record, but retains the postponed closes.
	r.record.latestCloseTime = r.turn.getMigrationRetryTime()
	if !r.readRecord(roomKey, &r.record) {
		r.record.latestCloseTime = 0
	}
	if r.record.layoutVersion != layoutVersion {
		return fmt.Errorf("roomd: stored layout version is %d, this build supports %d", r.record.layoutVersion, layoutVersion)
	}
	if !r.meter.isExact {
		r.meter.size = r.record.sizeBound
	}
	r.objects = map[string]*objectState{}
	r.sockets = map[socketAddress]*socketState{}
	r.isLoaded = true
	return nil
}

// allocateID returns an object or task ID that the room has never used.
func (r *room) allocateID() uint64 {
	r.record.lastID++
	return r.record.lastID
}

func (r *room) MemorySize() int {
	size := roomOverhead + r.cache.Size() + len(r.objects)*objectOverhead + len(r.sockets)*socketOverhead + r.instanceSize
	if r.environment != nil {
		size += r.environment.GetMemorySize() + r.timers.countTimers()*instanceTimerOverhead
	}
	return size
}

func (r *room) newLogger() *slog.Logger { return r.config.Logger.With("room", r.config.ID) }

func (r *room) discardDecodedState() {
	for _, timer := range r.timers.byID {
		r.restarts.addPrefix(timer.owner.prefix)
	}
	r.decodedState = decodedState{}
	r.discards.discardAll()
}

// restoreRuntimeState follows a rollback, and discards all decoded state except for the objects.
func (r *room) restoreRuntimeState() {
	if r.turn.size > 0 {
		r.taskOwners, r.hasMarkedSubjectTags = nil, false
		clear(r.sockets)
	}
	r.record = r.turn.initialRecord
}

func (r *room) Close() { r.discards.close() }

func (r *room) EvictIdle() {
	if root := r.objects[rootPrefix]; root != nil {
		root.evictIdleChildren()
	}
}
