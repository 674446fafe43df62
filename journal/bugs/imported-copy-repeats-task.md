# An imported copy repeated its source's tasks

**Found by.** A trial of the product by a model, on real processes.

**How it showed.** `import order/preview DIR --from order/7 --at TIME` copied a room whose task was charging a customer. Although nobody opened the copy, it got `ErrTaskInterrupted`, and the documented retry
ran the task again. The idempotency key includes the room's ID, so the other system saw two charges.

**Cause.** An import copied the records of unfinished tasks like any other key. The broken rule: a retry of a task has the idempotency key of its first run.

**Fix.** An import under another ID omits those records. The copy's timer for its tasks then finds none. A restore under the same ID keeps them, because there the retry has the same key, and dropping it would lose work.

| Rejected (reasoned, not built) | Why |
|---|---|
| Reporting the task with a new error | A handler that retries after any error would still repeat it. |
| Giving the retry its source's room ID | The copy would take part in the source's effects, and the record would need a new format. |

**Cost.** A copy whose storage says that a task is running waits for no result. Alarms still fire in a copy, and can start new tasks: they are its own state, and a renamed room needs them.

**Test.** `TestImportReportsASavedTaskOnlyUnderTheSameID`.
