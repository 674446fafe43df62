# A task result that ended an isolated process was repeated without end

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** An isolated room restarted one long task after each interruption, while `OnTaskResult` of another overflowed the stack. The process ended
60 times in 40 s.

**Cause.** The new process gave the repeated timer event to the healthy task, so the faulty report never reached its last attempt. See [the timeout
with the same cause](hung-task-result-discards-another-task.md).

**Fix.** The same: the stored order decides which task is reported.

**Test.** `TestCrashingTaskResultFailsBesideARestartedTask`.
