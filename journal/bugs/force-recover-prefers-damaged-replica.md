# A forced recovery chose a damaged replica by itself

**Found by** a review, and for a replica without state by an independent tester, both models.

**Symptom.** The only running replica had lost its state, while the intact one paused for 3 s. `force-recover` restarted the shard empty, and the intact replica deleted its data.
A test also showed that a partly corrupt replica with a later generation or a longer log outranked intact ones.

**Cause.** The controller ranked replicas by generation and log alone. The broken rule: the command deletes a replica's data by default only for one that is at least as complete.

**Fix.** Among equal replicas it takes an intact one. If the latest is damaged and an earlier one is intact, or no running replica has any state, it fails and asks for `--from`.
A store that keeps a corrupt database, because that is the only copy of some shard, now reports this, and its replicas count as damaged.

**Limit.** Corruption that no read and no scrub has found yet does not count.

**Cost.** Those cases need `--from`. A trailing field in a store's report.

**Tests.** `TestForcedRecoveryChoosesNoDamagedReplicaBesideAnIntactOne`, `TestForcedRecoveryCountsAKeptCorruptDatabaseAsDamaged`, `TestForcedRecoveryDoesNotChooseAReplicaWithoutStateWhileTheIntactOneIsDown`.
