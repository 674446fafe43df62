# One corrupt block of the last replica can make every room unloadable

**Found by.** An independent tester of [the recovery past corrupt blocks](force-recover-discards-last-replica-for-one-corrupt-block.md), a model, on
real processes. 697cb97 has it too.

**Symptom.** A checkpoint of 12 rooms had one data block, which was corrupted on the only remaining store. 60 of 60 sampled other rooms, in all
shards, could not be opened, and `status` did not say so. With a corrupt block in a large table, a few rooms opened at first and failed 24 s later;
that cause is not established.

**Cause.** A room's values are read by an iterator, which seeks in every table whose bounds include the key. One block of a sparse table spans the
keys of many rooms.

**Fix.** Each table's index lists a 16-bit fingerprint of every room in each block, as a block property of Pebble. A read that meets a corrupt block is repeated without the blocks that lack its fingerprint.
That covers loads, exports and headers, so new rooms can be created too. It also covers the positions that the store reads at startup, where an old checkpoint's block used to make it rename the whole database.
Other reads do not use the lists, and earlier releases ignore them. Two other ways were rejected:

- The Bloom filter has whole keys, so it can exclude a header and not a room's prefix. A filter of prefixes needs another Pebble comparer, whose name is stored with every table.
- A checkpoint that writes a room's values also writes its header, so the header's absence from a table would be evidence. A compaction can put
  the two in different tables, so this holds only until the first one, and a wrong guess would serve a room without some of its keys.

**Cost.** A checkpoint of 5,000 rooms with four values of 100 bytes is 0.9% larger. In three alternating runs on a busy machine it took 28.8, 32.8 and 37.2 ms, against 28.9, 29.2 and 35.6 ms.

**Limit.** The rooms that have keys in the only copy of a block are lost, whatever the design. A fingerprint collides for one other room in 49,000 per room of the block, and that room fails too.
Tables of earlier releases have no lists until a compaction rewrites them.

**Tests.** `TestRoomLoadsBesideACorruptBlockThatHasNoneOfItsKeys` and `TestLoadFailsIfACorruptBlockHasADeletionOfItsRoom`.
