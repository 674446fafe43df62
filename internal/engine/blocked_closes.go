package engine

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// A close event that needs a failed migration fails its transaction, which then runs again without it. That postpones the
// event, unless Delete removes its object. Delete must discard it, so it finds exactly those events, in few attempts:
//
//  1. A Migrate fails, and blockedCloses records it.
//  2. The next attempt rejects that migration without running it. Nothing is then partly converted, so the attempt
//     continues to the end of that Delete, records each close event that needs the migration too, and is rolled back.
//  3. The last attempt discards the recorded events, and runs the others.
//
// Step 2 takes one attempt per call of Delete. After maxSocketAttempts attempts it therefore continues to the end
// of the transaction. It does not do so earlier, because the code after Delete would run twice within one turn timeout.
const (
	// maxBlockedObjects is the number of objects from which all close events are postponed.
	// It is also the number of failed migrations from which all pending ones of their types are rejected.
	maxBlockedObjects = 8
	// Each attempt can make another close event need the migration. A failure after maxSocketAttempts
	// therefore blocks all events of its object, and the one that reaches maxCloseAttempts all events.
	maxSocketAttempts = maxBlockedObjects + 4
	maxCloseAttempts  = maxSocketAttempts + maxBlockedObjects
)

var errMigrationRejected = errors.New("this migration, or too many of its type, failed in earlier attempts at this turn")

// closeScope has the close events that need the running function. Those are all of an object's while
// it is loaded and constructed, and one socket's during OnClose. The zero value has none.
type closeScope struct {
	objectPrefix string
	socketKey    string // empty for all sockets of the object
}

// blockedCloses has the close events that needed a failed migration in the attempts at an event.
type blockedCloses struct {
	// exemptAttemptCount counts the attempts that a further call of Delete ended with a rejection, and attemptCount all others.
	attemptCount, exemptAttemptCount int
	// rejectedDeletes has the prefixes of the objects whose Delete has returned a rejection.
	rejectedDeletes []string
	scopes          map[closeScope]bool
	// objectPrefixes has the objects of scopes.
	objectPrefixes map[string]bool
	// migrations has those that failed, each once.
	migrations []migration
}

// addFailure records a failed attempt. It reports whether the event may run again without the close events that caused it.
func (b *blockedCloses) addFailure(failure *migrationError) bool {
	scope := failure.closeScope
	if scope.objectPrefix == "" || b.attemptCount == maxCloseAttempts {
		return false
	}
	if !b.continuesAfterDelete() && len(b.rejectedDeletes) > b.exemptAttemptCount+1 {
		b.exemptAttemptCount++
	} else if b.attemptCount++; b.attemptCount > maxSocketAttempts {
		scope.socketKey = ""
	}
	b.addScope(scope)
	if origin := failure.getOrigin(); !failure.isRejected && !b.containsMigration(origin.prefix, origin.typeName) {
		b.migrations = append(b.migrations, *origin)
	}
	return true
}

// continuesAfterDelete reports whether Delete leaves a rejection to the end of the transaction, instead of returning it.
func (b *blockedCloses) continuesAfterDelete() bool {
	return b.attemptCount+b.exemptAttemptCount >= maxSocketAttempts
}

func (b *blockedCloses) addScope(scope closeScope) {
	if b.scopes == nil {
		b.scopes = map[closeScope]bool{}
		b.objectPrefixes = map[string]bool{}
	}
	b.scopes[scope] = true
	b.objectPrefixes[scope.objectPrefix] = true
}

// containsObject selects the close events to postpone. That loses nothing, so it saves attempts
// by matching all sockets of an object, and from maxBlockedObjects on, all objects.
func (b *blockedCloses) containsObject(prefix string) bool {
	return len(b.objectPrefixes) >= maxBlockedObjects || b.objectPrefixes[prefix] || b.attemptCount == maxCloseAttempts
}

// containsClose selects the close events that Delete discards.
func (b *blockedCloses) containsClose(closed *closeRecord) bool {
	prefix := closed.socket.objectPrefix
	return b.scopes[closeScope{objectPrefix: prefix}] || b.scopes[closeScope{prefix, closed.socketKey}] || b.attemptCount == maxCloseAttempts
}

// containsMigration selects the migrations to reject, by the prefix and the type of their object.
func (b *blockedCloses) containsMigration(prefix, typeName string) bool {
	return slices.ContainsFunc(b.migrations, func(m migration) bool {
		return m.prefix == prefix || len(b.migrations) >= maxBlockedObjects && m.typeName == typeName
	})
}

// isDeleting reports whether a running call of Delete will remove the object at prefix.
func (t *turn) isDeleting(prefix string) bool {
	return slices.ContainsFunc(t.deletingPrefixes, func(deletedPrefix string) bool { return strings.HasPrefix(prefix, deletedPrefix) })
}

// checkBlockedMigration fails the turn if a close event within Delete needs the child o, whose migration has failed before.
func (o *objectState) checkBlockedMigration() error {
	r, t := o.room, &o.room.turn
	if o.record.schema == r.definition.Schema || !t.isDeleting(t.closeScope.objectPrefix) || !t.blockedCloses.containsMigration(o.prefix, o.record.typeName) {
		return nil
	}
	return r.failTurn(&migrationError{migration: *o.newMigration(), cause: errMigrationRejected, isRejected: true})
}

// tryCloseBeforeDelete is like handleClose. If closed needs a rejected migration, it instead blocks that
// event, and moves the turn's failure to turn.rejection, so that the other close events can be tried first.
func (r *room) tryCloseBeforeDelete(closed *closeRecord) (err error) {
	t := &r.turn
	if t.failure != nil {
		return t.failure
	}
	func() {
		defer func() {
			if findRejection(t.failure) != nil {
				_ = recover() // The handler may panic with the error that it gets for the child.
			}
		}()
		err = r.handleClose(closed)
	}()
	if err == nil && t.failure == nil {
		return nil
	}
	// The turn has no failure if the type of the closed socket's own object is missing.
	failure := findRejection(cmp.Or(t.failure, err))
	if failure == nil {
		return cmp.Or(err, t.failure)
	}
	t.blockedCloses.addScope(failure.closeScope)
	t.dequeueClose(closed)
	t.failure = nil
	t.rejection = failure
	return nil
}

// applyRejection makes t.rejection the turn's failure, because a later one may be due to the close handler that it interrupted.
// It returns false if there is none, or if a failed migration takes precedence because it blocks further close events.
func (t *turn) applyRejection() bool {
	if t.rejection == nil {
		return false
	}
	if failure, isMigration := errors.AsType[*migrationError](replaceFaultyError(t.failure)); isMigration && failure.closeScope.objectPrefix != "" {
		return false
	}
	t.failure = t.rejection
	return true
}

// returnRejection ends the innermost running Delete with t.rejection, if that applies, and otherwise returns err.
func (t *turn) returnRejection(err error) error {
	if !t.applyRejection() {
		return err
	}
	if b, prefix := &t.blockedCloses, t.deletingPrefixes[len(t.deletingPrefixes)-1]; !slices.Contains(b.rejectedDeletes, prefix) {
		b.rejectedDeletes = append(b.rejectedDeletes, prefix)
	}
	return t.failure
}

// findRejection returns the cause of err if that is a rejected migration which a close event needed, or nil.
func findRejection(err error) *migrationError {
	failure, isMigration := errors.AsType[*migrationError](replaceFaultyError(err))
	if !isMigration || !failure.isRejected || failure.closeScope.objectPrefix == "" {
		return nil
	}
	return failure
}
