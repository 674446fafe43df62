# An aborted restore made current Yjs copies stale

**Found by** a model, as a lead from reading the code.

**Symptom.** `restore --abort` returned a document's previous content, and its clients then closed with 4410, which tells them to discard their offline edits.

**Cause.** A document recognizes a restore by the gap in its room's epoch, and an aborted restore leaves that gap too. The broken rule: only a completed restore or a deletion makes a copy stale.

**Fix.** The abort stores its epoch in the room's header, beside that of the last completed restore. A document ignores the gap before an abort, unless a restore has completed since it stored its marker.

**Cost.** One more commit per aborted room. 697cb97 records no restore, so a marker from before stored format 5 is still replaced if two gaps precede the abort, as after two interrupted attempts,
in a room without a recorded restore. A host of 697cb97 replaces it after any abort.

**Tests.** `TestOnlyACompletedRestoreMakesACopyStale`, `TestAbortRecordsItsEpoch`.
