# An aborted restore made current Yjs copies stale

**Found by** a model, as a lead from reading the code.

**Symptom.** `restore --abort` returned a document's previous content, and its clients then closed with 4410, which tells them to discard their offline edits.

**Cause.** A document recognizes a restore by the gap in its room's epoch, and an aborted restore leaves that gap too. The broken rule: only a completed restore or a deletion makes a copy stale.

**Fix.** The abort stores its epoch in the room's header, beside that of the last completed restore. A document ignores the gap before an abort, unless a restore has completed since it stored its marker.

697cb97 records no restore, so a second gap before the abort counted as a completed one, also after two interrupted attempts. A restore can be killed before its first commit, so its
owner ID now carries the number of gaps in the epoch at which the room was last available. Each further attempt inherits it, and the abort stores how many gaps it accounts for.

**Cost.** One more commit per aborted room, and a restore's owner ID has 26 random bits instead of 32.

**Still open.** Interrupted attempts of 697cb97 count as one, because nothing tells a second from a completed restore. After an abort of two, the copies of a document
from before stored format 5 therefore get 4410. A host of 697cb97 replaces the marker after any abort.

**Tests.** `TestOnlyACompletedRestoreMakesACopyStale`, `TestAbortRecordsItsEpoch`, `TestAbortCountsTheGapsOfConsecutiveInterruptedRestores`.
`TestCurrentCopyIsNotStale` shows the abort of two as an expected failure.

**Since 0.6.0.** The open case gets [4409](../marker-order.md), which keeps the copy. Interrupted restores no longer add a gap each, so the owner ID no longer counts gaps. See `TestCopyWhoseOrderIsUnknownIsKept` and `TestInterruptedRestoresBelowFormat6AddOneGapTogether`.
