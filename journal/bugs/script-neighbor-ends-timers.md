# Another room silently ended a script's timers

**Found by.** A model tester, on real processes.

**Symptom.** Beside a room that allocated 50 MB per turn, 311 of 1,455 timers never fired, and nothing was logged.

**Cause.** A room left a runtime that another held for 20 ms or during a load. A runtime was also closed after any panic of a Go function, which includes the ordinary end of a turn whose room moves during a load.

**Fix.** A room with timers [waits without a worker](../script-timers.md). That panic becomes an exception. A neighbor that exceeds a limit still ends the instances, but that is logged, they are constructed again, and the neighbor gets its own runtime.

A first run on real processes still lost 296 of 4,800 timers beside turns of 500 ms. The host was told to shed load, the slow room fitted no share, and so all 148 others moved.
Rooms with timers are now shed last, only if they provide a quarter of the ordered load, and with a line in the log.

That did not change this case: the 148 rooms had 31% of the ordered load, so they still move, but no longer silently.

Timers of 1 s that did not fire, of 4,800 in 300 rooms on two hosts. The whole cluster shared two or three cores.

| Neighbor | 0.6.0, one run, nothing logged | Now, each run |
|---|---|---|
| None that is slow | 26 | 0, 0 |
| Two with turns of 40 ms | 12 | 0, 0 |
| Eight that scan 3 MB while the stores pause | Not measured | 0, and 36 with a logged shedding |
| Turns of 500 ms | 315 | 296 in each, all in rooms that were shed |
| An endless loop, repeated | 392 | 68 to 609. Most were in rooms that were shed, and the others in the one runtime that failed on each host. |

**Test.** `TestSheddingMovesRoomsWithTimersOnlyIfThatHelps`, `TestRoomWithATimerWaitsForASlowNeighbor`, `TestRoomThatMovesDuringALoadLeavesItsRuntimeUsable`, `TestNeighborThatExceedsALimitRestartsTimersOnlyOnce`.
