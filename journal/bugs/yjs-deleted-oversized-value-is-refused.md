# An undone paste above the limit of a value got 4413 in every handshake

**Found by** a model tester, on real processes.

**Symptom.** After undoing an image of 7 MiB, an editor with an `UndoManager` could store no further edit.

**Cause.** Yjs sends the deleted content that an `UndoManager` retains, and the room measured it before removing it.

**Fix.** An update with an oversized value first loses the content that it or the document deletes.

**Test.** `TestDeletedValueAboveTheLimitIsNotRefused`.
