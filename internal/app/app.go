// Package app is the boundary between a host and the application that it runs.
//
// The host owns everything distributed: ownership, streams, commits, the outbox
// and moves. Package roomd implements the other side: objects, storage, sockets,
// alarms and tasks, all of which it keeps in the room's key space. A [Room] turns
// one event into effects, and knows nothing about where they go.
package app

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Application is a set of room types. It is safe for concurrent use.
type Application interface {
	// RoomTypes lists the root types, in the order in which the application gave them.
	RoomTypes() []protocol.RoomType
	// AutoResponses returns the frames that gateways answer for rooms of roomType.
	AutoResponses(roomType string) []protocol.AutoResponse
	// GetResumeGracePeriod returns how long a socket of a room of roomType can stay suspended.
	GetResumeGracePeriod(roomType string) time.Duration
	// NewRoom returns a room with an empty cache. It runs no application code.
	NewRoom(config RoomConfig) Room
}

// RoomConfig describes one activation of a room.
type RoomConfig struct {
	ID    protocol.RoomID
	Epoch protocol.Epoch
	// IsEmpty says that the room has no stored keys, so it needs no loads.
	IsEmpty bool
	// Load reads stored keys, and suspends the calling turn meanwhile. The page
	// reflects all earlier turns, because the host commits them first, and none of
	// the current turn. The cache may therefore drop anything between turns. An
	// error means that the activation has ended; RunTurn must return it.
	Load func(protocol.KeyRange) (protocol.Page, error)
	// OnMigrationNeed, unless it is nil, is called by a turn that needs an object that it cannot use yet.
	// If that turn is interrupted, the host must pass the arguments to [NewInterruptionError].
	OnMigrationNeed func(MigrationNeed)
	// ReadClock, unless it is nil, replaces the monotonic clock with which turns measure the cost of migrations.
	ReadClock func() env.Instant
	// OnConstruction, unless it is nil, is called by a turn before and after the outermost call of a type's New function.
	OnConstruction func(isRunning bool)
	// Suspend, unless it is nil, calls blocking work for a turn, which meanwhile holds no worker and cannot time out.
	Suspend func(work func())
	// StartGoroutine, unless it is nil, replaces the go statement for application code that is neither a turn nor a task.
	StartGoroutine func(work func())
	Logger         *slog.Logger
}

// SuspendDuring calls work, which may block, through Suspend if that is set.
func (c *RoomConfig) SuspendDuring(work func()) {
	if c.Suspend == nil {
		work()
	} else {
		c.Suspend(work)
	}
}

// RunInBackground calls work on a new goroutine.
func (c *RoomConfig) RunInBackground(work func()) {
	if c.StartGoroutine == nil {
		go work()
	} else {
		c.StartGoroutine(work)
	}
}

// Room is the in-memory state of a room: object instances and cached keys. All of
// it can be rebuilt from the store, so the host hibernates a room by dropping
// this value, unless it has running tasks. Calls must not overlap.
type Room interface {
	// RunTurn handles event and then appends its effects to effects, which it does
	// not touch earlier. A failed handler is not an error: the turn is rolled back
	// and the effects close the sender. The only errors are those of Load.
	RunTurn(event *Event, effects *Effects) error

	// MemorySize estimates the bytes that the room holds, in constant time.
	MemorySize() int
	// EvictIdle drops the instances and cached keys of the children that no turn
	// has used since the previous call.
	EvictIdle()
	// Close frees what garbage collection cannot. It does not block, and may overlap a
	// turn, which may then return any error. A later turn fails, and runs no application code.
	Close()

	// ExportCache returns a snapshot of the cache for a warm handoff, in constant
	// time. The snapshot may be read while later turns run.
	ExportCache() CacheSnapshot
	// ImportCache adds the next chunk of a snapshot to a room that has run no turn.
	// It must not retain chunk.
	ImportCache(chunk []byte) error
	// ImportWrites follows the last chunk, with the writes of the turns that the
	// source ran after ExportCache. It discards the instances if [InvalidatesInstances].
	ImportWrites(writes []protocol.Write)
	// ListInstances returns a value of Event.Object for each object that has an instance, or whose timers await a restart.
	// The root and the objects with timers come first. Within both groups, parents precede their children.
	ListInstances() []string
}

// CacheSnapshot is an immutable copy of a room's cache.
type CacheSnapshot interface {
	// NextChunk encodes about maxBytes of the snapshot, and reports whether more remains.
	NextChunk(maxBytes int) (chunk []byte, more bool)
}

// EventKind is the cause of a turn.
type EventKind uint8

