# `erase` of a mistyped ID reported erased data

**Found by** a review, and for a mistyped type by an independent tester, both models.

**Symptom.** The command printed `Erased the deleted data of` a room that had never existed, so an operator could take a privacy request for done. `erase demo/page`, meant as a child of `demo`, was such a room.

**Cause.** A pruned room has no record either, and the stores' files can still have its data.

**Fix.** The command exits 2 for a missing room whose type neither the program nor any stored room has. For another missing room it still rewrites the files and exits 0, because a request must be able to succeed
after pruning, but it says that the room does not exist. Failing for an ID that the change index lacks was rejected: that index forgets a pruned room after 9 days, and an idle store keeps its files longer.

**Cost.** Erasing the last, pruned room of a type needs a program that defines the type.

**Test.** `TestEraseOfAMissingRoomDoesNotReportThatItsDataWasErased`.
