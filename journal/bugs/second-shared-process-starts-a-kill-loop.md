# Two shared processes that did not fit started a loop of kills

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** With a `main` that loads 350 MB and hosts of 1 GiB, one timer's panic made a host start about 200 processes in 20 s. Half of the healthy rooms' sockets closed.

**Cause.** A [slow `main`](slow-main-makes-suspected-rooms-unusable.md) required two shared processes, whatever memory was free. The kill at the memory limit counted
against the rooms of the larger one, which then each started a process, and those exceeded the limit too.

**Fix.** If the child processes exceed the limit, and none has over twice the memory of either shared process, no room is to blame. The host ends the shared process
that has fewer rooms, and all suspects use the other.

**Cost.** Until that host restarts, a faulty running room can again end the process of the rooms that ran last.

**Test.** `TestSuspectsShareOneProcessIfTwoExceedTheMemoryLimit`.
