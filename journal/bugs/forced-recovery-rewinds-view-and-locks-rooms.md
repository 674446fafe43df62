# A forced recovery of shard 0 locked the rooms of intact shards

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** The view went from version 44 back to 8. Rooms of other shards then closed every join with `handoff timeout`.

**Cause.** A room's header names the view that listed its owner, and only a newer view can remove that owner. The controller continued from the recovered version.
The broken rule: view versions only rise.

**Fix.** The [fence](two-owners-acknowledge-after-forced-recovery.md) raises the prefix of the system room's epoch, in any stored format. The controller gives its next view at least that prefix.
Saving every view on every store was rejected: it delays the log during a deploy, and those stores can be lost too.

**Cost.** View versions exceed 2^32 after such a recovery, and each node fetches one snapshot of the view.

**Test.** `TestEpochsAndViewsRisePastThoseThatNoProcessRemembers`.
