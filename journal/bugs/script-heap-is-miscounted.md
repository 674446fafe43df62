# Discarded instances were not freed, and garbage counted as cache

**Found by.** A model tester, on real processes.

**Symptom.** One room of 40 MB with a reference cycle got a host of 1 GiB killed at its 21st to 24th wake. And 2,000 small rooms reached the cache limit of 2 GiB in a process of 313 MiB.

**Cause.** The engine collects cycles only when its heap has grown by half, so each of 32 runtimes kept a dead copy. Each turn's growth was charged to its room, and a collection credited only to the room that it interrupted.

**Fix.** `heapLedger` charges growth only once it has survived a collection, and collects when discarded rooms have left a quarter of the heap. The host now keeps at most 297 MiB in 36 wakes, and the 2,000 rooms count as 13 MiB. Up to a third of a heap is uncounted, like the headroom of Go's collector.

**Test.** `TestDiscardedInstanceWithACycleIsFreed`, `TestGarbageDoesNotCountAsCache`.
