# A forced recovery chose a replica without state

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** The source of one forced recovery lost its state. A second recovery chose it again, and two running stores replaced their intact copies with an empty shard.

**Cause.** The controller [compared generations first](force-recover-prefers-replica-excluded-earlier.md). A replica's generation comes from its ID, which survives the loss of its state. The broken rule: a generation ranks a replica only if that has the generation's data.

**Fix.** A store reports to the controllers the generation of the state that it has. That is zero for a replica without state, and an earlier one if only the state directory is old.
Peers still learn the generation of the ID, so the excluded replicas stay stopped until the next recovery.

**Cost.** None.

**Test.** `TestForcedRecoveryPrefersAnExcludedReplicaToOneWithoutState`.
