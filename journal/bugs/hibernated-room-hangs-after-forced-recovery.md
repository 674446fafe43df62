# A hibernated room never opened after a forced recovery

**Found by** an independent tester (a model) in the area of storage.

**Symptom.** Every join of a room closed with 1013, and `status` showed no problem.

**Cause.** The room's host still held its epoch, and asked for the keys as of a commit that was lost. The store answered that the commit had not arrived yet, so the host
asked again without end. The broken rule: no ownership survives a recovery.

**Fix.** After the [fence](two-owners-acknowledge-after-forced-recovery.md), the store refuses the load for its epoch, and the host acquires the room again. Treating a gap in a load as final was rejected,
because a load on the bulk link can overtake its commit.

**Cost.** None beyond that of the fence.

**Test.** `TestForcedRecoveryEndsEveryEarlierOwnershipAndSocket`, with 20 s of idle time.
