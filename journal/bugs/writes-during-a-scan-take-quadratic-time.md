# Writing while listing a large room took quadratic time

**Found by.** A model tester, which deleted every second of 450,000 keys inside a `List` loop.

**How it showed.** The turn took 15 s, against 2.4 s for the same deletions after the loop. It exceeded the turn timeout, so the healthy room was isolated.

**Cause.** Once the key cache was full, each loaded page caused an eviction, and each eviction applied all of the turn's writes again. Those writes also counted against the cache's size, so each eviction soon emptied it.

**Fix.** An eviction reapplies only the writes in its own range, and the turn's writes do not count against the size. That turn now takes 3.3 s, and the other form 1.6 s (one run each, on three CPUs).

**Cost.** During a large turn, the cache can exceed its size by that of the turn's writes.

**Test.** `TestWritesDuringAScanOfALargeRoomTakeLinearWork` counts the changes of the cache's tree.
