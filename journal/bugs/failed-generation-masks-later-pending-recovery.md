# A failed forced recovery masked a pending one

**Found by** an independent tester of storage, a model, on real processes. [Passing on the outcome in heartbeats](failed-force-recover-blocks-restart-after-replacement.md) had widened it to replaced replicas.

**Symptom.** A `force-recover` was refused while the store's clock was 1 h ahead. The clock was corrected, and all nodes were restarted one at a time. While a second recovery was pending, the other voters acknowledged a write, which that recovery then erased.

**Cause.** A generation comes from the clock, and restarted controllers forget earlier attempts, so the second attempt had the lower generation. Replicas took every generation up to a failed one for failed. A store also kept only the highest generation that it had been told, so one that had not restarted never noticed the second attempt.

**Fix.** A store keeps every generation that a controller has stated. A replica keeps the sets of those that it has checked and that have failed, and compares them only for equality.
Choosing a generation above the failed one was rejected, because an empty store does not know it.

**Cost.** Reports and heartbeats are unchanged, and name one failed attempt. While controllers remember different attempts, a restarted replica may therefore need an answer from every member. Restarting those controllers ends that.

**Limit.** Two attempts are taken for one if their generations are equal. That needs a clock that was set back, and a match to 10 ms including each process's random offset.

**Since 0.6.0** no other node learns of a [recovery that fails before its decision](../forced-recovery.md), so this mechanism is deleted.

**Tests.** `TestFailedRecoveryWithAHigherGenerationDoesNotMaskAPendingOne` and `TestCanceledRecoveriesWithFallingGenerationsBlockNoRestart`.
