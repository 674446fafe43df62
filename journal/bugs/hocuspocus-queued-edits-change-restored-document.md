# The queued edits of a stale provider changed a restored document

**Found by** a model tester, on real processes.

**Symptom.** A page edited offline while its document was restored, and replaced its provider and `Y.Doc` before it reconnected. The edits deleted restored text.

**Cause.** The connection's queue follows the new provider's state vector, which has no stale marker.

**Fix.** Such updates [wait for the `SyncStep2`](../hocuspocus-handshakes.md), which repeats only the provider's own.

**Tests.** `TestQueuedEditsOfAnEarlierProviderChangeNothing`, `TestDeferredEditsAreAcknowledgedWithTheSyncStep2`.
