# A restore, an abort and a forced recovery made current Yjs copies stale

**Found by.** An independent tester of [the fix for a lost first open](yjs-first-open-after-restore-in-lost-history-discards-copies.md), a model, on
real processes.

**Symptom.** A restore completed, and a second was aborted before the document was loaded. `force-recover` then lost the first load. Its client closed
with 4410, and its edit was missing.

**Cause.** `selectRestoredClient` took the abort's advance of the epoch for a restore without a record, and chose a random marker, which the next load
could not repeat.

**Fix.** A recorded abort accounts for the advances of [all its interrupted attempts](aborted-restore-discards-yjs-copies.md).

**Tests.** `TestForcedRecoveryThatLosesTheFirstLoadAfterARestoreAndAnAbortKeepsCopies`, `TestForcedRecoveryThatLosesTheFirstLoadAfterTwoInterruptedRestoresKeepsCopies`.
