# A SyncStep2 from an earlier socket confirmed offline Hocuspocus edits

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A provider in Node.js disconnected while the room's state vector was in flight, edited offline and reconnected. `unsyncedChanges` reached 0 with 14,000 of 50,000 characters stored.

**Cause.** The provider queued its answer, and sent it on the next socket. The room took it for the end of that handshake, and acknowledged it and [the queued edits](hocuspocus-queued-edits-confirm-unsent-edits.md) after it.

**Fix.** A `SyncStep2` ends the handshake only if the document then has everything in the client's first state vector. Any other is stored like a queued edit, without an acknowledgment.

That missed offline edits that only delete, because they advance no clock. The room's first state vector therefore also reports its marker only up to a clock that is a hash of the socket's ID.
Yjs answers with the rest of the marker, so the answer to another socket's vector is recognized. A client without the marker gets it just before that vector.
A `Ping` would also show where the provider's queue ends, but only with the providers that know that message.

`forceSyncInterval` queues state vectors in the same way, and the answer to each was acknowledged. The room now sends no further vector of its own while an answer is outstanding.

The vector that asks for missing dependencies omitted the marker, so its queued answer had the whole marker, and matched any challenge. A tester, a model, saw that in the code. That vector now has the marker.

**Measured.** 30 providers edited and reconnected for 25 s, a third of the time after a `disconnect()` in the handshake. At each count of 0, the uplink was held and the document compared.
Before the second fix, it lacked an edit at 236 of 3,429 such moments in 4,043 reconnections. After it, at none of 2,291 in 4,484. Each is one run.

**Cost.** A lookup of up to eight blocks in a handshake after a move. About 12 bytes in each `SyncStep2`, and one more message of about 50 bytes for a new client.

**Tests.** `TestSyncStep2ThatWasQueuedOnAnEarlierSocketIsNotAcknowledged`, `TestQueuedSyncStep2DoesNotConfirmOfflineDeletions`, `TestAnswerToTheStateVectorOfAnotherSocketIsNotAcknowledged`,
`TestQueuedAnswerToALaterStateVectorIsNotAcknowledged`, `TestQueuedStateVectorsOfHocuspocusCauseNoFurtherAcknowledgment`, and one with a real provider in `yjs/test/cluster.test.js`.
