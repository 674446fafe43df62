# A scattered deletion left a full Yjs document full

**Found by** a review.

**Symptom.** In a full document, 400,000 separate letters were deleted, and then 247 MiB of images. Insertions still got 413, and `erase` failed.

**Cause.** Removing a letter divides its item, so the blocks grew until the room had no space. Compaction takes the oldest record first, and so
never reached the images. A record that the log has accepted must always be able to leave it.

**Fix.** A block that cannot grow takes the deleted ranges and overwrites their content with a constant, which needs no more space than the log record did.
Readers never get that constant, `erase` accepts it, and a sweep removes it once there is space. The first fix retained the content, so `erase` failed while the document was full. Growth leaves 1/128 of the room free, and the last 1/512 is
only for a deletion that shrinks the document; any other gets 413 before a write. A document that is already stuck resumes at its next read or `POST`.

Refusing every deletion that grows the document would have refused backspace. Skipping log records would have changed which copy of an operation counts.
Letting compaction exceed `MaxStorageSize` would have let a client multiply its quota.

**Cost.** Each such letter takes a byte while the document is full. Sweeps of that document repeat after each change or read, at their usual interval.

**Tests.** `TestScatteredDeletionDoesNotKeepADocumentFull`, `TestDocumentThatAnEarlierReleaseLeftFullRecovers`, `TestDeletionsThatFreeNothingLeaveSpaceForOneThatDoes`.
