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

**Unsent batches.** A begins a batch, the handshake resets the count, and B joins that batch after the `SyncStep2`. Its acknowledgment made the count 0 while B was unsent.
This entry called that unavoidable, because the handshake must be acknowledged. Another tester, a model, noted that a later handshake can do that instead.
The acknowledgment of a `SyncStep2` with changes that the document lacks now waits for the next update, which is that batch or shows that there was none. After 1 s without one, the socket closes with 1013.

| Attempt | Result |
|---|---|
| Send the acknowledgment after 1 s instead of closing | Not built: it would confirm a batch that is still on a slow uplink. |
| Always close after 1 s | With provider 4.11.0 and a `flushDelay` of 3 s, a client that kept editing was closed 8 times in 14 s. A repetition within a minute now waits 10 s, and that client was closed 2 or 3 times. |

**Cost of that.** A client whose handshake brings changes, and which then sends nothing, reconnects once. Its count reached 0 after 2.1 to 2.2 s. A client that edits gets the acknowledgment with its first update.

**Still open.** `forceSync` resets the count to 1 while A and B are in flight. If the uplink delays B, the server has the same bytes as from a provider with A alone, whose count must reach 0.
With provider 4.11.0, both roomd and `@hocuspocus/server` 4.11.0 ended with a count of 0, the text `AB` in the client, and `A` on the server. A batch that outlasts the reconnection is also unknown
to the second handshake, which is empty. The `SyncStep2` that repeats an update above 1 MiB from before the token is acknowledged at once, so that such a client stays connected.

**Tests.** `TestQueuedEditOfHocuspocusDoesNotConfirmTheNext`, `TestQueuedDeletionOfHocuspocusIsConfirmedByTheNextHandshake`, `TestBatchThatSpansTheHandshakeIsNotAcknowledged`,
those in `yjs/batch_test.go`, and one with the real provider in `yjs/test/cluster.test.js`. `TestForceSyncDoesNotConfirmAnUpdateInFlight` is an expected failure.
