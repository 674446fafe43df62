# A slow script room closed the sockets of its neighbors

**Found by.** A model tester, on real processes, before the release.

**Symptom.** 66 rooms with a timer got 20 frames per second each. Another had a timer, and consecutive turns of 200 ms. The two rooms that shared its runtime fell behind, and their sockets closed with 1013 after 18 s. On 0.6.0 the longest wait was 92 ms.

**Cause.** Rooms with timers wait for their runtime in order, so each got one turn per long turn. No single wait reached the timeout of 4 s.

**Fix.** A room that keeps others waiting for three long turns and a second [gets its own runtime](../script-timers.md#neighbors), which ends its own timers once. No socket closed then. The longest wait was 0.8 s, and 4.4 s beside turns of 1.5 s.

**Test.** `TestRoomLeavesOnlyIfItsLongTurnsKeepOthersWaiting`.
