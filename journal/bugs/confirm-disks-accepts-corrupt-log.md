# A truthful `confirm-disks` lost a write beside a corrupt log

**Found by** a model tester of the replicas, on real processes.

**How it showed.** All machines lost power. One store's log had a corrupt batch with a shard's last entry, the second store booted late, and the third lacked that entry.
`status` suggested `confirm-disks`. The shard then served the previous value, and overwrote the second store's copy.

**Cause.** A gap after a replica's last readable record was treated like a rollback, which the answers of both peers make safe. A confirmation replaces one of those answers,
but the operator vouches only that the disk is no earlier copy.

**Fix.** The replica's records keep that finding until it has caught up, because a checkpoint releases the corrupt segment. Meanwhile no confirmation replaces an answer, and `status` names the corrupt log.
A confirmation still ends the waits in which every voter has answered.

**Cost.** If the absent disk is lost for good, every shard whose last record precedes the gap needs `force-recover`, because the store cannot tell whose records the batch had.

**Limit.** A corrupt *last* batch looks like a write that the power loss interrupted, unless shared memory or a controller's record knows of its entries.

**Test.** `TestConfirmationDoesNotVouchForACorruptLog`.
