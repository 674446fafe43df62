# A sleeping turn exceeded the timeout on shared cores (partly open)

**Found by.** A review.

**Symptom.** A turn that slept for 6 s could commit despite the limit of 5 s.

**Cause.** A turn counted as blocked only if nothing in its process needed a CPU. Blocking must count whatever other threads do.

**Fix.** Once that estimate lags by 200 ms, a goroutine profile decides. Beside eight busy threads on four CPUs, the turn fails after 5.0 to 5.6 s. **Open:** if
the process itself keeps all of Go's processors busy, the turn still commits. Trusting the profile there timed out a healthy turn with 600 sleeps of 1 ms,
because Go then runs timers late, and still missed the long sleep. A turn that blocks in a system call also keeps the old estimate.

By reasoning, no sample can separate those two turns. A busy processor runs its timers only when it switches goroutines, every 10 to 20 ms, so a goroutine whose
sleep of 1 ms has expired still has the stack and the state of a sleeping one. Only an execution trace shows that it has run in between. That was not built,
because it would slow a process that is already saturated. Meanwhile the turn is charged an equal share of the CPU time, so it does time out, but late.

**No design can close it.** Suppose that a handler waits on a channel, as in an HTTP call, while other goroutines fill the processors. In one run, one of those needs a second of CPU time
and then sends. In the other, a server answers after 6 s. At 5 s the two processes are identical, and the first turn is healthy, so a timeout would fail a valid edit and isolate its room.
Only which goroutine sends could separate them, and that is in the future. The turn that commits late is still atomic, and its client is told that it has committed, so the cost is time.

Two partial fixes were considered, and not built. A trace would cover only sleeps and direct reads of sockets. Raising `GOMAXPROCS` for the duration makes timers punctual, but under a CPU quota
it throttles the event loop of a host that is already saturated.

**Cost.** Up to one profile per 150 ms while such a turn runs.

**Test.** `TestBlockedTurnTimesOutWhileOtherWorkWaitsForACPU`, `TestSleepingTurnIsSeenAsBlockedInEitherProcess`.
`TestSleepingTurnIsSeenAsBlockedWhileAllProcessorsAreBusy` is expected to fail.
