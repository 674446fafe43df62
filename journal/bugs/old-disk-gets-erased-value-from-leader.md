# A store that returned with an old disk got an erased value from its leader

**Found by** an independent tester of backups, a model, on real processes.

**Symptom.** A value was written, deleted and erased. A store then restarted from a disk image that predated the value, and its log had the value again.

**Cause.** `erase` rewrote files, but replicas kept applied entries in memory for lagging followers. The new leader sent those instead of a snapshot.

**Fix.** `EraseLog` also discards the shard's entries that were applied before the request, once its checkpoint covers them. Every store does so, so no later leader has them.

The first version also discarded entries that a follower lacked. A tester showed that each request of one `erase` then made a restarted store begin another
snapshot, 47 in one run. A leader now keeps such entries. The command's last round follows every store's reply, so it discards those of the erased room.

**Cost.** A follower that lacks one of those entries needs a snapshot of the shard if the leader changes.

**Test.** `TestStoreWithAnOldDiskDoesNotReceiveAnErasedValue` and `TestErasureKeepsTheEntriesThatAFollowerLacks` in `internal/store`.
