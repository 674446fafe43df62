# A released room kept waiting for memory

**Found by.** An independent tester of [the memory check for child processes](exit-with-large-main-confirms-healthy-suspects.md), a model, on real processes.

**Symptom.** `main` loads 300 MB on hosts of 512 MiB, so no child process fits. After a `kill -9`, healthy suspects wait, and `roomd release` does not help.
The host starts and kills a process each second, without end.

**Cause.** The wait for memory had no deadline, and only the next turn read the room's isolation. The memory check had exempted it from the limit for failed starts.

**Fix.** All waits for memory go through one function. It rereads the isolation, runs a released room's event in the host, and fails the event after 5 minutes.
While no process fits, the pool tries one at intervals that double from a second to a minute.

**Cost.** If the estimate of `main` is too high, the first process starts a second later.

**Test.** `TestReleaseEndsTheWaitForMemory`, `TestWaitForMemoryIsBoundedAndStartsFewProcesses`.
