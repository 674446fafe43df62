# A deep Yjs value is refused

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** An `undefined` at depth 300 gets 400.

**Cause.** Values deeper than 256 are stored as JSON, for earlier releases.

**Fix.** Open, and not yet attempted. Proposal: Store them unchanged once the stored format excludes those releases.

**Cost.** None so far.

**Tests.** `TestDeepValueThatIsNotJSONIsAccepted` is an expected failure.
