# A Hocuspocus viewer's offline deletion was reported as saved

**Found by** an independent tester (a model), from a bug report of another project.

**Symptom.** A viewer deleted text offline and connected. `hasUnsyncedChanges` became false, and nothing was stored.

**Cause.** The room acknowledged every `SyncStep2` of a viewer that had only deletions. It did so because each client deletes the loser of two concurrent
`Y.Map.set` calls itself, up to 5 s before the room's check does, and a viewer that reported such a deletion would never count as synced.

**Fix.** The room acknowledges only deletions that the document has or implies. For one that it lacks, it runs the search of a sweep, without writing, and keeps the result for other viewers.
Accepting all deletions of map entries would need no search, and would still confirm a viewer's own `Y.Map.delete`.

**Cost.** A viewer must not occupy the room with searches, so above 256 KiB they are 1 s apart per MB. A viewer that connects in between with the loser of a newer conflict
gets its answer after the next search, which all waiting viewers share. After a move or a crash, or with over 4,096 undecided ranges, its socket closes with 1013 at that time instead.

**Failed first version.** It rejected such a viewer at once. A rejection is final for its handshake, so in a 3 MB document, viewers that had never edited stayed unsynced after 12 of 18 reconnects.

**Tests.** `TestViewersGetTheirAnswersWhenTheNextSearchMayStart`, `TestViewerGetsAnAcknowledgmentOnlyForDeletionsThatTheDocumentImplies`, and "a Hocuspocus viewer's offline deletion" in `yjs/test/cluster.test.js`.
