# `Delete` repeated a failing migration for each socket

**Found by** an independent tester (a model), as two regressions of [the fix for discarded calls](delete-discards-unrelated-close-handlers.md).

**How it showed.** With 129 sockets whose `OnClose` needed a child that could not be migrated, `Delete` of an ancestor failed on every retry. With 30, and a `Migrate` that failed after 200 ms, the turn timed out and the room was isolated.

**Cause.** Each attempt at the turn ran the same `Migrate` again, and revealed one socket. The broken rule: an ancestor can delete a child that cannot be migrated, in a number of attempts that does not grow with the sockets.

**Fix.** `blockedCloses` records the failed migration. Within `Delete`, later attempts reject it before it changes anything, so one attempt can continue through all close events and record each that needs it. That attempt is rolled back,
and the next discards those events. After eight failed migrations, all pending ones of their types are rejected. If handlers keep revealing new events, `Delete` discards by object after 12 attempts, and all after 20, as 697cb97 did from the start.

| Rejected (reasoned, not built) | Why |
|---|---|
| Only falling back to 697cb97's behaviour after 128 attempts | Unrelated calls would be lost from 129 sockets on, and the handlers would still run 128 times. |
| Continuing after a `Migrate` that really failed | The other handlers could read partly converted values. |

**Cost.** One more attempt than in 697cb97. In it, a handler sees the partial effects of those that the rejection interrupted, which can change whether it needs the child.
After eight failures, a call is discarded if it needs an unmigrated child of those types, even one that could be migrated.

**Tests.** `TestDeleteRepeatsNoFailedMigrationForManyCloseHandlers`, `TestDeleteSucceedsIfAlwaysTheFirstCloseHandlerNeedsAFailedMigration`, and `TestDeleteMakesABoundedNumberOfAttemptsForManyChildren`, which again allows eight calls of `Migrate`.

**Superseded.** [`Delete` no longer discards any call](../migration-turns.md), so this mechanism is gone. The scenarios of its tests are in `internal/apitest/migration_delete_test.go`, which now requires every call.
