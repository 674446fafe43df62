# Six suspected losses in the engine

**Found by.** A model tester, by reading. Each was then reproduced by a test in internal/apitest/postponement_test.go, which fails without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| On low disks, a finished task was reported as interrupted, so the documented retry repeated its external effect every 2 s | Its result was dropped when its handler could not write | The room keeps the result in memory, and each check delivers that. It is still lost with the instance, as in a move |
| `Emit` returned `ErrTaskInterrupted` for a running task | An output that was overdue after migrations got no outcome | It gets the error "could not run" |
| After a timeout of an alarm, a stored `OnClose` never ran | Other events can run before the turn that consumes the failure, and that took the earliest timer | A turn tells its host which timer it runs, and only that one is consumed |
| An old message was rejected at its first delivery to a build without `OnMessage` | The hour counted from the sender's time, including outages and skew | The receipt stores since when the method has been missing, in stored format 7. Later messages share that time, so a backlog does not wait an hour each |
| `CopyTo` replaced a root whose `OnClose` was still stored | A stored close did not count as use | The copy gets `ErrTargetExists` |
| A room at exactly `MaxStorageSize` could not be copied | The copy's object records have longer epochs | That growth does not count |

A seventh lead is no bug: a commit that gets `DiskFull` restarts the room's activation, and its running tasks are reported as interrupted, which they are.

**Cost.** An isolated room makes one more round trip to its host per stored timer.
