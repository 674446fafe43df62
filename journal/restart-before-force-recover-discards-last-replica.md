# A restart before `force-recover` gives up the last replica for one corrupt block

**Open.** **Found by** an independent tester of storage, a model, on real processes.

**Symptom.** Two disks were lost, and the third had one corrupt block. That store restarted and renamed its database. `force-recover --from` it then succeeded at index 0, and all 50 sampled rooms opened empty. Without the restart, 39 of them had their data.

**Cause.** `Store.hasOnlyCopy` considers a missing leader only for a database that it already keeps. That mark is in memory, and is first set only for a sole voter. The scrub at startup therefore gives up the database of a shard with three voters, although two are gone.

**Why it is open.** The store could keep its database whenever a shard has no leader. But no shard has a known leader just after a start, so this would change the ordinary repair of every corrupt store: a kept database is replaced only when all its shards have a leader and three voters, which a cluster of two stores never has. That change has not been attempted.

**Workaround.** Recover before restarting the last store. Otherwise keep `room-state.corrupt-N`, and restore a backup.

**Test.** `TestRestartKeepsTheCorruptDatabaseOfTheLastReplica` is an expected failure.
