# An old disk served its unchanged shards, which made the newer disk old

**Found by** an independent tester (a model) in the area of storage, as a lead.

**Symptom.** The only store of a cluster started on an old image. The changed shard waited with `a disk is old`, but shard 0 served. The operator started the newer disk, as documented, and then shard 0 waited.

**Cause.** Each replica judged only its own log. Shard 0 committed to the image, so neither disk had every write. The broken rule: a disk that is known to be old takes no write of which it has the only copy.

**Fix.** A restarted sole voter waits if any sole voter on its store lacks committed entries. Replicas with other voters are not affected, because a quorum has their writes.

**Cost.** The unchanged shards also wait for the newer disk or a forced recovery. A restart after the others' recovery releases them too.

**Test.** `TestUnchangedShardDoesNotServeAloneFromADiskThatIsKnownToBeOld`.
