# A small Yjs update is refused

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** With 200 `sessionAwareness` providers, a 100 KB update gets 4413.

**Cause.** Each gets its own frame, and frames up to 128 KiB count against the turn's size.

**Fix.** Once a turn has 4 MiB, a document's further frames for single sockets are blobs, which share one copy of the update and do not count.
At its end, the turn converts as many of them back to ordinary frames as fit in 16 MiB. Only then is the size of its other effects known.

The first fix lacked that step. A tester, a model, showed that a host crash then closed sockets in turns of 4 to 16 MiB, which used to commit their frames.

**Cost.** A host crash before a gateway has read such a blob closes its socket with 1013, as for any large frame. That affects only turns that were refused before.

**Tests.** `TestUpdateReachesManySessionSockets`, `TestUpdateForSessionSocketsIsABlobOnlyBeyondTheTurnSize`.
`TestUpdateForManySessionSocketsSurvivesACrashOfItsHost` shows the close as an expected failure with 200 providers, and passes with 160.
