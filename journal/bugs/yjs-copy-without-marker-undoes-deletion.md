# A Yjs client without the marker undid a deletion

**Found by** an independent tester (a model), in the Tiptap example.

**Symptom.** A page opened an empty document, and lost its connection around its first edit. After a deletion it reconnected, and the text was back.

**Cause.** Every copy that can be edited must have the marker, but only the first stored edit created it.

**Fix.** An editor's handshake creates it. A viewer's does not, so reading stores nothing.

**Cost.** A document that an editor has only opened has one key, and that first handshake is a write.

**Test.** `TestCopyThatMissedTheFirstEditCannotReviveDeletedDocument`.
