# A script's task could end its host, and other bugs of TypeScript rooms

**Found by.** An independent tester, a model, which wrote applications against the manual.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A task that called `text()` on an endless response grew its host to 3 GB in 6 s | The memory limit restarted at each `await`, and did not count the data of unfinished `emit` and `fetch` calls | Both have a limit per task | `TestMemoryLimitAppliesToAWholeTask` |
| A room got the output and the result of another room's task | Tasks reuse runtimes, and `emit` went to whichever task was running. A module variable could resume an ended task's code. | Each run has an ID | `TestEndedTaskCannotAffectALaterTask` |
| `broadcastTo({ tags: [] })` and `broadcastTo({ tag })` reached every socket | Go treats no tags as no filter, and roomd checks no types | The first reaches none, and the second throws | `TestBroadcastToNeverWidensItsRecipients` |
| A timer did not fire if its turn deleted the child that had set it | The root was looked up after the turn, through a stale handle | It is looked up before | None now: a timer [ends with its instance](../script-timers.md). |
| After a script renamed a type, or a host crashed in a reload, `dev` deployed nothing more | A host that exited with an error stayed down, and each deploy failed at it | `dev` reports the exit, and starts the host | `TestDevDeploysAScriptThatRenamesAType` |

**By design, but not evident from the manual.** A room loses its timers when a neighbor holds their runtime. Among 300 rooms with timers of 1 s, none of 3,399 was lost without a slow neighbor,
5 of 685 beside two rooms with turns of 40 ms, and 311 of 1,455 beside a room that allocated 50 MB per turn. The manual now says so.
