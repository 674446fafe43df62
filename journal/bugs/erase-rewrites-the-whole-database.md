# `erase` rewrote the whole database, several times

**Found by.** CI, in which an `erase` twice took over a minute under the race detector. A model tester then measured 0.5 to 2.2 GB of writes for one key, on a store of 1.5 GB under load.

**Cause.** An erasure compacts the room's keys, and then the bounds of every table that still overlaps them. That included the checkpoints written in between, whose bounds span all rooms.
Each caused a compaction of its own. A slower machine wrote more checkpoints during the first compaction, so the work grew with the delay.

**Fix.** An erasure compacts a span only while a table above the last level has keys from before its start. Later tables cannot have a key that was deleted before it.

**A wrong guess.** This was expected to explain CI's timeout, and it does not. Timing each step under the race detector showed that one round takes 0.2 to 1 s on four idle CPUs, for a database of under 200 KB.
With the whole cluster and one busy loop on two CPUs, it takes 5 to 21 s, nearly all in compactions. An `erase` then exceeded its minute in two of two runs, both before and after the fix.
So that timeout is starvation, of a build whose compactions are very slow. CI now gives the test CPUs of its own.

**Test.** `TestErasureCompactsNoCheckpointThatFollowsItsStart` adds four checkpoints per compaction. The erasure took at least ten compactions, and now takes two.
