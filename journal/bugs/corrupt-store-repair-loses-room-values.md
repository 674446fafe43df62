# An excision beside a corrupt block deleted the keys of other shards

**Found by** an independent tester of storage, a model, on real processes. It needs a corrupt database that is [kept](restart-before-force-recover-discards-last-replica.md), or corruption that has not been found yet.

**Symptom.** Two of five stores had one corrupt block each while replicas moved. Up to 211 of 600 rooms lost acknowledged values, and `status` was healthy.

**Cause.** Dropping a replica and installing a snapshot excise the shard's key range. Pebble 2.1.7 seeks to the nearest key outside that range, takes a failed seek for "no keys", and deletes that side of the table. The store then served loads and snapshots without those keys.

Version 2.1.7 is the newest release of Pebble. Its other excisions, in delete-only compactions and in ingestions that split a table, are off by default and unused.

**Fix.** There are three parts.

- The store first performs the same seeks in each table that crosses a bound. If one fails, it changes nothing and treats the database as corrupt.
- A read can still fail in Pebble's own seek. The store recognizes that by the stack of the failed read, and panics before Pebble writes the `MANIFEST`.
- The file `room-state/CORRUPT` records that a kept database is corrupt. Before, a restarted store counted as intact until its scrub found a corrupt block again.

**Rejected.** A range deletion reads no boundary. But by Pebble's source, a snapshot would then be ingested above the tables that it overlaps instead of into the last level. Its compaction
would need the snapshot's size in free space again, which a store that catches up on a low disk lacks. This was not measured.

**Cost.** Each excision opens those tables once more. A store can neither delete nor install a replica beside a corrupt block until its database is replaced.
A read that fails only in Pebble's seek ends the process, with its data intact. That is Pebble's fault, and 2.1.7 is still its newest release. The seek runs under Pebble's
lock of the `MANIFEST` and has no way to fail, so the only alternatives are to block the whole database in that read or to delete the keys.

**Read errors that end.** After a transient `EIO`, a store that could not become redundant stayed corrupt until the operator deleted the marker. The marker now says whether there were only read errors.
If so, a whole scrub that succeeds 30 s after the last one removes it. Wrong content stays final, because a scrub cannot find a malformed value, and a disk that has returned wrong bytes should be replaced.

**Tests.** `TestExcisionBesideAnUnreadableBlockKeepsOtherShards`, `TestExcisionKeepsOtherShardsIfOnlyItsOwnReadFails`,
`TestCorruptionIsKnownAfterACrashUntilTheDatabaseIsReplaced`, `TestOnlyReadErrorsEndWithoutARepair` and `TestFailedWriteOfTheCorruptionMarkerIsRepeated`.
