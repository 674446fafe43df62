# A SyncStep2 from an earlier socket confirmed offline Hocuspocus edits

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A provider in Node.js disconnected while the room's state vector was in flight, edited offline and reconnected. `unsyncedChanges` reached 0 with 14,000 of 50,000 characters stored.

**Cause.** The provider queued its answer, and sent it on the next socket. The room took it for the end of that handshake, and acknowledged it and [the queued edits](hocuspocus-queued-edits-confirm-unsent-edits.md) after it.

**Fix.** A `SyncStep2` ends the handshake only if the document then has everything in the client's first state vector. Any other is stored like a queued edit, without an acknowledgment.

**Cost.** A lookup of up to eight blocks in a handshake after a move.

**Still open.** If the offline edits only delete, the queued message covers that vector and looks like the answer.

**Tests.** `TestSyncStep2ThatWasQueuedOnAnEarlierSocketIsNotAcknowledged`. `TestQueuedSyncStep2DoesNotConfirmOfflineDeletions` is an expected failure.
