# Healthy suspects exceeded the memory for isolated rooms

**Found by.** An independent tester of [the fix for unattributed crashes](panic-in-timer-callback-ends-every-host.md), a model, on real processes. It
was a regression of that fix.

**Symptom.** One crash made suspects of 180 rooms of 7 MiB. Their process was then killed about 800 times in 15 s, which interrupted all their tasks.

**Cause.** Suspicion must be harmless, but suspects had to fit in `--max-isolated-memory-bytes`, a limit for faulty rooms. The host's cache limit did not
see their instances either, so it never hibernated one to make room.

**Fix.** That flag now limits only the processes that have one confirmed room each. Suspects and the shared process may use what the host leaves free, which
is what those rooms would have in the host. Each turn reports its instance's size, so `--max-cache-bytes` applies. Choosing fewer suspects by their size was
rejected: it could omit the faulty room, and cannot see undeclared memory.

**Cost.** A suspect that leaks takes all of its host's free memory before its process is killed.

**Test.** `TestHealthySuspectsMayExceedTheMemoryOfConfirmedRooms`, `TestCacheLimitOfTheHostCountsIsolatedInstances`, and on real processes
`TestSlowTimerOnABusyHostIsolatesItsRoomAndHarmsNoSuspect`.
