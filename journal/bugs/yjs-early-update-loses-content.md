# An early Yjs update that did not fit destroyed stored text

**Found by** a review.

**Symptom.** A socket without a state vector sent a scattered deletion to a full document. 1,947 characters that nobody had deleted were gone.

**Cause.** A turn must fail after an error that follows a write. The alarm turned `ErrLimitExceeded` into a close and committed, with a block
deleted and only partly rewritten. The close handler and the steps of an upload did the same.

**Fix.** None of them handles the error now: [the runtime rolls back and closes the author](yjs-onupdate-error.md). The only other handlers are the
400 and 413 of a `POST`, which precede its writes, and the callers of `ApplyUpdate`, who may ignore `ErrMalformed`. That function no longer
returns this error from `OnUpdate`, which runs after the write.

**Cost.** None of its own. Text that was already lost returns only from a client's copy or a backup.

**Test.** `TestFailedEarlyUpdateChangesNothingAndClosesOnlyItsAuthor`, with code 4413.
