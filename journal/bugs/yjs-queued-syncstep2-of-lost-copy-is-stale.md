# A SyncStep2 that was queued before a forced recovery got the only copy a 4410

**Found by** an independent tester, a model, on real processes.

**Symptom.** A Hocuspocus provider disconnected while the room's state vector was in flight, and a forced recovery then lost the document.
On the next socket its state vector was accepted, and its queued answer got 4410. That happened to 5 of 5 clients.

**Cause.** The room recognized a lost marker in an update only by runs that begin at clock 0. An answer to an earlier vector has half of the marker and nothing of its timestamp.
The check for stale markers also reads the update's deletions, where it found the marker.

**Fix.** Both checks read runs and deletions. Yjs sends all deletions of a copy in each answer, so they have the marker and the timestamp.
Dropping a `SyncStep2` that fails the challenge would have missed one that precedes the state vector.

**Cost.** None measured.

**Test.** `TestQueuedSyncStep2OfALostCopyIsNotStale`.
