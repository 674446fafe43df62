# A deleted shared type stayed in a nearly full Yjs document

**Found by.** An independent tester of `erase`, a model, on real processes.

**Symptom.** A client created a nested type, and then typed text. Once the room was nearly full, the type and scattered letters of the text were deleted.
The type's map keys stayed on disk, and `erase` exited 1 for as long as the room was full.

**Cause.** `RedactGarbage` appended the orphaned ranges to the deleted ones with a function that needs ascending order. An earlier orphan was thereby dropped.

**Fix.** Both lists are computed separately, and then merged. The other callers append in order.

**Cost.** None.

**Test.** `TestRedactionRemovesAnOrphanThatPrecedesADeletedRange`.
