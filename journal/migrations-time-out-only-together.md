# A timeout counted a healthy migration as failed

**Found by.** Reviews of [the handling of failed migrations](failed-migrations.md), by models.

**How it showed.** Twenty children each took 2 s to migrate. `Delete` of their parent timed out, ran again, and discarded all their `OnClose` calls.
A handler that hung after a child's migration, or that timed out only together with it, was retried each minute without limit.

**Cause.** A host knew only that the turn had begun a migration, so the next attempt counted that type as failed. The broken rule: a function
has failed only if it exceeds a limit by itself, as was already true of the turn size.

**Fix.** A turn also reports that a child's `Migrate` has returned. If it then times out, the event's migrations commit one by one ahead of it, on the path
that an excess of size takes. A further timeout then belongs to one `Migrate` or to the handler. An alarm's event is repeated, because a new one would time out again.

**Cost.** One more timeout if the handler hangs, or if a `Migrate` hangs after another has returned within `Delete`. That `Delete` can raise the room's schema although it then fails.
The handler starts again for each migration, and a task's result is reported as `ErrTaskInterrupted`.

**Still open.** Outside `Delete`, nothing commits ahead while the root has the old schema, because that would prevent the rollback of a build that hangs.
Such an event is kept, and tried each minute until another turn migrates the root. The same applies to the hanging handler of an unmigrated child whose type has no `Migrate`.
If one `Migrate` times out by itself, all pending ones of its type still count as failed, since each could cost another timeout.

**Tests.** `TestDeleteRunsCloseHandlersIfItsMigrationsTimeOutOnlyTogether`, `TestHandlerThatHangsAfterAChildsMigrationIsNotRetriedWithoutLimit` and
`TestEventsRunIfTheirHandlerTimesOutOnlyTogetherWithAMigration` fail without the fix. `TestMigrationInvariantsAfterTimeouts` runs the model on this path.
`TestHangingHandlerIsNotRetriedWithoutLimitIfTheRootIsUnmigrated` and `TestDeleteRunsTheCloseHandlerOfAHealthyChildAfterATimeoutOfItsType` are expected failures.
