# The forced recovery of a corrupt replica repeated epochs

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** A store lost its state after one forced recovery. The next one used the same epoch prefix, although the controller knew of the first, and a client saw its epoch fall.

**Cause.** A replica without state knows its generation from its ID, but not the recovery's number, and reports zero. `ForcedRecoveries.Merge` kept whichever element it had first. The broken rule: merging loses no knowledge, in either order.

**Fix.** `Merge` keeps the higher number and reports that element as new. A replica without state also [no longer reports](force-recover-prefers-replica-without-state.md) its recovery to the controllers.

**Cost.** None.

**Tests.** `TestRecoveryOfAReplicaWithoutStateExceedsTheNumberThatAWitnessKnows` and `TestRecoveryOfAReplicaWithoutStateExceedsTheNumberThatOnlyHostsKnow`.
