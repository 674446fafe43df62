# `busiest` counted sleeping as CPU time

**Found by.** A trial of the product by a model.

**How it showed.** A room whose handler only slept had 82% in the column `CPU`, above the rooms that computed.

**Cause.** A host knew only how long a batch had held a worker. Go has no CPU clock per goroutine.

**Fix.** For 10,000 turns after a slow batch, a room's turns register with a sampler, in the host or in an isolated room's process. That takes a goroutine profile at random times, 50 ms apart on average,
if such a turn has run for 125 µs. `busiest` subtracts the share of a room's latest samples in which it was blocked. Unsampled time counts as CPU time. Load shedding still uses the workers' time.

**The first fix was wrong twice.** It locked a measured turn to its thread, and read that thread's CPU clock. The guess was that a handler cannot observe the lock. But Go ends the process if the locks differ
between two switches of an `iter.Pull` iterator, so a handler that used one crashed its host in 5 of 5 runs. It also measured only 800 turns after one of 100 ms, and counted an unmeasured batch for at most 4 ms.
A room that computed for 100 ms in every 1,000th frame then had 2.8% instead of 34%.

| Rejected (reasoned, not built) | Why |
|---|---|
| The thread's clock without the lock | The thread runs other goroutines while a handler sleeps, so a busy host would count those. |
| Renaming the column | An operator who looks for the room that uses a host's CPU would still get the wrong one. |
| Scaling the rooms to the process's CPU time | A room that sleeps would still outrank one that computes. |
| A CPU profile during the command | It delays the command, conflicts with an operator's own profile, and needs one in each isolated process. |

**The second fix waited too long for its first sample.** Its mean interval was 200 µs per goroutine, so with 100,000 idle goroutines a sleeping room had 92% for 20 s on average.
That interval did not bound the cost either, because a profile's cost also depends on its distinct labels, of which each task has one. The sampler now measures its profiles, and spends 4% of the time in them.
It can save up 0.8 s, so it samples the first slow turns at once.

With 19,200 waiting tasks and three active rooms, a host used this much CPU time in 20 s (two runs each, on a shared machine). The budget alone cost more, because it permits the first profiles at once.
Parsing a profile by lines instead of one regular expression, and classifying each distinct stack once, removed that.

| 0.5.0 | Interval per goroutine | Budget | Budget and faster parsing |
|---|---|---|---|
| 10.6, 11.4 s | 11.2, 12.8 s | 14.3, 14.8 s | 10.6, 11.7 s |

**The third fix reports what is unknown.** After a profile that takes 2 s, the next one is up to 50 s away, and a room that began to sleep meanwhile counted as computing.
A room's samples now expire after 1 s of its turns without a new one. A room with slow turns and no current sample is listed with an upper bound, such as `<=80.00%`
(`TestEstimateExpiresWhileTheBudgetPermitsNoProfile`). Omitting the figure was rejected, because a room that does compute would lose its rank. No cheaper measurement was found:
Go's counts of running goroutines are cheap, but they name no room, and omit C code.
A goroutine profile during the command would see only the rooms that are in a turn at that instant. A CPU profile would miss every host that runs a continuous profiler, since a process has only one.

**The fourth fix covers system calls and C functions,** whose stacks look the same whether they block or compute. A turn records its thread, which a goroutine keeps during such a call,
and the sampler asks Linux whether that thread sleeps outside Go's scheduler. The mean share of waiting over 100 turns of 40 ms rose from 0 to 0.98 for `nanosleep`, and stayed 0 for `getrandom`
(`TestWaitShareDistinguishesBlockingFromComputingSystemCalls`; C code was not tested). It costs a measured turn one `gettid`.

**Limit.** Such a call still counts as computing on macOS, and if the turn has changed threads since it began or loaded a page.

**Tests.** `TestBusiestDoesNotCountSleepingAsCPUTime`: before the fix, rooms that slept for 40 ms per frame had 16-17%, and those that computed for 10 ms had 4-5%. `TestBriefTurnsAreMeasuredOnlyAfterASlowOne`, `TestMeasuredTurnsCanUsePullIterators`, `TestProfilesStayWithinTheirBudget`, `TestFirstSampleIsNotDelayedByManyGoroutines` and `TestWaitShareDistinguishesSleepingFromComputing`.
