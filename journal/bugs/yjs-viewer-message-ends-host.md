# One message of a Yjs viewer ended a host

**Found by** an independent tester (a model), in the area of clients.

**Symptom.** A viewer sent 24 MB: emoji, and 2 million ranges of the same client that split their surrogate pairs. The turn timed out, the host exited, and the document was isolated.

**Cause.** No input within the limits may exceed the turn timeout. The update was decoded before access was checked, and each split pair copied the rest of its item.

**Fix.** A viewer's operations are rejected without decoding above 1 MiB. An item is copied once, and an update that has an operation twice is malformed, since Yjs writes none.
Editors share that code, and other valid messages were as slow. These are single runs of the decoder on a shared machine:

| Message | Before | After |
|---|---|---|
| The reported one | 7.8 s | 1.8 s, to its rejection |
| 2 million overlapping ranges | 6.9 s | 1.1 s, to its rejection |
| 64 MiB of nulls and one long integer | 3.6 s | 4.0 s |
| 64 MiB of nulls, nested 300 deep | 9.5 s | 8.4 s |

Faster parsing would only move the limit to a slower CPU. An update above 4 MiB is therefore decoded on another goroutine, for which
each turn waits 2 s, while [the frame stays unhandled](yjs-confirmed-large-update-lost-on-move.md).

**Cost.** One more copy of such an update. An editor can still delay its own room by those times. A viewer that loads a large stale copy after its handshake gets 4410 only when it reconnects.

**Tests.** `TestLargeUpdateOfAViewerIsNotDecoded`, `TestSplittingManySurrogatePairsCopiesTheTextOnce`, `TestDecodeRejectsARepeatedOperation`, `TestWaitReturnsWhileALargeJobRuns`.
