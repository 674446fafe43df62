# A forced recovery that had failed took effect later

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** `force-recover` exited 1, because its checkpoint did not fit the disk. The operator started the two current stores instead, and freed the space. The recovery then completed, and erased their newer writes.

**Cause.** The store replaced the replica in memory before the checkpoint, and retries every failed checkpoint. The broken rule: a command that reports a definite failure has no later effect.

**Fix.** If the checkpoint fails before Pebble ingests it, the store puts the previous replica back. The recovery had applied that replica's uncommitted entries, so its rooms return to their last checkpoint,
and it recovers as after a restart. Marking it as damaged was simpler, but it may have the only copy of a write.

If the ingestion itself fails, the store cannot know which replica is on disk. The command and `status` then say that the recovery is pending, and the store refuses a second one.
It also answers no query of its peers meanwhile: they would take its answer to mean that the recovery has failed. With five voters, the other four [now wait for it too](late-order-forces-a-recovery.md#an-order-that-the-store-has-accepted).

**Limit.** A command that times out or is interrupted has an unknown outcome if the store had [begun](late-order-forces-a-recovery.md) the recovery.

**Cost.** The replica applies its log again.

**Tests.** `failedforce_test.go` in `internal/store/replication`, and `TestRevertShardKeepsOnlyTheCheckpointedRooms`.
