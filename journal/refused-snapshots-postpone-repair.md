# Failed installations of snapshots postponed the repair of a corrupt store

**Found by** an independent tester of storage, a model, on real processes. It was a regression of the [check before an excision](corrupt-store-repair-loses-room-values.md), and was never released.

**Symptom.** A store that was both corrupt and lagging stayed unready for minutes, although both peers were healthy. It logged `cannot install a snapshot` twice per second.

**Cause.** An installation stops Raft, so the replica has no leader and is not redundant. Every attempt failed at the corrupt block, was repeated, and restarted the 5 s of redundancy that precede the replacement of the database.

**Fix.** A corrupt store declines a snapshot for a running replica, without stopping Raft, if all its replicas are redundant, or if that replica is redundant and its last installation failed. It accepts snapshots again once it finds that the shard needs the replica, which it [can misjudge](corrupt-store-misjudges-its-redundancy.md).

**Cost.** While a corrupt database is kept, a redundant replica whose installation failed once keeps lagging, even if the cause was transient.

**Tests.** `TestFailedInstallationsDoNotInterruptTheRedundancyOfACorruptStore`, `TestCorruptStoreInstallsASnapshotThatTheQuorumNeeds`.
