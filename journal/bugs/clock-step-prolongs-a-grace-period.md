# A step of a host's clock prolongs a grace period

**Found by** a reviewer, a model, with seed 7310117 of `TestSeeds`: one of 200 new seeds. It reported `missing-leave`.

**Symptom.** A socket whose connection was lost stayed suspended after its grace period of 10 s. Its peers got no leave in the remaining minute, and new sockets still got its cursor.

**Cause.** `beginSuspension` stores the end of the period as a time of the wall clock, and the room's alarm fires at that time.
The host's clock was ahead when the period began, and then stepped back. The period is then longer by that step. A step forward shortens it, which costs only the replay.

**Not fixed.** A room may be unloaded or moved during the period, so a monotonic timer is not enough.
A host that notices a step back, or takes over a room, could move every end that is more than one period away.

**Test.** `TestGracePeriodEndsAfterAClockStepsBack` is an expected failure.
