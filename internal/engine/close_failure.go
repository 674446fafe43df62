package engine

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
)

// The OnClose of a socket that a handler closes runs in that handler's transaction, so its failure rolls back both.
// The transaction then runs again, without the calls that have failed. It stores the other close events, which get
// a turn each, except for those that Delete, a restore or a resume must handle at once.
//
// Invariant: the failure of an OnClose consumes its own close event, and no other event.
//
// For example, a frame bans two guests, and OnClose fails for the first. The frame runs again, closes both,
// and stores the close event of the second.

// exactAttemptCount is the number of attempts that end at their first failed OnClose. Later ones continue, to find all
// failures at once, although those handlers see the writes of the failed ones. Deleting N sockets would otherwise take N attempts.
const exactAttemptCount = 3

// closeAttempt is the part of a turn that concerns the close events that it causes.
type closeAttempt struct {
	// index is the number of earlier attempts, and skippedKeys has the keys of the sockets whose OnClose failed in those.
	index       int
	skippedKeys map[string]bool
	failures    []closeFailure
	// hasUnhandledClose says that a close event needed an object that is unusable, or exceeded the turn's size.
	hasUnhandledClose bool
}

type closeFailure struct {
	socketKey string
	cause     error
}

// defersCloses reports whether the turn stores the close events that need not be handled at once.
func (t *turn) defersCloses() bool {
	return t.closes.index > 0 || t.event.Migrations != nil && t.event.Migrations.DefersCloses
}

// runClosingTransaction is runTransaction for a body that may cause close events.
func (r *room) runClosingTransaction(event *app.Event, effects *app.Effects, body func() error) error {
	var attempt closeAttempt
	var unhandledCause error
	for {
		err := r.applyMigrationFailures(event, r.runTransaction(event, effects, func() error {
			r.turn.closes = attempt
			defer func() { attempt = r.turn.closes }()
			if err := body(); err != nil || len(r.turn.closes.failures) == 0 {
				return err
			}
			return r.turn.closes.failures[0].cause
		}))
		switch blocked := findBlockedError(err); {
		case err == nil:
			if unhandledCause != nil {
				r.reportFailure(unhandledCause, effects)
			}
			return nil
		case r.loadError != nil, blocked != nil && blocked.reason == blockedByStaleObject:
			return err
		case len(attempt.failures) > 0:
			r.skipFailedCloses(&attempt, effects)
		case attempt.hasUnhandledClose && attempt.index == 0:
			unhandledCause = err
		case unhandledCause != nil && errors.Is(err, ErrLimitExceeded):
			return unhandledCause // The stored close events exceed the turn's size, so the event needs their handlers.
		default:
			return err
		}
		attempt = closeAttempt{index: attempt.index + 1, skippedKeys: attempt.skippedKeys}
	}
}

func (r *room) skipFailedCloses(attempt *closeAttempt, effects *app.Effects) {
	if attempt.skippedKeys == nil {
		attempt.skippedKeys = map[string]bool{}
	}
	for _, failure := range attempt.failures {
		attempt.skippedKeys[failure.socketKey] = true
		r.reportFailure(failure.cause, effects)
	}
}

// finishCloseEvents handles or stores the queued close events, after the handler that has caused them.
func (r *room) finishCloseEvents() error {
	t := &r.turn
	if len(t.pendingCloses) == 0 {
		return nil
	}
	if t.defersCloses() {
		t.pendingCloses = slices.DeleteFunc(t.pendingCloses, func(closed *closeRecord) bool { return t.closes.skippedKeys[closed.socketKey] })
		r.deferCloseHandlers()
		return nil
	}
	r.reportNeed(app.MigrationNeed{Kind: app.NeedCloseHandlers})
	return r.runCloseHandlers()
}

// handleCausedClose is handleClose for a close event that is not the turn's own.
func (r *room) handleCausedClose(closed *closeRecord) error {
	t, attempt := &r.turn, &r.turn.closes
	if t.migrationDepth > 0 || len(t.getPendingMigrations()) > 0 { // Its failure is that of the migration, which keeps the event.
		return r.handleClose(closed)
	}
	if attempt.skippedKeys[closed.socketKey] {
		t.dequeueClose(closed)
		return nil
	}
	if t.failure != nil {
		return t.failure
	}
	failureCount, wasWithinSizeLimit := len(attempt.failures), t.checkSize() == nil
	err := t.joinFailure(callAndRecover(func() error { return r.handleClose(closed) }))
	if err == nil {
		err = t.checkSize()
	}
	switch {
	case err == nil, r.loadError != nil, !wasWithinSizeLimit, errors.Is(err, errStorageFull):
		return err
	case t.checkSize() != nil, len(t.needs.prefixes) > 0 && t.failure != nil, findBlockedError(err) != nil, isConstructionError(err):
		attempt.hasUnhandledClose = true
		return err
	case len(attempt.failures) == failureCount: // Otherwise it has called Delete, and another OnClose may be the cause.
		attempt.failures = append(attempt.failures, closeFailure{closed.socketKey, err})
	}
	if attempt.index < exactAttemptCount || t.failure != nil {
		return err
	}
	t.dequeueClose(closed)
	return nil
}

// planDeferredCloses follows a turn that timed out or ended its process. It reports whether the event's
// own handler had returned, so that an OnClose was at fault. The event then runs again, and stores its close events.
func (r *room) planDeferredCloses(event *app.Event, effects *app.Effects) bool {
	if !slices.Contains(app.ListMigrationNeeds(event.Failure), app.MigrationNeed{Kind: app.NeedCloseHandlers}) {
		return false
	}
	r.logFailure(event.Failure, effects)
	plan := getMigrationPlan(event)
	plan.DefersCloses = true
	repeatWithPlan(effects, plan)
	return true
}
