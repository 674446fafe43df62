# A Yjs update gets 4413 although the document does not grow

**Found by.** An independent tester of applications (a model), on real processes.

**Symptom.** A document had 2.2 MB of its room's 4 MiB. A client that loaded its unchanged local copy during the handshake got 4413, and so did one that replaced the text with a shorter one.

**Cause.** The whole update counts as growth. Stored content is omitted only from a `SyncStep2` and from an imported copy.

**Fix.** None. Omitting stored content before each refusal was reverted, because it read the whole document and [stalled a full room](refused-updates-stalled-a-full-document.md).
Checking for an overlap with `ReadAround` first would not bound that cost: it reads the whole document for more than 16 ranges, and any overlap would still need the whole read.

A replacement is written to the log before compaction frees what it deletes, which can take several turns.
Admitting it would let the room exceed `MaxStorageSize` meanwhile, which was not attempted.

**Workaround.** Load a local copy before connecting. Delete and insert in separate transactions.

**Test.** `TestStoredContentNeedsNoSpace` and `TestReplacementThatFitsIsStored` are expected failures.
