# A document overwrote the keys a, c and h of OnUpdate

**Found by** a review of the manual's caveats (a model), and shown by a model tester on real processes.

**Symptom.** A counter under one of these keys was reset by a cleanup or a large update, without an error.

**Cause.** The document kept its clean mark and the state of an upload there.

**Fix.** Those now have keys that start with `yjs:`. The old ones are still read. Release 0.6.0 must see the bounds of an upload, so they move at stored format 7.
Refusing such writes was rejected, because a parent can also write to the document's storage.

**Test.** `TestDocumentLeavesTheValuesOfOnUpdateUnchanged`.
