# A mass wake of TypeScript rooms stalls the awake ones

**Found by.** An independent tester, a model, which wrote applications against the manual.

**Symptom.** Rooms of 300 KB, whose constructors read all their keys, woke at once on two hosts, while the stores were paused for 120 ms of every 160. Another 60 rooms were awake and edited.
Each row is one run, with the whole cluster and its clients on 3 cores of a shared machine. No socket closed, and no answer was wrong.

| Script | Waking rooms | p99 of the awake rooms' edits | Their instances that were lost | Wakes that got 504 | Peak memory of a host |
|---|---|---|---|---|---|
| No library | 400 | 0.23 s | 208 | 0 | 287 MiB |
| No library | 1,200 | 0.32 s | 236 | 0 | 494 MiB |
| Ten libraries, among them zod and Yjs | 400 | 2.7 s | 101 | 0 | 1,198 MiB |
| The same | 1,200 | 3.8 s | 726 | 141 | 1,375 MiB |

**Cause.** A constructor that waits for a page holds its runtime. Once all are held, every other turn, also that of an awake room, creates a runtime, which loads the whole script.
With those libraries that takes about 60 ms and 8 MiB. An awake room that left its runtime also lost its timers; such a room [now waits](../script-timers.md).

**Fix.** None. Constructing new rooms in runtimes that awake rooms do not use would protect those. A cap on the runtimes needs a wait that releases the worker ([why](../typescript-rooms.md#a-turn-that-waits-for-a-page)).

**Test.** `TestWakingRoomsDoNotMakeAnAwakeRoomLoadTheScript`, an expected failure.
