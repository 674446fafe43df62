# A planned move gave the current copies of an empty Yjs document 4410

**Found by** a model tester's random histories, while other fixes were being checked.

**Symptom.** A document was opened and not edited, pruned, opened again, and moved. Its copies then got 4410, and with it the advice to discard their offline edits.
On real processes of 0.6.0, with frequent pruning and moves, that happened in 40 of 289 handshakes.

**Cause.** The marker of such a document is in its room's header. The target of a move constructs the document before it has that, found no marker, and later drew a new one.
The host of the tests gave that construction the whole history, and so hid the bug.

**Fix.** A root without a stored marker is constructed only once its host owns the room. It has no content, so that takes no time. The tests' host omits the history too.

**Test.** `TestVisitOfAPrunedRoomOutlastsAMove`.
