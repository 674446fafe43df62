# `Delete` discards unrelated `OnClose` calls if many migrations call `Delete`

**Found by.** An independent tester of [the fix for unrelated close handlers](delete-discards-unrelated-close-handlers.md), a model, on real
processes.

**Symptom.** Each of 25 children deletes a descendant in its `Migrate`, and one `OnClose` there needs an object that cannot be migrated. `Delete` of
their parent succeeds, and runs none of the 26 unrelated calls. With 15 children it loses 3, and with 5 none. 697cb97 loses them too.

**Cause.** The inner `Delete` returns its rejection through a running `Migrate`, which may then be half done, so the attempt must end. Each attempt
gets past one child, and after 12 and 20 attempts `Delete` discards by object and then all.

**Fix.** Open, and not attempted. The first form of the earlier fix had no such bound and passed this case, but it could fail `Delete` or exceed the
turn timeout, which was worse. The inner `Delete` could return nil in an attempt that is rolled back anyway, and leave the rejection to the outermost
one.

**Test.** `TestDeleteRunsUnrelatedCloseHandlersIfManyMigrationsDelete`, an expected failure.
