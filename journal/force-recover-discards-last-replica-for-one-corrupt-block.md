# One corrupt block made `force-recover` give up the last replica

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** Two disks were lost, and the third had one corrupt block of room headers. `force-recover all` failed for every shard, and the store then renamed its database.

**Cause.** The fence of a forced recovery rewrites every header, so one unreadable block failed the checkpoint, which all shards share. Undoing the recovery restored three voters, so the store no longer took its database for the only copy.

**Fix.** If the headers cannot all be read, the fence lists the keys of each table's intact blocks, and rewrites every room that a lookup can read. Skipping a key range of Pebble's iterator is not enough: a lookup finds the
headers that newer tables have in that range, and those rooms would serve unfenced. The corrupt blocks stay, because deleting their range would make the lost rooms look new. If a block of values is corrupt, the fence deletes the sessions of every room without looking for them.

A recovery can still fail, as with a corrupt index block. A database that has been kept as the only copy now stays until every shard has a leader and three voters, and is [then replaced](kept-database-replaced-in-joint-configuration.md).

**Limit.** A header that the fence could not read stays unfenced if its block becomes readable again. Recording the lost range needs a new stored format. A [restart before the recovery](restart-before-force-recover-discards-last-replica.md) still gives up the database.

**Cost.** A forced recovery reads the shard's headers once more. With a corrupt block, it holds the shard's room IDs in memory and looks each room up.

**Tests.** `salvage_test.go` in `internal/store/roomstate`, and `TestCanceledForcedRecoveryKeepsACorruptDatabase`.
