# A restart before `force-recover` gave up the last replica for one corrupt block

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** Two disks were lost, and the third had one corrupt block. That store restarted and renamed its database. `force-recover --from` it then succeeded at index 0, and all 50 sampled rooms opened empty. Without the restart, 39 of them had their data.

**Cause.** A store gave up a corrupt database unless it was a sole voter. It took the list of voters for evidence of other copies. The same held in a joint configuration, and for three stores that all found corruption.

**Fix.** A store always keeps the database at first, and replaces it once every replica in it has been redundant for 5 s: the running voters on other stores form a quorum, in both halves of a joint configuration, and one of them has the committed entries and no known corruption. The heartbeat [carries the last fact](corrupt-leader-keeps-leading-on-low-disks.md). The corrupt store hands its leaderships to stores that can read every room. Two corrupt stores are replaced in the order of their IDs, because together they would end the quorum. `status` names the store.

A database that cannot be opened is still renamed at startup. A store without state of a shard now refuses to force it while it has renamed files, so no room opens empty beside its last copy unless the operator moves that away.

**Corruption that a peer had not noticed.** A peer counted as intact although its last scrub could be six hours old. If both peers were corrupt, the store gave up the last readable copy of their rooms.
A peer that learns of the corruption now verifies all its tables at once, and only then counts as the source. That delays a repair by the peer's size divided by about 160 MiB/s, while the corrupt store still votes.
A block that fails after its verification cannot be foreseen, so the renamed directory is still kept. The test is `TestCorruptStoreKeepsItsDatabaseIfItsPeersHaveNotNoticedTheirOwnCorruption`.

**Cost.** An ordinary repair begins about 6 s later, and waits while any shard of the store lacks such a quorum. A cluster of two stores keeps serving with the corrupt database instead of stopping, and does not repair it by itself.

**Tests.** `corruptsource_test.go` in `internal/store`, from `TestRestartKeepsTheCorruptDatabaseOfTheLastReplica` on, and `TestReplicaIsNotRedundantWhileItIsTheOnlyOutgoingVoter`.
