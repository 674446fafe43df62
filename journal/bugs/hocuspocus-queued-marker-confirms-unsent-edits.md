# A queued copy of an empty document confirmed unsent Hocuspocus edits

**Found by** an independent tester, a model, that tested clients.

**Symptom.** A page loaded its stored copy of an empty document, and the user wrote before the socket opened. `unsyncedChanges` reached 0 while none of 50,000 characters was stored.

**Cause.** That copy has only the marker. Without it the update was empty, and the room acknowledged every empty update, although [the provider did not count this one](hocuspocus-queued-edits-confirm-unsent-edits.md).

**Fix.** During a handshake, an empty update is ambiguous, like a deletion. Before the state vector, its acknowledgment waits like any other.

**Cost.** One reconnection of such a page.

**Test.** `TestQueuedCopyOfAnEmptyDocumentIsNotAcknowledged`.
