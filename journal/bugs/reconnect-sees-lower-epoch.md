# A client saw a lower epoch after a forced recovery

**Found by** a review, and shown on real processes by an independent tester (a model) in the area of storage.

**Symptom.** A client saw epoch 6, and epoch 2 when it reconnected after `force-recover`.

**Cause.** A lost epoch was skipped only if a gateway still named it. Nothing does once a room has been unused for a minute. The broken rule: epochs only rise.

**Fix.** The [fence](two-owners-acknowledge-after-forced-recovery.md) raises the epoch of every room, and needs no evidence of what was lost. That entry has the options, costs and limits.

**Test.** `TestEpochsAndViewsRisePastThoseThatNoProcessRemembers`.
