# The end of one fault in `bench` ended an overlapping one

**Found by.** An independent tester, a model.

**Symptom.** With a `slow-disk` of 0.5 s inside one of 100 ms for 10 s, `bench` reported a p50 of 1.12 ms for the longer event, and exited with 0.

**Cause.** Each event's end restored the healthy state, as if no other event were active. Pauses, kills and drains of one node had the same flaw.

**Fix.** Sync delays add up. The events that keep a node paused, or down, are counted, and the last one restores it. An event fails if its node's process was replaced meanwhile.

**Tests.** `internal/lab/benchcli/faults_test.go`.
