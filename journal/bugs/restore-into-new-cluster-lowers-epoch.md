# A restore into a new cluster can lower an epoch

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** A room was rolled back to a backup, and a client saw epoch 1,000,006. The same backup in a new cluster gave 1,000,003.

**Cause.** A restore adds a constant to the file's epoch, and an earlier restore has used that up. No client may see an epoch decrease.

**Fix in 0.6.0.** A restore takes its epoch [from the clock](../epochs.md), and raises the tombstones for the rooms that the file lacks. Task IDs, which repeated in the same way, continue from that epoch.

**Why 0.5.0 left it open.** The inputs of the restore are the file and an empty cluster. They are the same whether the lost cluster restored that file never, once or a thousand times,
and whatever it recovered by force. So for any epoch that depends only on them, some history has shown a client a higher one. These options were reasoned, not built:

| Option | Verdict |
|---|---|
| A larger gap or a raised prefix in a new cluster | Covers a rollback, but not one file that is restored into two successive clusters. It also changes the documented advance of 1,000,000 |
| An epoch from the clock | Task IDs stay below 2^53 only for 2^25 epochs, and Yjs needs 1,000,000 of those to recognize a restore. That leaves 33 points in time |
| Each restore writes a record beside the file | The file may be a copy, read-only or a pipe |

A backup that is taken after each restore or forced recovery has the raised epochs, and avoids the case.

**Cost.** None.

**Tests.** `TestRestoreIntoANewClusterExceedsTheEpochOfAnEarlierRestore`, `TestNewClusterContinuesAboveTheEpochsAndTaskIDsOfALostOne`.
