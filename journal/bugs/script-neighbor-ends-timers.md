# Another room silently ended a script's timers

**Found by.** A model tester, on real processes.

**Symptom.** Beside a room that allocated 50 MB per turn, 311 of 1,455 timers never fired, and nothing was logged.

**Cause.** A room left a runtime that another held for 20 ms or during a load. A runtime was also closed after any panic of a Go function, which includes the ordinary end of a turn whose room moves during a load.

**Fix.** A room with timers [waits without a worker](../script-timers.md). That panic becomes an exception. A neighbor that exceeds a limit still ends the instances, but that is logged, they are constructed again, and the neighbor gets its own runtime.

**Test.** `TestRoomWithATimerWaitsForASlowNeighbor`, `TestRoomThatMovesDuringALoadLeavesItsRuntimeUsable`, `TestNeighborThatExceedsALimitRestartsTimersOnlyOnce`.
