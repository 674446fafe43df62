# `Delete` discarded unrelated `OnClose` calls if many migrations called `Delete`

**Found by.** An independent tester of [the fix for unrelated close handlers](delete-discards-unrelated-close-handlers.md), a model, on real
processes.

**Symptom.** Each of 25 children deletes a descendant in its `Migrate`, and one `OnClose` there needs an object that cannot be migrated. `Delete` of
their parent succeeds, and runs none of the 26 unrelated calls. With 15 children it loses 3, and with 5 none. 697cb97 loses them too.

**Cause.** Each `Delete` ended the attempt once one of its close events had needed a rejected migration. An attempt thus got past one call of `Delete`,
and after 12 and 20 attempts `Delete` discards by object and then all. A handler that deleted 25 children in a loop lost its calls in the same way.
The broken rule: one attempt finds all close events that need a migration which has failed.

**Fix.** In the first 12 attempts, `Delete` still ends the attempt, but a further call that does so no longer counts toward those limits. From then on, the rejection belongs to the transaction, which continues to its end and is then rolled back. A later failure in it may be due to the
`OnClose` that the rejection interrupted, so it counts only if it is a failed migration that blocks further close events, and whose own `Delete` met no rejection.

The same attempts could postpone the `OnClose` that must precede a resuming open, if `OnOpen` deleted eight objects that could not be migrated. That call is now never postponed.

**First form.** Every attempt continued to its end. An independent tester, a model, showed that a handler which worked for 3 s after one `Delete` then always timed out, because all attempts
share one turn timeout. `TestCodeAfterDeleteRunsOnceIfCloseHandlersNeedAFailedMigration` fails with that form.

**Cost.** A turn with many calls of `Delete` can take 32 attempts, where the bound was 21. After the twelfth, an attempt that is rolled back also runs the code after `Delete`, which sees the partial effects of the interrupted calls.

**Tests.** `TestDeleteRunsUnrelatedCloseHandlersIfManyMigrationsDelete`, `TestManyDeletesInOneTurnRunUnrelatedCloseHandlers` and
`TestResumeRunsThePreviousCloseHandlerFirstIfOnOpenDeletes` fail without the fix. As an expected failure, the first had never called `Delete`, because its setup replaced the request handler.
`TestDeleteIgnoresFailuresThatAnInterruptedCloseHandlerCauses` covers the later failures.
The oracle of `TestMigrationInvariants` did not count a rejection as a need for the failed migration, and so failed at seed 4,349 with or without this fix.
It now counts the rejection of an object whose own migration failed in that turn, and no other.

**Superseded.** [`Delete` no longer discards any call](../migration-turns.md), so this mechanism is gone. The scenarios of its tests are in `internal/apitest/migration_delete_test.go`, which now requires every call.
