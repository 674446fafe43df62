# A small Yjs update is refused

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** With 200 `sessionAwareness` providers, a 100 KB update gets 4413.

**Cause.** Each gets its own frame, and frames up to 128 KiB count against the turn's size.

**Fix.** Once a turn has 4 MiB, a document's further frames for single sockets are blobs, which share one copy of the update and do not count.

**Cost.** A host crash before a gateway has read such a blob closes its socket with 1013, as for any large frame.

**Test.** `TestUpdateReachesManySessionSockets`.
