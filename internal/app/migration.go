package app

// MigrationPlan is the progress of one event through the migrations that it needs, each of which takes a turn.
//
// A room returns it in [Effects.Migrations], and gets it back in [Event.Migrations] for the event's next turn. The plan thus
// outlives an instance whose migration times out or ends its process. Only a room interprets it, and nobody modifies it.
// It is not stored: the next owner of the room finds the remaining migrations when it runs the event.
type MigrationPlan struct {
	// Pending is a stack of objects. Unless it is empty, the next turn migrates the last one, and runs no handler.
	Pending []string
	// Failures has the migrations that failed for this event, by object.
	Failures map[string]MigrationFailure
	// RestartCount is the number of times that the event's handlers were rolled back for a migration.
	RestartCount int
	// SearchKey is where the search for other objects to migrate continues, or empty before it has begun.
	SearchKey string
	// HasMissingType says that the event's handlers use a child whose type this build lacks.
	HasMissingType bool
}

// MigrationFailure describes a migration that was rolled back.
type MigrationFailure struct {
	Cause string
	// RetryTime, in Unix milliseconds, is when an event without a client may try the migration again.
	RetryTime int64
}

// PrepareRepetition updates the event for its next turn, after one whose effects have Repeat set.
func (e *Event) PrepareRepetition(effects *Effects) {
	e.Failure = nil // It applies to one turn.
	if effects.Migrations != nil {
		e.Migrations = effects.Migrations
	}
}
