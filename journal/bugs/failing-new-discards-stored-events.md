# A failure of `New` discarded closes, task results and reports

**Found by.** A model tester, on real processes.

**Symptom.** After `New` had failed for 1.5 s, `OnClose`, `OnTaskResult`, `OnCopyResult` and `OnMessageFailure` never ran.

**Cause.** The failure counted as that of the handler, which consumes the event. Only a failed migration kept it.

**Fix.** engine/construction_failure.go marks a failure of the `New` of the event's own object, and such an event is postponed as for a migration. An alarm keeps its
backoff, but never spends its last retry on `New`. A turn tells its host when that `New` runs, so a timeout or an exit in it keeps the event too.
Stored events share one such interruption per minute, or 5,000 closes would each stall the room for a timeout, every minute.

A `New` that a handler calls, through `GetInstance`, still fails that handler. Keeping its event would repeat a task whose result always creates a faulty child.
A message is still rejected after its retries, because its sender learns of that.

**Cost.** A room whose `New` always fails wakes once per minute while it has such events. A task's output is replaced by `ErrTaskInterrupted`.
`Delete` fails for an object with postponed closes until its `New` works; `DiscardChild` does not.

**Tests.** internal/apitest/construction_failure_test.go.
