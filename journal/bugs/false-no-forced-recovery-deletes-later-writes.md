# After a wrong `--no-forced-recovery`, the later writes were deleted

**Found by** a model's review of the journal's limits, and reproduced in virtual time.

**How it showed.** The operator ruled out a forced recovery that had run on an absent store. Two excluded replicas served again. When that store returned, they deleted their data, with every write since.

**Cause.** A replica deletes its data for any recovery that knew of its generation. That recovery's operator had accepted only the loss of earlier writes.

**Fix.** A replica that needed the operator's word logs the time of its restart, as a generation. It keeps its data if the recovery that excludes it is earlier, and `status` asks the operator to choose.
A clock that is ahead can only make it keep data needlessly.

**Not covered.** Writes through a gateway that was declared stopped but ran behind a partition [cannot be prevented](../forced-recovery.md#what-no-design-can-do).
Keeping every replica that has committed anything after a recovery was considered. But cut-off replicas also commit sweeps and releases without any client, so ordinary recoveries would then need an operator a second time.

**Test.** `TestReplicasKeepWhatTheyServedAfterAFalselyRuledOutRecovery`.
