# A stale Yjs copy was accepted after a recovery and a restore

**Found by** an independent tester (a model), on real processes.

**Symptom.** A document was deleted and pruned before a backup. A new cluster had a `force-recover`, and then the restore. A copy from before the deletion synced.

**Cause.** In a recovered shard, every marker from its first epoch on looked lost, and that case preceded the one for restores.

**Fix.** A marker from before a restore, or from another cluster, is [never taken for a lost one](../marker-order.md#one-rule-and-a-model). It gets 4409.

**Cost.** After a recovery and a later restore, a lost document that the backup lacks no longer returns by itself.

**Tests.** `TestCopiesAreOrderedInRandomHistories`, `TestCopiesAreOrderedInRecordedHistories`.
