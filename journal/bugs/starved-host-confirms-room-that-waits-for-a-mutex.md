# A starved host isolated a room that waited for a mutex

**Found by.** An independent tester of [the fix for sleeping turns](sleeping-turn-exceeds-the-timeout.md), a model, on real processes. It was a
regression of that fix, and was never released.

**Symptom.** On a sixth of a core, a room that waited for another's `sync.Once` timed out, and was confirmed as faulty.

**Cause.** A wait for a CPU must not count against a turn. The profile showed the turn as parked, although the goroutine that it waited for was
starved.

**Fix.** A wait on a lock or a channel counts in full only while no goroutine needs a CPU.

**Cost.** Otherwise such a turn keeps the earlier estimate, so it can time out late.

**Test.** `TestWaitForAnotherGoroutineIsBlockingOnlyIfNoneNeedsACPU`.
