# A store replaced its kept database during a change of voters

**Found by** an independent tester of storage, a model, on real processes. It was never released.

**Symptom.** A sole store kept a corrupt database, and two stores were added. In 2 of 10 clusters with slow links, a shard then had no leader until `force-recover`.

**Cause.** The store replaced its database as soon as every shard had three voters. That count includes both halves of a joint configuration, whose outgoing half has no quorum without this store.

**Fix.** The database stays while a shard is in a joint configuration, and for 5 s after the last shard has ceased to depend on it. The delay lets the other voters learn that the final configuration is committed. A leader that reaches no quorum steps down after 500 ms, which restarts the delay.

**Cost.** The repair begins 5 s later.

**Test.** `TestKeptDatabaseIsReplacedOnlyAfterItsPeersCanElectALeader`.
