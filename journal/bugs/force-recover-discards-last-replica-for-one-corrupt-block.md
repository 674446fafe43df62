# One corrupt block made `force-recover` give up the last replica

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** Two disks were lost, and the third had one corrupt block of room headers. `force-recover all` failed for every shard, and the store then renamed its database.

**Cause.** The fence of a forced recovery rewrites every header, so one unreadable block failed the checkpoint, which all shards share. Undoing the recovery restored three voters, so the store no longer took its database for the only copy.

**Fix.** If the headers cannot all be read, the fence lists the keys of each table's intact blocks, and rewrites every room that a lookup can read. Skipping a key range of Pebble's iterator is not enough: a lookup finds the
headers that newer tables have in that range, and those rooms would serve unfenced. The corrupt blocks stay, because deleting their range would make the lost rooms look new. If a block of values is corrupt, the fence deletes the sessions of every room without looking for them.

A recovery can still fail, as with a corrupt index block. The database then [stays until it is redundant](restart-before-force-recover-discards-last-replica.md).

**The unreadable headers.** That fix left them unfenced. When the block became readable again, on real processes, its rooms served with epoch 2 beside rooms with epoch 2^32 + 2, and their earlier owners could commit. A shard now lists its fences from the first one that could not read a header, and each record counts those that it includes. A read applies the others. The room's first change stores the result, deletes its sessions and lists its owner. Snapshots carry the list and the counts, so all replicas agree. Comparing the epoch's prefix instead would need no count, but would miss an imported room with a higher prefix.

**Limit.** Below format 5 such a header stays unfenced, because a replica of an earlier release would apply the log differently. Such a room's close handlers run only when it next wakes, and an export before that has its old epoch.

**Cost.** A forced recovery reads the shard's headers once more. With a corrupt block, it holds the shard's room IDs in memory and looks each room up, and each header of the shard has one more byte from then on.

**Tests.** `salvage_test.go` and `deferredfence_test.go` in `internal/store/roomstate`, and `TestCanceledForcedRecoveryKeepsACorruptDatabase`.
`TestFenceBelowFormat5CoversARoomWhoseCorruptBlockBecomesReadable` is an expected failure.

**Since 0.6.0.** A recovery defers its fence at every format, because no node from before 0.5.0 can join. `TestFenceBelowFormat5CoversARoomWhoseCorruptBlockBecomesReadable` passes.
