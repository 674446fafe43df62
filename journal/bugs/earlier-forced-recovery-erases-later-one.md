# An earlier forced recovery erased a later one

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** A shard was recovered from one store, and after a restart of the controller from another. When the first store returned, the two current replicas deleted their data.

**Cause.** A generation came from the store's view version and the controllers' memory. The second store had an older view, so its generation was not higher.
The broken rule: data is deleted only for a history that is known to have replaced it.

**Fix.** A generation now also exceeds the store's clock, so the later recovery normally has the higher one. A clock proves nothing, so it decides only which replicas stop.
Each history lists the recoveries that its store knew of, and a replica deletes its data only for a history that lists its own. Otherwise both keep their data,
`status` names them, and the operator chooses. A restarted replica with the higher generation also waits, unless a peer already serves its history.
Stopping a running shard whose generation is the higher one was rejected: with correct clocks, that is the history that the operator chose last.

**Cost.** The returning store needs the operator. Positions, reports and snapshot offers have a trailing field. A rollback to an earlier release drops the list, and the generation alone decides again.

**Tests.** `TestEarlierForcedRecoveryDoesNotEraseALaterOne`, `TestOperatorChoosesBetweenRecoveriesThatAWrongClockHasMisordered`.
