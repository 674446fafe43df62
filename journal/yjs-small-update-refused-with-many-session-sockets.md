# A small Yjs update is refused

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** With 200 `sessionAwareness` providers, a 100 KB update gets 4413.

**Cause.** Each gets its own frame, and frames up to 128 KiB count against the turn's size.

**Fix.** Open, and not yet attempted. Proposal: Send frames beyond a budget as blobs.

**Cost.** None so far.

**Tests.** `TestUpdateReachesManySessionSockets` is an expected failure.