const (
	// EventInput is event number Seq of the stream (Gateway, Stream): Input.
	EventInput EventKind = iota
	// EventStreamEnd closes open sockets of Gateway's streams up to Stream, with
	// code 1006. The host repeats it while Effects.Repeat is set.
	EventStreamEnd
	// EventAlarm runs the earliest timed work that is due at Time, if any: an alarm,
	// the expiry of sessions, or the report of a task that an earlier epoch started.
	// If none is due, it limits the remaining time of each suspended socket to one grace period.
	EventAlarm
	// EventTaskResult delivers TaskResult, the return value of a [Task].
	EventTaskResult
	// EventConstruct constructs the instance of Object, if that exists and has none.
	EventConstruct
	// EventConstructSpeculatively is EventConstruct on the target of a move, while the source
	// still serves. It never loads and has no effects. If the construction would, the room is
	// left without instances.
	EventConstructSpeculatively
	// EventDeparture announces that a socket of Object has closed, whose last value was Presence. Its outputs begin
	// with a [protocol.DepartureDone] notice. It has none if this build lacks the object's type, so gateways ask the next owner.
	EventDeparture
	// EventTaskOutput delivers TaskResult, an argument of [EmitTaskOutput].
	EventTaskOutput
	// EventMessage handles Message, which concerns messages between rooms. Seq identifies its [MessageResult].
	EventMessage
	// EventRevert converts all objects to Schema, and runs no handler. Unless its last turn has a Failure,
	// a build with that schema can then run the room. No other event may run between its turns.
	EventRevert
	// EventTimer runs the earliest timer of an instance that is due at Instant, if any, or constructs an instance that has lost its timers.
	EventTimer
)

// IsFromTask reports whether k is one of the kinds that a [TaskRun] produces.
func (k EventKind) IsFromTask() bool { return k == EventTaskResult || k == EventTaskOutput }

// IsConstruction reports whether k is one of the kinds that only construct an instance.
func (k EventKind) IsConstruction() bool {
	return k == EventConstruct || k == EventConstructSpeculatively
}

// Event is the input of a turn.
type Event struct {
	Kind       EventKind
	Time       time.Time
	Instant    env.Instant // comparable only within one epoch
	Gateway    protocol.Incarnation
	Stream     protocol.StreamID
	Seq        uint64
	Input      protocol.Event
	TaskResult any
	Message    *MessageEvent
	Object     string
	Presence   *protocol.PresenceValue
	// Schema is the target of an EventRevert.
	Schema uint32
	// IsRequested is [protocol.DepartureNotice.IsRequested], for an EventDeparture.
	IsRequested bool
	// IsReplacement says that an EventDeparture follows another of the same socket, so its frame is a [protocol.DepartureNotice.Replacement].
	IsReplacement bool
	// Failure makes the turn consume the event as if its handler had returned this
	// error, without running application code. The host sets it for an event that
	// timed out or that crashed the process of an isolated room. If the event needed a
	// stale object then, it runs again instead: see [NewInterruptionError].
	Failure error
	// Migrations is nil, or the last [Effects.Migrations] of this event. If it has a pending
	// object, Failure is that of the object's migration, and does not consume the event.
	Migrations *MigrationPlan
	// InterruptedMigrations has those of all earlier [Effects.Migrations] of the activation.
	InterruptedMigrations InterruptedMigrations
	// TurnTimeout, unless it is zero, is when the host interrupts the turn.
	TurnTimeout time.Duration
	// IsStorageFull makes the turn fail if [NeedsSpace] is true for its writes. The
	// sender is refused, and an event without a sender is postponed.
	IsStorageFull bool
	// AcceptsMigrations exempts the writes of migrations from that rule, if a client waits for the turn.
	AcceptsMigrations bool
	// IsAboutToMove says that the room will probably change hosts once no task runs. The turn may leave new tasks to the next owner.
	IsAboutToMove bool
	// HadTimers says that the last [TimerState] of the room, possibly of an earlier owner or [Room], was pending.
	HadTimers bool
	// CanReplay says that the host has the frames after the [protocol.Request.Cursor] of an open.
	CanReplay bool
	// MeasuresWait asks for [Effects.WaitShare].
	MeasuresWait bool
	// Format is that of the host's view. The turn writes nothing newer.
	Format protocol.Format
	// History has the room's cluster, restores and recoveries. It may be nil.
	History *protocol.RoomHistory
}

// NewDeparture returns the event that must follow an OutputClearPresence, if any, for a socket with the value last.
func NewDeparture(output *protocol.Output, last *protocol.PresenceValue) (event Event, isNeeded bool) {
	isNeeded = len(output.Payload) > 0 && output.DecodeDepartureNotice().Stage == protocol.DepartureNone
	return Event{Kind: EventDeparture, Object: string(output.Payload), Presence: last}, isNeeded
}

