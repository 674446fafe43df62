# The first slow turns of cheap rooms closed the sockets of other rooms

**Found by** an independent tester of the core, a model, on real processes.

**Symptom.** On a host with four cores, 24 rooms that had had only cheap turns each got one of 3 s. The host's other rooms got no turn, and closed with `1013 overload`.

**Cause.** A job's lane follows from its room's earlier turns. One that turned out costly kept its worker of the cheap lane, and the next such job then took that worker.

**Fix.** None; the bug is open. In 075d845, each running job of the cheap lane gave up its worker within 100 ms and continued, at most five per core at once.
With 24 rooms no socket closed in five runs, and the slowest other edit took 339 to 456 ms. With 25 rooms, edits waited 3.2 s, and eight per core degraded the host.

It was reverted, because an ended host is worse than the wait. A second tester, a model, judged it better in most runs, but showed two faults on real processes:

- 20 turns that each held 64 MiB for 300 ms ended a host of 1 GiB, which had run them five at a time.
- 20 turns that shared a mutex waited inside their timeout instead of before it, so healthy rooms were confirmed as faulty.

Releasing no worker while the heap is large might avoid the first, and was not tried. The bound only just covered the 24 rooms, and with 40 the gain vanished.

**Test.** `TestFirstSlowTurnsDelayNoCheapTurn` is an expected failure.
