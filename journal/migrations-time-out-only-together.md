# A timeout counted a healthy migration as failed

**Found by.** Reviews of [the handling of failed migrations](failed-migrations.md), by models.

**How it showed.** Twenty children each took 2 s to migrate. `Delete` of their parent timed out, ran again, and discarded all their `OnClose` calls.
A handler that hung after a child's migration, or that timed out only together with it, was retried each minute without limit.

**Cause.** A host knew only that the turn had begun a migration, so the next attempt counted that type as failed. The broken rule: a function
has failed only if it exceeds a limit by itself, as was already true of the turn size.

**Fix.** A turn also reports that a child's `Migrate` has returned. If it then times out, the event's migrations commit one by one ahead of it, on the path
that an excess of size takes. A further timeout then belongs to one `Migrate` or to the handler. An alarm's event is repeated, because a new one would time out again.

An independent tester, a model, found three faults in the first form, on real processes:

| Fault | Correction |
|---|---|
| An isolated room recorded a crash only in a copy of the event, so a handler that loaded 100 children and then crashed ended 202 processes. | The repeated event keeps that record. |
| A repeated alarm event ended with the stored close of a separate migration, so the alarm timed out again for each migration. | The event is repeated until it has handled the timer that timed out. |
| Outside `Delete`, each further `Migrate` replaced the report, so 20 migrations of 0.4 s failed forever. | The report stays for the rest of the turn. |

The model's oracle had excused every close that met a separate migration. It now excuses one only if that migration fails. At seeds 3,080 and 5,200, a separate migration
failed because it did not fit with that of its ancestor, so the turn's earlier migrations now commit before it.

**Cost.** One more timeout, or two more crashes, if the handler is at fault, or if a `Migrate` is after another has returned. A `Delete` can raise the room's schema although it then fails.
The handler starts again for each migration, and a task's result is reported as `ErrTaskInterrupted`.

**Still open.** Outside `Delete`, nothing commits ahead while the root has the old schema, because that would prevent the rollback of a build that hangs.
Such an event is kept, and tried each minute until another turn migrates the root. The same applies to the hanging handler of an unmigrated child whose type has no `Migrate`.
If one `Migrate` times out by itself, all pending ones of its type still count as failed, since each could cost another timeout.

**Tests.** `TestDeleteRunsCloseHandlersIfItsMigrationsTimeOutOnlyTogether`, `TestHandlerThatHangsAfterAChildsMigrationIsNotRetriedWithoutLimit` and
`TestEventsRunIfTheirHandlerTimesOutOnlyTogetherWithAMigration` fail without the fix. `TestCrashAfterMigrationsIsNotRepeatedForEachChild`,
`TestAlarmTimesOutOnceIfItsSeparateMigrationsCloseSockets` and `TestRequestSucceedsIfItsMigrationsTimeOutOnlyTogether` fail with the first form. `TestMigrationInvariantsAfterTimeouts` runs the model on this path.
`TestHangingHandlerIsNotRetriedWithoutLimitIfTheRootIsUnmigrated` and `TestDeleteRunsTheCloseHandlerOfAHealthyChildAfterATimeoutOfItsType` are expected failures.
