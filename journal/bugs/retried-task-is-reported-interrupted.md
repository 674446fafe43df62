# The retry of a failed task was reported as interrupted

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** `OnTaskResult` restarted a task that had returned an error. Within 2 s it got `ErrTaskInterrupted` for the retry, which kept running and
whose output was dropped. Applications that retry interruptions accumulated copies.

**Cause.** A task must be in `runningTasks` exactly while it runs. The finished run was removed after its turn, by ID, which also removed the retry
that the turn had added under that ID.

**Fix.** `acceptTaskOutcome` removes the finished run before the turn. The search for other confusions of a run with its retry found one: the late
result of an instance that a timeout had discarded was taken for the retry's. A result now names the room value that started it, and any other value
ignores it.

**Cost.** A task that had finished when another turn of its room timed out is reported as interrupted. That was already so once the room had been
isolated.

**Test.** `TestRetryOfAFailedTaskIsNotReportedAsInterrupted`, `TestResultOfADiscardedInstanceIsNotTakenForThatOfTheRetry`.
