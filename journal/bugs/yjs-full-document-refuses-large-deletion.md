# A full Yjs document refused the deletion of all its text

**Found by** an independent tester, a model, on real processes.

**Symptom.** A document of 700 KiB was full of text with one corrected letter per 30. Deleting all of it, an update of 13,000 ranges and 51 KB, got 4413.

**Cause.** Only a deletion of up to about 11,000 ranges is merged into the blocks in its own turn. A larger one needs log records first, and they exceeded the free space.
The same held for any deletion during a compaction, or through `ApplyUpdate`.

**First fix.** The turn first applied such a deletion to the blocks that it shrinks, until the log records fit. It still refused a deletion
if the 4 MiB of blocks that one turn can rewrite freed too little, and it read the whole document to decide.

**Fix.** A deletion is [admitted by its net size](yjs-update-that-fits-gets-4413.md), and its log records may exceed the room's limit until compaction has run.

**Tests.** `TestFullDocumentAcceptsADeletionThatExceedsItsFreeSpace`, `TestFullDocumentAcceptsADeletionThatShrinksEachBlockSlightly`.
