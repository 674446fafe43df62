# The first slow turns of cheap rooms closed the sockets of other rooms

**Found by** an independent tester of the core, a model, on real processes.

**Symptom.** On a host with four cores, 24 rooms that had had only cheap turns each got one of 3 s. The host's other rooms got no turn, and closed with `1013 overload`.

**Cause.** A job's lane follows from its room's earlier turns. One that turned out costly kept its worker of the cheap lane, and the next such job then took that worker.

**Fix.** Every 100 ms, each job that is running in the cheap lane gives up its worker and continues. At most five per core do so at once.
In five runs with 24 rooms no socket closed, and the slowest other edit took 339 to 456 ms.

**Open.** From about six such rooms per core, cheap turns wait as before: 3.2 s with 25 rooms, and 6.5 s with 60. In one of two runs with 36 rooms, the host was degraded and five other sockets closed.
A bound of eight per core was worse in its one run with 36 rooms: the host was degraded, and all their sockets closed, with eight others. The probable cause is that the host's loop queues for a Go processor behind every running turn.
A full fix must keep a processor for the loop, or preempt turns.

**Cost.** Up to six slow turns per core now run at once, instead of one. They hold their memory together, and share the cores, so the first of them end later.

**Tests.** `TestFirstSlowTurnsLeaveTheCheapLane` and `TestTurnsThatLeftTheCheapLaneAreBounded`.
`TestFirstSlowTurnsBeyondTheBoundDelayNoCheapTurn` shows the open case as an expected failure.
