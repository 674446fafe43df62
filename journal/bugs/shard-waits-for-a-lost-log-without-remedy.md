# A shard waited for a lost log, and `confirm-disks` did nothing

**Found by** the simulator: `TestRandomFaultsWithRestarts`, seed 371.

**Symptom.** Shard 0 had no leader. The status said `no data on [store-3]`, and named no remedy.

**Cause.** Store 0 rebooted, and recovered against the log of store 3, which ended at index 1,653. The last commit was 1,636, which store 1 had.
Store 3 then returned on a disk from before its replica existed. Store 0 votes for no log that is behind a reported one, so nobody could win.

No acknowledged write was at risk: store 1 had all 1,594 values. The wait is also right. With an old disk on store 0, the same reports would mean that stores 0 and 3 had committed those 17 entries.
The first guess blamed the deferred appends, the links on demand or the process ranks, but none takes part. The faults were in the way out, which assumed that a waiting replica has not started Raft yet:

1. The status omitted the remedy for a replica that had.
2. That replica reported itself as a follower, and the controller sends `confirm-disks` only to stores with a recovering one.
3. If store 3 had stayed down instead, its last report would have limited the votes even after a confirmation.

A restart of store 0 followed by a confirmation would have helped, but nothing said so.

**Fix.** A replica with an unverified log and no leader is recovering, and its status names the remedy. After a confirmation, a silent peer's log counts only up to its commit.

The first fix named the remedy for every such replica. In seed 382 of `TestRandomFaults`, that blamed an empty store although a running voter had the log. The status now requires that none has.

**Tests.** `TestReplicaThatRecoveredAgainstALostTailWaitsForAConfirmation` and `TestConfirmationDoesNotOverruleTheCommitsOfASilentPeer`.
