# One corrupt block of the last replica can make every room unloadable

**Found by.** An independent tester of [the recovery past corrupt blocks](force-recover-discards-last-replica-for-one-corrupt-block.md), a model, on
real processes. 697cb97 has it too.

**Symptom.** A checkpoint of 12 rooms had one data block, which was corrupted on the only remaining store. 60 of 60 sampled other rooms, in all
shards, could not be opened, and `status` did not say so. With a corrupt block in a large table, a few rooms opened at first and failed 24 s later;
that cause is not established.

**Cause.** A room's values are read by an iterator, which seeks in every table whose bounds include the key. One block of a sparse table spans the
keys of many rooms.

**Fix.** Open. `status` now names the store, and with another replica the store is repaired. A load would have to know that the unreadable block
has none of the room's keys. Two ways were examined, and neither was built:

- The Bloom filter has whole keys, so it can exclude a header and not a room's prefix. A filter of prefixes needs another Pebble comparer, whose name is stored with every table.
- A checkpoint that writes a room's values also writes its header, so the header's absence from a table would be evidence. A compaction can put
  the two in different tables, so this holds only until the first one, and a wrong guess would serve a room without some of its keys.

**Test.** `TestRoomLoadsBesideACorruptBlockThatHasNoneOfItsKeys`, an expected failure.
