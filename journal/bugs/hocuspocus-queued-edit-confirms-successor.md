# A destroyed provider's queued edit confirmed the offline edits of its successor

**Found by** a model tester's random replacements of providers, on real processes. Release 0.6.0 has it too.

**Symptom.** A provider with a stored copy replaced one with queued edits, on a connection whose URL has the document's name. Its count of unsynced changes reached 0 while the room lacked that copy.

**Cause.** The room acknowledged the queued edit, which the successor had not counted. The predecessor's Close message then ended the socket before the `SyncStep2`.

**Fix.** While the document lacks operations of the provider's state vector, an edit by any other Yjs client is acknowledged only after they are stored.
A client that only writes sends an empty vector, and so gets its acknowledgments at once.

**Limit.** If the predecessor's Close message overtakes the queue, the socket stays open. The successor then takes the acknowledgments of the queued edits, and does not receive those edits,
because the room sends no update to its author. The room cannot tell them from the provider's own. A page without the marker is not affected, since its room defers such updates.

**Tests.** `TestQueuedEditOfAnEarlierProviderDoesNotConfirmOfflineEdits`. `TestProviderGetsTheQueuedEditsOfAnEarlierProvider` is an expected failure.
