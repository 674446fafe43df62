# A Yjs update gets 4413 although the document does not grow

**Found by.** An independent tester of applications (a model), on real processes.

**Symptom.** A document had 2.2 MB of its room's 4 MiB. A client that loaded its unchanged local copy during the handshake got 4413, and so did one that replaced the text with a shorter one.

**Cause.** The whole update counts as growth. Stored content is omitted only from a `SyncStep2` and from an imported copy.

**Failed fix.** Omitting stored content before each refusal was reverted, because it read the whole document and [stalled a full room](refused-updates-stalled-a-full-document.md).

**Fix.** The rule: 4413 is permanent, so only the net size of an update may cause it. An update that exceeds the free space gets a `SpaceCheck`, which reads only the
blocks that have its IDs. It omits the operations that they have, and then measures what the deletions free, until that is enough. Refusing a keystroke reads one block.

A frame takes a turn for each 4 MiB of blocks, so no turn is long. It first runs 4 to 64 steps of any pending compaction, by its size. Without that, the documented workaround failed too:
an insertion that directly followed a large deletion got 4413. If only further compaction can decide, the socket closes with 1013, and a `POST` gets 503.

The first version completed the compaction instead. After a deletion of one letter per 16 KiB of a 247 MiB document, that rewrote every block, and the next frame held
the room for 9 s, until its gateway gave up. In the same document, on three cores, 40 insertions at once now get 4413 within 0.7 s in all.
Refusing an update whose deletions touch every block took 5.4 s of short turns, and storing a replacement of 48 MiB took 4.3 s. No host was evicted. Each was run once.

The puts of an admitted update are exempt from `MaxStorageSize`. The same turn applies its deletions to the blocks, for up to 1 s or 2 MiB of rewritten blocks.
With the exemption alone, a put in `OnUpdate` would fail, and cause the same 4413. Exempting `OnUpdate` too was rejected, because repeated
replacements would then let an application grow without limit. Deleting first, in earlier turns, would lose the old content if the upload of the new one failed.

**Three further bugs**, from a second independent tester (a model):

| Symptom | Cause | Fix |
|---|---|---|
| A scattered replacement got 4413 if `OnUpdate` wrote. | The turn stopped shrinking blocks at its bound, so `OnUpdate` ran above the limit. | Its puts get an allowance for the update's own size while that awaits compaction. The allowance does not accumulate. If an earlier update has yet to free its space, the answer is 1013. Always answering 1013 would not work: the turn rolls back, and each retry fails alike. |
| A client with an `UndoManager` got 4413 after deleting its refused paste. | It still sends the deleted content, which the check counted. | The check first removes what the update itself deletes. |
| After a deletion of 650,000 ranges in 256 MiB, each retry of a keystroke stalled the room for 2 to 4 s. | The suspect was the wait for compaction, but timed apart, the keystroke took 0.34 s and the handshake before it 2.0 to 2.7 s. A refusal failed its turn, which discarded the instance, so each retry loaded the document again. | A refusal by the check closes the socket and commits. In one run on three cores, each retry then stalled the room for 0.25 to 0.37 s, and the update was stored after 11 s. **Open:** the first handshake after such a deletion still stalls it for 2.3 s, while the deleted content is omitted from the cached document. |

**Cost.** An update that fits costs one more comparison. The room's other events wait for the turns of a check.
If one turn cannot free enough, the room is above its limit for the following steps of compaction, and refuses other puts meanwhile.

**Tests.** `TestStoredContentNeedsNoSpace`, `TestReplacementIsAdmittedByItsNetSize`, `TestInsertionIsNotRefusedWhileADeletionIsBeingCompacted`,
`TestFrameDoesNotWaitForTheCompactionOfAWholeDocument`, `TestSpaceCheckOfAScatteredDeletionTakesBoundedTurns`, `TestRefusalDoesNotReadTheDocument`, and those in `yjs/netsize_test.go`.
