# A growing slice ended two hosts of a busy machine

**Found by.** An independent tester of the application API, a model, on real processes.

**Symptom.** The first host was evicted before its monitor had evidence, so a second ran the same frame.

**Cause.** Evidence must precede the eviction, but it needed 128 MiB within one stall, and a starved copy is slower.

**Fix.** Growth of 32 MiB during one turn, at 32 MiB/s or more, also counts if it continues while a heartbeat is late. When the next heartbeat withdrew that
evidence, 1 of 6 trials still ended two hosts. It now lasts until the turn ends, and 0 of 13 did. This remains a race, which a slower machine can lose.

A starved host can show that growth in a healthy turn, and must leave no suspects. The two cannot be told apart before the eviction, but they can afterwards:
an unbounded allocation never ends its turn. If the turn ends without any stronger symptom, the monitor now refutes the evidence, and the controller releases
those suspects. A controller of an earlier release ignores that.

**Cost.** Such a host's running rooms are isolated from its eviction until the end of that turn.

**Test.** `TestSlowCopyMakesSuspectsOnlyIfOneTurnKeepsGrowingInAStall`, `TestHostThatSurvivesAGrowingTurnRefutesItsSuspects`,
`TestRefutedCauseReleasesOnlyItsSuspects`.
`TestSlowEndlessAllocationMakesSuspectsBeforeTheEviction` is expected to fail.
