package app

import (
	"errors"
	"maps"
	"time"
)

// MigrationPlan is the progress of one event through the migrations that it needs, each of which takes a turn.
//
// A room returns it in [Effects.Migrations], and gets it back in [Event.Migrations] for the event's next turn. The plan thus
// outlives an instance whose migration times out or ends its process. Only a room interprets it, and nobody modifies it.
// It is not stored: the next owner of the room finds the remaining migrations when it runs the event.
type MigrationPlan struct {
	// Pending is a stack of objects. Unless it is empty, the next turn migrates the last one, and runs no handler.
	Pending []string
	// Failures has the migrations that failed for this event, by object, and the constructions that were interrupted.
	Failures map[string]MigrationFailure
	// LastMigrationDuration is how long the latest turn of a migration took.
	LastMigrationDuration time.Duration
	// LastRunDuration is how long the latest run of the handlers took, without its inline migrations.
	LastRunDuration time.Duration
	// TotalDuration is the sum of the event's turns, and IsOverdue says that it leaves no time for another.
	TotalDuration time.Duration
	IsOverdue     bool
	// HasProgress says that a migration has committed for the event.
	HasProgress bool
	// LacksSpace says that full storage has refused the turn of a migration.
	LacksSpace bool
	// DefersCloses says that an OnClose has interrupted the event's turn, so each close that the event causes needs its own.
	DefersCloses bool
	// RevertedPath is the last object that an [EventRevert] has finished.
	RevertedPath string
}

// MigrationFailure describes a migration that was rolled back.
type MigrationFailure struct {
	Cause string
	// RetryTime, in Unix milliseconds, is when an event without a client may try the migration again.
	RetryTime int64
	// IsInterruption says that the turn timed out or ended its process.
	IsInterruption bool
}

// InterruptedMigrations has the latest interruption of each object's migration. Each discards the room's
// instance, so the host keeps them for [Event.InterruptedMigrations]. A value is never modified.
type InterruptedMigrations map[string]MigrationFailure

// MergePlan returns m with the interruptions of plan, which may be nil.
func (m InterruptedMigrations) MergePlan(plan *MigrationPlan) InterruptedMigrations {
	if plan == nil {
		return m
	}
	for object, failure := range plan.Failures {
		if failure.IsInterruption && m[object] != failure {
			m = maps.Collect(maps.All(m))
			m[object] = failure
		}
	}
	return m
}

// MigrationNeed says that the running turn needs an object that it cannot use yet. Only a room interprets it.
type MigrationNeed struct {
	Kind   NeedKind
	Object string
}

// NeedKind is what a turn does about a [MigrationNeed].
type NeedKind uint8

const (
	// NeedStale gives application code an error, because the object must be migrated first.
	NeedStale NeedKind = iota
	// NeedInline calls the object's Migrate within the turn.
	NeedInline
	// NeedUnloadable gives application code an error for a failed migration or a missing type. It has no Object.
	NeedUnloadable
	// NeedConstruction calls the New of the object that gets a stored event, and NeedHandler follows when that has succeeded.
	NeedConstruction
	NeedHandler
	// NeedCloseHandlers calls OnClose for the sockets that the event's handler has closed, after that has succeeded.
	NeedCloseHandlers
	// NeedTimer runs the stored timer whose key is the Object.
	NeedTimer
)

// IsForMigration reports whether k concerns an object's schema or type. The other kinds only say which function is running.
func (k NeedKind) IsForMigration() bool { return k <= NeedUnloadable }

type interruptionError struct {
	error
	needs []MigrationNeed
}

func (e interruptionError) Unwrap() error { return e.error }

// NewInterruptionError returns the [Event.Failure] after a turn that timed out or ended its goroutine or process with cause.
// needs has that turn's arguments of [RoomConfig.OnMigrationNeed], in order.
func NewInterruptionError(cause error, needs []MigrationNeed) error {
	if len(needs) == 0 {
		return cause
	}
	return &interruptionError{cause, needs}
}

// ListMigrationNeeds returns the needs of a result of [NewInterruptionError], and nil for any other failure.
func ListMigrationNeeds(failure error) []MigrationNeed {
	if interruption, found := errors.AsType[*interruptionError](failure); found {
		return interruption.needs
	}
	return nil
}

// PrepareRepetition updates the event for its next turn, after one whose effects have Repeat set.
func (e *Event) PrepareRepetition(effects *Effects) {
	e.Failure = nil // It applies to one turn.
	if effects.Migrations != nil {
		e.Migrations = effects.Migrations
	}
}

// IsConversion reports whether the event's next turn is that of a migration or a revert.
func (e *Event) IsConversion() bool {
	return e.Kind == EventRevert || e.Migrations != nil && len(e.Migrations.Pending) > 0
}
