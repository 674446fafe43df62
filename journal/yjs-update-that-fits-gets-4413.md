# A Yjs update got 4413 although the document did not grow

**Found by.** An independent tester of applications (a model), on real processes.

**Symptom.** A document had 2.2 MB of its room's 4 MiB. A client that loaded its unchanged local copy during the handshake got 4413, and so did one that replaced the text with a shorter one.

**Cause.** The whole update counted as growth. Stored content was omitted only from a `SyncStep2` and from an imported copy.

**Fix.** Before an update is refused for a limit, the content that the document has is omitted from it. An update above 8 MiB always has it omitted, so that its upload can resume.

**Open.** A replacement still needs space for both versions. The update is written to the log before compaction frees what it deletes, which can take several turns.
Admitting it would let the room exceed `MaxStorageSize` meanwhile, which was not attempted. Delete and insert in separate transactions.

**Cost.** A refusal, and an update above 8 MiB, read the document, as a handshake does.

**Test.** `TestStoredContentNeedsNoSpace`. `TestReplacementThatFitsIsStored` is an expected failure.
