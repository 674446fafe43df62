package engine

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// A room's other events wait for all turns of an event that needs migrations, so the sum of those turns is limited.
// An event whose next turn would exceed the limit is overdue: it is refused or postponed as on full storage.
// Each step of a MigrateStep restarts the sum, because the host reports it to the gateways.
//
// Invariant: an event becomes overdue only after it has committed a migration, so its repetitions make progress.
//
// For example, a request needs 30 migrations of 0.4 s. It gets 503 after 21 of them, the frames behind it run,
// and its repetition needs only the other 9.

// maxEventDuration is below the time after which a gateway closes the senders of waiting frames.
const maxEventDuration = 8500 * time.Millisecond

var errEventOverdue = &CloseError{Code: CloseTryAgainLater, Reason: "migrating: try again"}

// isTurnTimed reports whether a transaction of event reads the clock when it begins. Only rooms with migrations do.
func (r *room) isTurnTimed(event *app.Event) bool {
	return event.Migrations != nil || r.restartCost > 0
}

// limitEventDuration expects the next turn to take as long as the last of its kind.
func limitEventDuration(plan *app.MigrationPlan) {
	nextDuration := plan.LastRunDuration
	if len(plan.Pending) > 0 {
		nextDuration = plan.LastMigrationDuration
	}
	if plan.HasProgress && plan.TotalDuration+nextDuration > maxEventDuration {
		plan.Pending, plan.IsOverdue = nil, true
	}
}

// postponeOverdueEvent runs no application code. A close or an alarm continues behind the events that are waiting.
func (r *room) postponeOverdueEvent(event *app.Event, effects *app.Effects) {
	if err := r.refuseOrPostponeEvent(event, effects, errEventOverdue, 0); err != nil && r.loadError == nil {
		r.handleFailure(event, effects, err)
	}
	effects.Repeat = r.isStreamEndIncomplete(event)
}
