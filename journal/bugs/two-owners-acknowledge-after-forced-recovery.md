# Two hosts owned one room after a forced recovery

**Found by** an independent tester (a model) in the area of storage. A review had noted the reuse of epochs.

**Symptom.** After `force-recover`, two hosts acknowledged edits of one room. Those of the earlier host were never stored, although they followed the recovery.

**Cause.** The chosen replica lacked an acquisition, so it gave the same epoch to a second host. It then took the first host's commits for retries of the second's.
The broken rule: an epoch is never reused. Commit numbers, output numbers, session counts and view versions were reused in the same way.

**Fix.** No ownership survives a recovery. The checkpoint that makes the replica the sole voter also rewrites every header of the shard (`protocol.ShardFence`). It raises the epoch,
replaces the owner by one that every view counts as removed, revokes the streams and deletes the sessions. The tombstone's epoch rises too, for rooms that only the lost replicas had.

How far an epoch rises was the hard choice. These options were reasoned, not measured.

| Option | Verdict |
|---|---|
| A small increment | A lost restore has added 1,000,000, so clients would still see a lower epoch |
| A large increment | Yjs takes it for a restore, and its clients discard the only copies of the lost edits. Task IDs soon exceed 2^53 |
| A generation in every command | Stops two owners, but not a falling epoch, and costs bytes in every commit |
| A floor that a log entry sets and each room applies lazily | Stores of earlier releases would apply the log differently |
| **A prefix above the epoch's low 32 bits** | Chosen. No lost history reaches it, and Yjs, restores and task IDs can ignore it |

Hosts of earlier releases do not ignore the prefix, so it needs stored format 5. Below that, the counter rises by 10,000. `internal/host/lostepoch.go` stays for what that cannot pass.

**Cost.** A recovery reads and rewrites all headers of the shard before it serves, and delays the store's other checkpoints meanwhile. All sockets of the shard close and all its sessions end,
also in rooms that lost nothing. Epochs exceed 2^32 afterwards.

**A prefix from another shard.** An `import` under another ID copied the source's prefix, which a recovery of the target's shard that lost the import did not reach.
No client of the target has seen that prefix, so the import now adds it to the counter instead, as task IDs do.

**What stays open.**

| Case | Why no fix was found |
|---|---|
| Every process that knew of a recovery is gone before the next | The running processes then have the same state as if there had been none, or any number. They choose one prefix for all those histories, and some history has used it |
| A restore from a cluster with more recoveries is lost | The same: the recovered replica is identical whatever the lost restore had brought. A gateway that has seen the epoch still makes the host skip it |
| Below format 5, a restore is lost | Passing it needs an increment of 1,000,000, which a Yjs document on a host of 697cb97 takes for a restore. Its clients would discard the only copies of the lost edits |

Only a clock escapes the first argument. Clients read epochs as JavaScript numbers, which leaves 21 bits for the prefix, and task IDs allow 3,355 prefixes.
Neither can order recoveries that are minutes apart for years.

**Tests.** `TestForcedRecoveryEndsEveryEarlierOwnershipAndSocket`, `TestCheckpointFencesStoredChangedAndAbsentRooms`, `TestMarkerSurvivesAForcedRecoveryButNotARestore`,
`TestRestoreAfterAForcedRecoveryThatLostTheSavedEpoch`, `TestTaskIDsRiseAndFitJavaScriptAfterForcedRecoveries`, `TestImportUnderAnotherIDDoesNotCopyThePrefixOfTheEpoch`.
`TestRecoveryExceedsTheEpochsOfOneThatNoProcessRemembers`, `TestFenceExceedsTheEpochOfALostRestoreFromAnotherCluster` and `TestFenceBelowFormat5ExceedsTheEpochOfALostRestore` are expected failures.

**Since 0.6.0.** The three open cases are fixed: a recovery takes its epoch [from the clock](../epochs.md), and raises the prefix at every earlier format. Their three tests pass.
