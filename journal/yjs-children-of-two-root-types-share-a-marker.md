# A copy of another Yjs document counts as stale

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** Applying `draft/42/body` to `project/42/body` gets 4410.

**Cause.** The marker's hash omits the root's type.

**Fix.** Open, and not yet attempted. Proposal: Include it for new markers from stored format 5 on, and keep recognizing the old length.

**Cost.** None so far.

**Tests.** `TestCopyFromChildOfAnotherRootTypeIsAccepted` is an expected failure.
