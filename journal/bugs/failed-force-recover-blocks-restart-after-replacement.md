# A replaced replica did not know that a forced recovery had failed

**Found by** an independent tester of storage, a model, on real processes. 697cb97 has it too.

**Symptom.** A `force-recover` was refused, and the cluster became healthy. One store was rebuilt. Later a second was down and the third restarted, and every shard waited for the outcome of the old attempt.

**Cause.** A controller remembers an attempt for as long as it runs. Only the replicas that had recovered since knew its outcome, so one that began from a snapshot could not tell the restarted replica.

**Fix.** A leader's heartbeat states the latest failed attempt of each shard. Only a replica that it leads in the current term adopts that, so a replica of another history does not.

**Cost.** The heartbeat has one more byte, and a few for each shard with a failed attempt. A leader of an earlier release does not send it.

**Since 0.6.0** no other node learns of a [recovery that fails before its decision](../forced-recovery.md), so this mechanism is deleted.

**Tests.** `TestCanceledRecoveryBlocksNoRestartAfterAReplacement`.
