# `busiest` counted sleeping as CPU time

**Found by.** A trial of the product by a model.

**How it showed.** A room whose handler only slept had 82% in the column `CPU`, above the rooms that computed.

**Cause.** A host knew only how long a batch had held a worker. Go has no CPU clock per goroutine.

**Fix.** A measured turn is locked to its thread, and reads that thread's CPU clock before and after, in the host or in an isolated room's process. Brief turns must not pay for those system calls, so a room
is measured only after a batch whose turns took over 125 µs each, for one turn per 125 µs of that batch. An unmeasured batch counts for at most 4 ms. Load shedding still uses the workers' time.

| Rejected (reasoned, not built) | Why |
|---|---|
| Renaming the column | An operator who looks for the room that uses a host's CPU would still get the wrong one. |
| Scaling the rooms to the process's CPU time | A room that sleeps would still outrank one that computes. |
| A CPU profile during the command | It delays the command, conflicts with an operator's own profile, and needs one in each isolated process. |

**Limit.** Goroutines that a handler starts are not counted, like tasks.

**Tests.** `TestBusiestDoesNotCountSleepingAsCPUTime`: before the fix, rooms that slept for 40 ms per frame had 16-17%, and those that computed for 10 ms had 4-5%. `TestBriefTurnsAreMeasuredOnlyAfterASlowOne`.
