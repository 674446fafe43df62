# A whiteboard's undo reverts an earlier step

**Found by** a model tester, in Chromium.

**Symptom.** Bob typed a sentence, and then Alice and Bob deleted one other word concurrently. Alice undid her deletion. Bob's undo then removed his sentence.

**Cause.** `TextHistory.revertStep` skipped steps without an effect, and reverted the first one that had any.

**Fix.** Each undo or redo consumes exactly one step. That also covers an insertion that another page has deleted.

**Tests.** `examples/whiteboard/editing.test.js`: "an undo of a deletion that another page has restored keeps the earlier typing". `history.test.js`: "an undo of an insertion that another page has deleted keeps the earlier insertion".
