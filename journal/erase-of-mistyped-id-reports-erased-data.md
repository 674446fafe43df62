# `erase` of a mistyped ID reported erased data

**Found by** a review, a model.

**Symptom.** The command printed `Erased the deleted data of` a room that had never existed, so an operator could take a privacy request for done.

**Cause.** A pruned room has no record either, and the stores' files can still have its data.

**Fix.** The command still rewrites the files and exits 0, because a request must be able to succeed after pruning. It now says that the room does not exist.
Failing for an ID that the change index lacks was rejected: that index forgets a pruned room after 9 days, and an idle store keeps its files longer.

**Cost.** None.

**Test.** `TestEraseOfAMissingRoomDoesNotReportThatItsDataWasErased`.
