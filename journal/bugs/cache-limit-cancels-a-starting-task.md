# The cache limit canceled tasks that waited for their commit

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** On a host with a full cache, 7 to 20 of 300 tasks began with a canceled context.

**Cause.** A task needs its instance from the turn that starts it until the turn that takes its result. `taskCount` covered only the time in which the
function ran, so `enforceCacheLimit` could discard the instance before and after that.

**Fix.** `ApplyEffects` changes the count, at those two turns.

**Cost.** Such an instance stays in memory for one more commit.

**Test.** `TestCacheLimitKeepsAnInstanceWhoseTaskWaitsForItsCommit`.
