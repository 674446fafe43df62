# Acknowledgments of queued Hocuspocus edits confirmed other edits

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A provider reconnected over a slow uplink, and exited when `unsyncedChanges` was 0. It lost a paste that followed the handshake, or most of 300 offline deletions.

**Cause.** The provider resets its count to 1 with its state vector, and then sends its queued edits, which it no longer counts. Each acknowledgment
of those confirmed another update. The room must acknowledge only the messages that the provider counts.

**Fix.** c4e44fd delayed the surplus acknowledgments, but still sent them, and missed deletions. Now the room compares each update before the `SyncStep2`
with the first state vector. An insertion below it gets no acknowledgment, and one above it gets one at once. A deletion has no clock, so the room
stores the `SyncStep2` and closes with 1013, and the next handshake resets the count. Omitting that acknowledgment without a close could leave the count above 0 indefinitely.

**Cost.** A further reconnection after each handshake with such an update, and about 128 bytes of attachment at most. No stored format changes.

**Limits,** by the provider's source and untested: `forceSync` also resets the count while edits are in flight, and a batch that
starts with a deletion before the reset and ends with an insertion after it looks counted.

**Tests.** `TestQueuedEditOfHocuspocusDoesNotConfirmTheNext`, `TestQueuedDeletionOfHocuspocusIsConfirmedByTheNextHandshake`.
