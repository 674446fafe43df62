# One corrupt block stopped every shard of a cluster with two voters

**Found by** an independent tester of storage, a model, on real processes. 697cb97 has it too.

**Symptom.** A cluster was growing from one store, and had two. The first found a corrupt block and renamed its database. No shard had a leader afterwards, and 0 of 40 rooms opened, also with a third store.

**Cause.** Only a sole voter kept a database whose corruption it had just found. One of two voters is no quorum.

**Fix.** The database stays [until the other voters form a quorum](restart-before-force-recover-discards-last-replica.md), and the intact store leads meanwhile. In the same scenario, 40 of 40 rooms open, and the third store completes the repair.

**Limit.** If a command then changes a room whose header the corrupt store cannot read, that replica [postpones it](corrupt-header-block-ends-whole-unreplicated-shard.md#commands-that-are-already-logged). If it cannot, it stops, and with two voters its shard waits for `force-recover` from the intact store.

**Tests.** `TestCorruptStoreOfTwoVotersIsRepairedOnceAThirdHasJoined` and `TestShardOfTwoVotersCommitsToARoomWhoseHeaderIsCorruptOnOne`.
