# Two corrupt stores waited for each other

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** The first store had a corrupt value block, and the second a corrupt index block that it read while applying a command. Neither was repaired, and the second failed to install a snapshot twice a second.

**Cause.** The store with the lower ID went first, but waited for the replacement of the other's damaged replicas. That never completed, because an ingestion reads the corrupt table.

**Fix.** The store with the higher ID goes first if one of its voters is being replaced, and that shard has no quorum without both. The other store is then certain to wait.

**Limit.** If each store has a damaged replica of a shard that they share, both still wait.

**Test.** `TestCorruptStoreThatIsBeingReplacedIsRepairedBeforeOneWithALowerID`.
`TestOneOfTwoCorruptStoresWithDamagedReplicasOfOneShardIsRepaired` is expected to fail.
