# A deferred task vanished if the turn of its start failed

**Found by.** A model tester, by reading.

**How it showed.** If `New` failed once on a room's next host, a task that the move had deferred neither ran nor got a result.

**Cause.** The failed turn was taken for that of the task's result, which is delivered at most once.

**Fix.** The task stays stored without its deferral, so the next check reports it with `ErrTaskInterrupted`.

**Tests.** `TestDeferredTaskWhoseStartFailsIsReportedAsInterrupted`.
