# A timeout counts a healthy migration as failed

**Found by.** Reviews of [the handling of failed migrations](../failed-migrations.md), by models.

**How it showed.** Twenty children each took 2 s to migrate. `Delete` of their parent timed out, ran again, and discarded all their `OnClose` calls.
A handler that hung after a child's migration, or that timed out only together with it, was retried each minute without limit.
A request that loads 20 children of 0.4 s each gets 500 every time.

**Cause.** A host knows only that the turn has begun a migration, so the next attempt counts that type as failed. The broken rule: a function
has failed only if it exceeds a limit by itself, as is already true of the turn size.

**Failed attempts.** Two forms of a fix were built and reverted. A turn also reported that a child's `Migrate` had returned. If it then timed out or ended its process, the event's
migrations committed one by one ahead of it, on the path that an excess of size takes. Independent testers, models, found these faults on real processes:

| Form | Fault |
|---|---|
| First | An isolated room recorded a crash only in a copy of the event, so a handler that loaded 100 children and then crashed ended 202 processes. |
| First | A repeated alarm event ended with the stored close of a separate migration, so the alarm timed out again for each migration. |
| First | Outside `Delete`, each further `Migrate` replaced the report, so 20 migrations of 0.4 s still failed forever. |
| Second, which corrected those | The handler started again for each child and loaded all earlier ones. One request that crashed after 5,000 trivial migrations stopped its room for 64 s, and after 10,000 for 248 s. Without the fix, 5,000 took 6 s. |

The last fault breaks another rule: the work that one failed event causes is bounded. It closed the room's other sockets repeatedly, and needed no slow `Migrate`.

A third form was reasoned, not built: separate the migrations only if the time spent in `Migrate` explains the timeout, and limit the restarts. Each restart repeats the handler's earlier work,
so the limit must cover time as well as their number. An event above that limit still has this bug, and so does a handler that hangs after a fast migration.

**Fix.** [Each migration has a turn of its own](../migration-turns.md), and so its own timeout. The restarts that ended the second form are linear in the room's objects,
because each also migrates other objects in proportion to the work that it wasted.

**Tests.** `internal/apitest/migration_timeout_test.go`, `TestRestartsOfAHandlerAreLinearInItsStaleChildren`, `TestCrashAfterMigrationsIsNotRepeatedForEachChild`, and on real processes
`TestRequestSucceedsIfItsMigrationsExceedTheTurnTimeoutOnlyTogether`.
