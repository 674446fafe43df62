# A copy of another Yjs document counts as stale

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** Applying `draft/42/body` to `project/42/body` gets 4410.

**Cause.** The marker's hash omits the root's type.

**Fix.** From stored format 5 on, a child's new marker includes that type. A document keeps an existing marker, and recognizes stale markers of both lengths.

**Earlier markers.** This entry said that no server can tell those apart. Another tester, a model, noted that their own document can add what they lack. When it is first loaded with format 5,
it stores a root tag: a range of collected operations whose length is a hash that includes the root's type. The namesake accepts a marker with another document's tag, and stores neither.
Adopting that marker was rejected, because the client's copy would get the longer form and then outlast a deletion of its own document.

**Cost.** About 25 bytes and one more search for garbage per such child. A `Y.snapshot` from the copied document does not open in the namesake unless a `POST` has imported the copy.

**Still open.** A copy that has not been synced since format 5 has no tag, and gets 4410 at its namesake, because it equals a stale copy of that one. A `POST` imports it.
Both markers have a random client ID and the same length, and a deletion by an earlier release has left no record of its marker.

**Tests.** `TestCopyFromChildOfAnotherRootTypeIsAccepted`, `TestChildKeepsAndRecognizesAMarkerOfAnEarlierFormat`, `TestCopyOfAnUpgradedChildIsAcceptedByItsNamesake`. `TestCurrentCopyIsNotStale` is an expected failure.

**Since 0.6.0.** A copy without a root tag gets [4409](../marker-order.md), which keeps it, both at its namesake and after a deletion. See `TestCopyWhoseOrderIsUnknownIsKept`.
