# A blocked shard stalled the drain of healthy rooms

**Found by.** An independent tester, a model, which tested the core guarantees.

**Symptom.** A host with 12,000 hibernated rooms was drained while one of four shards had no quorum. About 9,000 rooms could move, but after 15 s the host still had 8,653 or more of the 12,000.

**Cause.** A blocked shard must not affect the others. A drain skipped a shard only once a command to it was overdue. An idle host has sent none, so moves of that shard took all of
`maxLeavingRooms`, and waited without a timeout. Releases were never skipped. If the shard stopped during the drain, its moves also held all admissions of their target.

**Fix.** Moves and releases of an overdue shard stop counting against the limit, and no further ones start. After 2 s without a reply from the shard, a move is aborted and tried again later.
If its transfer is already submitted, only the offer is withdrawn. An abort at 240 ms, when the shard is overdue, was rejected, because a slow shard might then never finish a move.

**Cost.** A blocked shard can delay a drain by about 2 s. A room whose transfer took longer than that starts on its target without its cache. `move` fails if it waits that long before its transfer.

**Tests.** `TestDrainMovesTheRoomsOfHealthyShardsWhileOthersAreBlocked`, `TestDrainContinuesAfterAShardBlocksAtItsFirstTransfer`.
