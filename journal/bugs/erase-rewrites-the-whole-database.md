# `erase` rewrote the whole database, several times

**Found by.** CI, in which an `erase` twice took over a minute under the race detector. A model tester then measured 0.5 to 2.2 GB of writes for one key, on a store of 1.5 GB under load.

**Cause.** An erasure compacts the room's keys, and then the bounds of every table that still overlaps them. That included the checkpoints written in between, whose bounds span all rooms.
Each caused a compaction of its own. A slower machine wrote more checkpoints during the first compaction, so the work grew with the delay.

**Fix.** The second step omits tables whose sequence numbers all follow the erasure's start. They cannot have a key that was deleted before it.

**Test.** `TestErasureCompactsNoCheckpointThatFollowsItsStart` adds four checkpoints per compaction. The erasure took ten compactions, and now takes two.
