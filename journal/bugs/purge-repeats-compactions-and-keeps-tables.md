# A purge rewrote the database for each checkpoint, and grew it during a backup

**Found by.** A model tester, with a build whose purge interval was short. It ran one store, and about 370 edits per second in 16 rooms.

**Cause.** Each step also compacted the checkpoints that had arrived since the previous one. A checkpoint spans all rooms, so that rewrites the base level, which up to about 280 MiB is the whole database.
And a backup's iterator keeps the file of every table that is replaced while it is open.

**Fix.** A step skips a span whose keys from before the purge are all in the last level. It waits for the iterators that were open at the end of the previous step.

| Case | Before | After |
|---|---|---|
| 200 MiB, edits of 4 KB: written by one purge, beyond the load's own writes | About 1,800 MiB | About 220 MiB |
| 700 MiB, beside a backup at 256 KiB/s: the directory, 80 s into the purge | From 750 to 1,305 MiB, and growing | From 750 to 955 MiB, and steady |

The latency of edits did not change beyond the noise of a shared machine, with or without the fix.

**Cost.** A slow backup delays the purge.

**Limit.** A step of a larger database that has old keys above the last level still rewrites the base level if a checkpoint has arrived. Before the fix, a store of 1.5 GiB with edits of 16 KB wrote about 55 MiB/s during its purge, and used a quarter of a core.
The temporary space of that compaction can make a disk low: 108 MiB above the reserve, a sole voter of 200 MiB refused edits during each of three rewrites. The fix leaves one of those.

**Tests.** `TestPurgeCompactsNoCheckpointThatFollowsItsStart` and `TestPurgeWaitsForAnIteratorThatKeepsReplacedTables`.
