# A Yjs document that was only opened was never pruned

**Found by** a review (a model).

**Symptom.** An editor opened an empty document and left. `changes` did not report the room as deleted, and it was never pruned.

**Cause.** The editor's handshake stored the marker as a key of the document.

**Fix.** Until a root has content, its marker is a record of the runtime, which pruning [keeps under a hash](../marker-order.md#documents-that-were-only-opened).
A document whose marker an earlier release has stored stays until it is deleted.

**Tests.** `TestVisitedDocumentStoresOnlyTheKeysOfAnEmptyRoom`, `TestVisitOutlastsPruningUntilADeletion`, `TestCopyOfAVisitedDocumentIsStaleAfterADeletion`.
