# Timers of a script did not start again after a timeout or a move

**Found by.** A model tester, on real processes, before the release.

**Symptom.** After a timer's turn had timed out, the interval of the room's constructor never ran again. Intervals of children ended for good in a move within a second of a failed timer, and in any move of a room with over 256 instances.

**Cause.** The turn that only consumes the failed event counted as the root's restart. The source of a move listed the first 256 instances by prefix, and none that awaited a restart.

**Fix.** That turn leaves the restart pending, for 1 s. The list has the owners of timers first, including those that await a restart.

**Test.** `TestTimersRestartAfterOneHasTimedOut`, `TestMoveAfterAFailedTimerRestartsTheTimersOfChildren`, `TestInstancesWithTimersAreListedFirst`.
