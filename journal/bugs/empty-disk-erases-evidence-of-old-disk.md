# A start on an empty disk erased the evidence that a later disk was old

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** Two stores ran once on empty disks, and then on older images, without a reboot. The shard served without an acknowledged write.

**Cause.** The name of the shared memory includes the cluster's ID, so a store with an empty disk opens it late. That path overwrote the record without reading the log ends after it. The broken rule: log ends outlast the lineage.

**Fix.** `Tracker.SetMemory` merges the stored log ends into its own before it writes.

**Cost.** None.

**Test.** `TestStartOnEmptyDisksKeepsTheEvidenceThatLaterOnesAreOld`.
