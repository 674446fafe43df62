# A cluster that never had a Yjs document discards its copy

**Found by** an independent tester (a model), on real processes.

**Symptom.** A lost cluster was replaced without a restore. A copy got 4409, and 4410 once the empty room was pruned. A copy from 0.5.0 got 4410 at once.

**Cause.** A marker did not name its cluster, so one from before the room's first epoch looked deleted and pruned.

**Fix.** A marker has a [tag of its cluster](../marker-order.md#one-rule-and-a-model). A cluster that began with format 6 knows that it has issued no older marker.

**Second fix.** An upgraded cluster still took every older marker for its own. Such a copy from another cluster equals one whose document was deleted and pruned here,
and answering 4409 to both seemed to affect every deleted document from 0.5.0. It need not: a room that deletes a document with an older marker now leaves a remnant.
No cluster issues such markers at format 6, so the number of those remnants is bounded. An older copy gets 4410 only with a record of its document's deletion or restore.

**Cost.** A stale older copy gets 4409 instead of 4410 if its room was pruned after a deletion below format 6. So does that of a child, after either of the two.
Format 5 records only that the room has deleted some object, and a sibling's deletion must not discard the only copy.

**Tests.** `TestCopiesAreOrderedInRandomHistories`, `TestCopyWhoseOrderIsUnknownIsKept`, `TestOlderCopyOfAnotherClusterIsKeptByAnUpgradedOne`,
`TestOlderCopyOfAnotherClusterIsKeptBesideADeletedSibling` and `TestDeletionOfALegacyMarkerOutlastsPruningButNoErasure`.
