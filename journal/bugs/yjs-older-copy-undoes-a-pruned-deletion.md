# A Yjs copy from 0.5.0 undid the deletion of a child once its room was pruned

**Found by** an independent tester (a model), on real processes.

**Symptom.** A recovery of 0.5.0 lost a child. At format 6 it returned and was deleted, and its root was pruned. An offline copy then synced.

**Cause.** Pruning keeps only the position of the last deletion, without its path. Only the rule for markers with a position looked at that.

**Fix.** Both kinds of marker share [one rule](../marker-order.md#one-rule-and-a-model). The copy gets 4409.

**Test.** `TestCopiesAreOrderedInRecordedHistories`.
