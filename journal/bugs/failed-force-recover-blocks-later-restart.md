# A refused forced recovery voided every later proof of a disk

**Found by** an independent tester of storage, a model, on real processes.

**Symptom.** `force-recover` was refused, and the shard healed with all its voters. Much later, one store's process restarted while another store was down, and every shard stopped.

**Cause.** A controller remembers an attempt for as long as it runs. That the attempt had failed was known only to each replica's process.

**Fix.** A replica that all voters have answered after an attempt states that attempt's generation in its reports. A restarted replica takes it from a member and passes it on, and the attempt no longer voids its proof.
A store answers no query while its forced recovery is pending, so those answers show the outcome. Keeping the generation in shared memory was rejected: its record has no optional fields, so an upgrade would void the proof.

**Cost.** A trailing field in a replica's report.

**Since 0.6.0** no other node learns of a [recovery that fails before its decision](../forced-recovery.md), so this mechanism is deleted.

**Tests.** `TestCanceledRecoveryVoidsNoLaterProof`.
