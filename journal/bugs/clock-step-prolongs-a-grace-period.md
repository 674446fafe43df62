# A step of a host's clock prolongs a grace period

**Found by** a reviewer, a model, with seed 7310117 of `TestSeeds`: one of 200 new seeds. It reported `missing-leave`.

**Symptom.** A socket whose connection was lost stayed suspended after its grace period of 10 s. Its peers got no leave in the remaining minute, and new sockets still got its cursor.

**Cause.** `beginSuspension` stores the end of the period as a time of the wall clock, and the room's alarm fires at that time.
The host's clock was ahead when the period began, and then stepped back. The period is then longer by that step. A step forward shortens it, which costs only the replay.

**Fix.** A room may be unloaded or moved during the period, so a monotonic timer is not enough. If a room has a suspended socket, and its alarm is over one period away,
its host runs the alarm early. That turn begins each such suspension again, 256 per turn. The host tries this once per ownership or step, because a room that cannot run postpones its timers.
No turn is added while the clocks agree. A socket now leaves within one period of a large step, and within two of a step that is shorter than a period.

A periodic check was rejected: it would wake every room with a suspended socket after a gateway's crash.

**Test.** `TestGracePeriodEndsAfterAClockStepsBack`, for a step and for a takeover.
