# A busy room admitted one join per round of edits

**Found by.** An independent tester of the input limits' fix, a model, on real processes. It was a regression of that fix, and was never released.

**Symptom.** Beside 20 slow editors, 85 of 100 joins got 503 after 20 s.

**Cause.** Pending opens were bounded by the limit on events in flight, although each first waits for a whole round of edits.

**Fix.** A gateway admits as many opens as it has other queued events, up to 32.

**Cost.** None against the last release, which always admitted 32.

**Test.** `TestBusySocketsDoNotReduceTheJoinsOfARound`.
