# A blocked shard stalls the drain of healthy rooms

**Found by.** An independent tester, a model, which tested the core guarantees.

**How it shows.** A host with 12,000 hibernated rooms is drained while one of four shards has no quorum. About 9,000 rooms could move, but after 15 s the host still had 8,653 or more of the 12,000.

**Cause.** `moveOrRelease` in `internal/host/drain.go` skips a shard only once a command to it is overdue. An idle host has sent none, so moves of that shard take all of `maxLeavingRooms`, and wait in `checkStorage` without a timeout. The broken rule: a blocked shard does not affect the others.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Cancel and postpone the moves that wait for an overdue shard, or limit the concurrent moves per shard.

**Test.** `TestDrainMovesTheRoomsOfHealthyShardsWhileOthersAreBlocked` is an expected failure.
