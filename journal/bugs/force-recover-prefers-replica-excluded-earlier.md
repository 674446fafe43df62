# A forced recovery chose a replica that an earlier one had excluded

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** A second `force-recover` lost everything since the first, although a running store had it all.

**Cause.** The controller compared terms and indexes, and the excluded replica had seen more elections. The broken rule: those are comparable only within one generation.

**Fix.** Stores report the generation of each replica, and the controller compares that first. If two [cannot be ordered](earlier-forced-recovery-erases-later-one.md), it asks for `--from`.

**Cost.** A trailing field in a store's report.

**Test.** `TestForcedRecoveryPrefersTheLaterGenerationToTheHigherTerm`.
