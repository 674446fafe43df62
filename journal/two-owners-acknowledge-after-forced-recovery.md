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

**Limits.** A prefix exceeds those of the recoveries that the replica, or any running process, knows of. It can repeat if all of those are gone. It can also be below that of a room
that a lost restore had brought from a shard with more recoveries.

**Tests.** `TestForcedRecoveryEndsEveryEarlierOwnershipAndSocket`, `TestCheckpointFencesStoredChangedAndAbsentRooms`, `TestMarkerSurvivesAForcedRecoveryButNotARestore`,
`TestRestoreAfterAForcedRecoveryThatLostTheSavedEpoch`, `TestTaskIDsRiseAndFitJavaScriptAfterForcedRecoveries`.
