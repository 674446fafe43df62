# An excision beside a corrupt block deleted the keys of other shards

**Found by** an independent tester of storage, a model, on real processes. It needs a corrupt database that is [kept](restart-before-force-recover-discards-last-replica.md), or corruption that has not been found yet.

**Symptom.** Two of five stores had one corrupt block each while replicas moved. Up to 211 of 600 rooms lost acknowledged values, and `status` was healthy.

**Cause.** Dropping a replica and installing a snapshot excise the shard's key range. Pebble 2.1.7 seeks to the nearest key outside that range, takes a failed seek for "no keys", and deletes that side of the table. The store then served loads and snapshots without those keys.

**Fix.** The store first performs the same seeks in each table that crosses a bound. If one fails, it changes nothing and treats the database as corrupt.

**Cost.** Each excision opens those tables once more. A store can neither delete nor install a replica beside a corrupt block until its database is replaced.

**Open.** A read that succeeds in the check and fails in Pebble's own seek immediately afterwards still deletes the keys. Pebble must return that error, or the excision must become a range deletion, which frees space only in a compaction. Neither was attempted, for lack of time.

**Tests.** `TestExcisionBesideAnUnreadableBlockKeepsOtherShards`. `TestExcisionKeepsOtherShardsIfOnlyItsOwnReadFails` is an expected failure.
