# A room stayed unowned after a host crashed while skipping lost epochs

**Found by** a review, and shown on real processes by an independent tester (a model) in the area of storage.

**Symptom.** After a forced recovery and a host crash at the right moment, a room had no owner. Its close handlers waited for its next use.

**Cause.** A host that finds an epoch lost raises it with a restore that has no owner, and then acquires the room. A store activates a room only if its owner was removed
or its alarm is due. Between the two commands, neither could happen. The broken rule: a room with pending close events is always in one of those two indexes.

**Fix.** The recovery itself now [fences every room](two-owners-acknowledge-after-forced-recovery.md), and leaves those with sockets under an owner that every view counts as removed.
The host's repair remains for recoveries by earlier releases, and for a lost restore below stored format 5. Its first commit now also makes the room's alarm due. The turn for
that alarm finds no timer, and restores the actual time. A restore under the host's own name was rejected, because a crash would leave the room unavailable.

**Cost.** One more turn in that repair.

**Tests.** `TestRoomHasADueAlarmWhileItIsUnownedAfterSkippingLostEpochs`, `TestEpochsAndViewsRisePastThoseThatNoProcessRemembers`.
