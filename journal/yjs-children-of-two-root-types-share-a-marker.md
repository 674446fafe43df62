# A copy of another Yjs document counts as stale

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** Applying `draft/42/body` to `project/42/body` gets 4410.

**Cause.** The marker's hash omits the root's type.

**Fix.** From stored format 5 on, a child's new marker includes that type. A document keeps an existing marker, and recognizes stale markers of both lengths.

**Cost.** A copy of a child with an earlier marker still gets 4410 at its namesake, because it equals a stale copy of that one. A `POST` imports it.
No server can tell the two apart: both markers have a random client ID and the same length, and a deletion by an earlier release has left no record of its marker.

**Tests.** `TestCopyFromChildOfAnotherRootTypeIsAccepted`, `TestChildKeepsAndRecognizesAMarkerOfAnEarlierFormat`. `TestCurrentCopyIsNotStale` is an expected failure.