// Effects accumulates the results of turns. The byte slices in it are immutable.
type Effects struct {
	Writes []protocol.Write
	// LazyWriteCount is the number of Writes that only count a session's frames.
	// They must commit with the watermark, and need not commit sooner.
	LazyWriteCount int
	// RequiredSchema is the schema of the objects that Writes create or migrate, or zero.
	// It raises [protocol.RoomMetadata.Schema] in the same commit.
	RequiredSchema uint32
	// HasConversionStep says that the last turn was a step of a migration or a revert, for which all events wait.
	HasConversionStep bool
	// Outputs have no Seq yet. A Blob has only Size and Parts. Every close of a
	// socket emits OutputClearPresence, ahead of the close handler's outputs.
	Outputs []protocol.Output
	// QueryCount is the number of turns that handled a frame and only replied to its sender.
	// Their outputs satisfy [protocol.Output.IsQueryReply].
	QueryCount int
	// Presence holds values that sockets set for themselves.
	Presence []protocol.PresenceValue
	// Tasks start once the turn has committed.
	Tasks    []Task
	Messages MessageEffects
	// AlarmTime replaces [protocol.RoomMetadata.AlarmTime] if AlarmChanged is set.
	// Every EventAlarm turn sets it.
	AlarmTime    int64
	AlarmChanged bool
	// Timers is the state after the last turn.
	Timers TimerState
	// ReplayNeed is the last that a turn has stated.
	ReplayNeed ReplayNeed
	// Repeat says that the last event needs another turn.
	Repeat bool
	// Migrations, unless nil, is the plan for that turn: see [Event.PrepareRepetition]. The host
	// takes these effects before it starts the turn, so that it knows the plan if the turn times out.
	Migrations *MigrationPlan
	// HasUnrecordedFailure says that a frame has failed, and that its socket could not be removed. No later frame of that socket may run.
	HasUnrecordedFailure bool
	// Failure is the error of the last turn that was rolled back, or empty.
	Failure string
	// FailureCount is the number of those turns.
	FailureCount int
	// WaitShare, from 0 to 1, estimates the share of the room's recent turn time in which its code was blocked.
	// It is zero without [Event.MeasuresWait], and in virtual time.
	WaitShare float64
	// IsWaitSampled says that WaitShare is from current samples. Otherwise that is zero.
	IsWaitSampled bool
}

// TimerState tells the host when a room needs an [EventTimer]. The timers of instances are not stored.
type TimerState struct {
	// IsKnown is false if no turn has reported the state, which is then unchanged.
	IsKnown, IsPending bool
	DueTime            env.Instant
}

// ReplayNeed tells the host for which sockets it must keep the room's recent output.
type ReplayNeed uint8

// The values of [ReplayNeed].
const (
	ReplayNeedUnchanged ReplayNeed = iota
	// ReplayForConnectedSockets lasts until the room has no stream.
	ReplayForConnectedSockets
	// ReplayForSuspendedSockets says that a socket has lost its connection, and that its client may still resume.
	ReplayForSuspendedSockets
)

// Task is blocking work. Its context is canceled when the activation ends, and
// its result is then discarded. It does not panic. A [TaskRun] runs it.
type Task func(ctx context.Context) (result any)

// TurnError marks the cause of a failed turn in the log, which application code also writes to.
type TurnError struct{ Cause error }

func (e TurnError) Error() string { return e.Cause.Error() }

// Fault is a failure of a room's code that is a danger to other rooms of its process.
type Fault struct {
	Room  protocol.RoomID
	Cause string
	// NeedsRestart says that the code is still running, and cannot be stopped.
	NeedsRestart bool
}

// SessionKeyPrefix starts the keys of a room's roomd.v1 sessions, which a restore omits.
const SessionKeyPrefix = "d"

// TaskKeyPrefix starts the keys of a room's unfinished tasks, which an import under another ID omits.
const TaskKeyPrefix = "e"

// InvalidatesInstances reports whether an instance that was constructed before writes can
// differ from one constructed after them. Application code cannot read sessions.
func InvalidatesInstances(writes []protocol.Write) bool {
	return slices.ContainsFunc(writes, func(write protocol.Write) bool {
		return write.Kind == protocol.WriteDeleteRange || !bytes.HasPrefix(write.Key, []byte(SessionKeyPrefix))
	})
}

// IsObjectKey reports whether key is outside the runtime's records of a room: the room's
// own record, and those of its timers, sockets, sessions and tasks.
func IsObjectKey(key []byte) bool { return len(key) == 0 || key[0] < 'a' || key[0] > 'e' }
