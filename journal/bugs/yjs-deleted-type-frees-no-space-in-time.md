# A full Yjs document refused updates that fit without a deleted shared type

**Found by** a model tester, on real processes.

**Symptom.** Replacing a page of 60,000 nested shapes by one of 45,000 got the permanent 4413. So did an insertion of 3 MB, for minutes after the deletion of a page of 9.5 MB.

**Cause.** The space check counted only deleted values. The keys and headers within a deleted type, over 90% of such a page, are removed by a sweep, and sweeps were 260 s apart.

**Fix.** Before a refusal, the check brings the cached document up to date. If a sweep is running, or has orphans to remove, that becomes due and the answer is 1013.
If the update itself deletes a type, a background job measures the document with it. A nearly full room does not space the sweeps that follow such deletions.

**Cost.** A refusal that follows an unchecked change loads the document, as the provider's next handshake would.

**Limit.** A value that has lost to a concurrent `Y.Map.set` counts until its check. Finding it would take a search of the whole document for each refusal.

**Tests.** `TestEntriesOfAReplacedTypeCountAsFreed`, `TestUpdateThatFitsAfterAPendingSweepIsNotRefusedPermanently`.
