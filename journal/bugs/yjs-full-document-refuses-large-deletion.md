# A full Yjs document refused the deletion of all its text

**Found by** an independent tester, a model, on real processes.

**Symptom.** A document of 700 KiB was full of text with one corrected letter per 30. Deleting all of it, an update of 13,000 ranges and 51 KB, got 4413.

**Cause.** Only a deletion of up to about 11,000 ranges is merged into the blocks in its own turn. A larger one needs log records first, and they exceeded the free space.
The same held for any deletion during a compaction, or through `ApplyUpdate`.

**Fix.** The turn first applies such a deletion to the blocks that it shrinks, until the log records fit. Admission selects those blocks without writing, so a refusal is still a 413 that stores nothing.

**Cost.** That turn reads up to 4 MiB of blocks twice. A deletion is still refused if those free too little, or if it has more than about 700,000 ranges and exceeds the free space.

**Test.** `TestFullDocumentAcceptsADeletionThatExceedsItsFreeSpace`.
`TestFullDocumentAcceptsADeletionThatShrinksEachBlockSlightly` is expected to fail.
