# An exit in OnDiscard was never attributed

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** `log.Fatal` in `OnDiscard` ended a host at each hibernation.

**Cause.** All code that the runtime calls must be in the table of running rooms, and this call was not.

**Fix.** The recorder starts that goroutine, and counts it like a task. A child process now gets up to a second for its last `OnDiscard`. It used to be killed
first, so the room would not have been confirmed.

**Cost.** Up to `--max-isolated-processes` further processes exist for that second.

**Test.** `TestFaultOutsideTurnsAndTasksEndsOneHost`, `TestLastOnDiscardOfAProcessRunsAndCanConfirmItsRoom`.
