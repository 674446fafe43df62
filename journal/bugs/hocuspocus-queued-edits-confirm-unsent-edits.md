# Acknowledgments of queued Hocuspocus edits confirmed other edits

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A provider reconnected over a slow uplink, and exited when `unsyncedChanges` was 0. It lost a paste that followed the handshake, or most of 300 offline deletions.

**Cause.** The provider resets its count to 1 with its state vector, and then sends its queued edits, which it no longer counts. Each acknowledgment
of those confirmed another update. The room must acknowledge only the messages that the provider counts.

**Fix.** c4e44fd delayed the surplus acknowledgments, but still sent them, and missed deletions. Now the room compares each update before the `SyncStep2`
with the first state vector. An insertion below it gets no acknowledgment, and one above it gets one at once. A deletion has no clock, so the room
stores the `SyncStep2` and closes with 1013, and the next handshake resets the count. Omitting that acknowledgment without a close could leave the count above 0 indefinitely.

**Cost.** A further reconnection after each handshake with such an update, and about 128 bytes of attachment at most. No stored format changes.

**Batches.** With `flushDelay`, the provider counts a batch at its first edit, so a batch that spans the reset is uncounted too, and can follow the `SyncStep2`.
The room therefore also classifies the first update after a `SyncStep2` with changes. A batch that began with an insertion is below the first vector. One that began with a deletion
repeats a stored deletion, or precedes the `SyncStep2` and looks like any `Y.Map.set`. It gets no acknowledgment, and its socket closes with 1013 after 1 s without an update.
Closing at once would have kept a client that edits continuously from staying connected. Until that close, the count can be too high by one.

**The provider's limit.** In each case the server receives the same bytes as from a provider that has no other edit, whose count must reach 0.
Both were run with provider 4.11.0, against roomd and against `@hocuspocus/server` 4.11.0. All four runs ended with a count of 0, the text `AB` in the client, and `A` on the server.

| Case | Steps | What the server has received |
|---|---|---|
| `forceSync` | The provider sends A and B, and resets its count to 1. The uplink delays B. | A, which it must acknowledge |
| `flushDelay` | A begins a batch, the handshake resets the count, and B joins that batch after the `SyncStep2`. The provider counts a batch only at its first edit. | A handshake with A, which it or a later handshake must acknowledge |

No server can avoid the first. For the second, 5bff128 withheld the acknowledgment of a `SyncStep2` with changes, closed the socket after 1 s without an update, and acknowledged the next handshake.
That fixed the case for a `flushDelay` below about 2 s. It was reverted, because a tester, a model, showed two faults on real processes:

- Every client that opened a document with local content reconnected, also without `flushDelay`. It and the idle users then lacked each other's awareness for 12 to 15 s.
- A page with `flushDelay` that edits in `onDisconnect` reconnected every 11 s without end.

Acknowledging after 1 s instead of closing would confirm a batch that is still on a slow uplink.

**Tests.** `TestQueuedEditOfHocuspocusDoesNotConfirmTheNext`, `TestQueuedDeletionOfHocuspocusIsConfirmedByTheNextHandshake`, `TestBatchThatSpansTheHandshakeIsNotAcknowledged`.
`yjs/test/provider-limits.test.js` shows both cases without a server.
