# Failed installations of snapshots postponed the repair of a corrupt store

**Found by** an independent tester of storage, a model, on real processes. It was a regression of the [check before an excision](corrupt-store-repair-loses-room-values.md), and was never released.

**Symptom.** A store that was both corrupt and lagging stayed unready for minutes, although both peers were healthy. It logged `cannot install a snapshot` twice per second.

**Cause.** An installation stops Raft, so the replica has no leader and is not redundant. Every attempt failed at the corrupt block, was repeated, and restarted the 5 s of redundancy that precede the replacement of the database.

**Fix.** Redundancy is judged by the reports of the other replicas, so an installation does not interrupt it. The first fix declined snapshots instead. It was removed, because the store then kept a stale configuration and [misjudged its redundancy](corrupt-store-misjudges-its-redundancy.md).

**Cost.** The installations keep failing, with a warning each, until the database is replaced.

**Tests.** `TestFailedInstallationsDoNotInterruptTheRedundancyOfACorruptStore`, `TestCorruptStoreInstallsASnapshotThatTheQuorumNeeds`.
