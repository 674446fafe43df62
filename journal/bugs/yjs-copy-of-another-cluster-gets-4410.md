# A cluster that never had a Yjs document discards its copy

**Found by** an independent tester (a model), on real processes.

**Symptom.** A lost cluster was replaced without a restore. A copy got 4409, and 4410 once the empty room was pruned. A copy from 0.5.0 got 4410 at once.

**Cause.** A marker did not name its cluster, so one from before the room's first epoch looked deleted and pruned.

**Fix.** A marker has a [tag of its cluster](../marker-order.md#one-rule-and-a-model). A cluster that began with format 6 knows that it has issued no older marker.

**Still open.** An upgraded cluster takes every older marker for its own. Such a copy from another cluster equals one whose document was deleted and pruned here.
Answering 4409 to both would affect every deleted document from 0.5.0.

**Tests.** `TestCopiesAreOrderedInRandomHistories`, `TestCopyWhoseOrderIsUnknownIsKept`. `TestOlderCopyOfAnotherClusterIsKeptByAnUpgradedOne` is an expected failure.
