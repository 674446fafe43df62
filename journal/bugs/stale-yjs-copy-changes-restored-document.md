# A stale Yjs copy changed a restored or deleted document

**Found by** an independent tester (a model), who confirmed a documented caveat with an unmodified y-websocket.

**Symptom.** A stale page edited before its handshake. If the edit exceeded 1 MiB, the page was busy for 1 s, or it disconnected, the edit deleted restored text.

**Cause.** Only a state vector shows a stale marker, and the wait for it ended with a guess in the client's favor.

**Fix.** Without the vector, updates are refused with 1013 if the content has another marker, as after any restore, or if they follow, refer to or delete
an operation that the document lacks, as any edit of deleted content does. Such updates wait 10 s longer, for a busy page.

**Edits that depend on nothing.** Such an edit still reached a deleted document, and the server cannot tell these two runs apart by their messages:

1. A page with a stale copy sets its first key in a root map, from a listener of `status`. Its connection ends before the state vector that y-websocket sends next.
2. A new client that only writes sets that key in an empty `Y.Doc`, sends the update, and its connection ends.

| Option | Result |
|---|---|
| Always require the vector | Rejected. Every job that only writes would fail. |
| Refuse after an abnormal close | Rejected. A job that sends and exits ends that way too, and a busy page does not. |
| Delete the edit once its author shows a stale marker | Rejected. A map entry has by then replaced another value, which would stay lost. |
| Require it if the room knows of a deletion | Chosen. It matches the rule for restores. A room notes deleted children in a table of 4,096 slots, so that a sibling's deletion affects no job, and the room's growth is bounded. |
| Require it from browsers | Chosen too. Pruning forgets a deletion after 10 to 20 minutes, and the copies that outlast that are nearly all in pages, whose providers always send a vector. `Origin` alone would also match some libraries. |

The first version also counted the deletion of an ancestor and any restore of the room, and so refused jobs in children that had never existed. Each removal now notes
the child documents that it really removes, and only that note counts. A deleted document that has new content still needs the vector: runs 1 and 2 are the same there.

**Cost.** A client that only writes must send a state vector to a deleted or restored document, from a browser, and for updates that are out of order.
A wait that ends without a vector can read the document.

**Tests.** `TestStaleEditWithoutStateVectorChangesNothing`, `TestIndependentStaleEditWithoutStateVectorChangesNothing`,
`TestJobWritesWithoutStateVectorBesideADeletedChild`, `TestEditAfterOfflineEditsWaitsForALateStateVector`, and those in `yjs/writer_test.go`.

## The limit

What remains needs a provider outside a browser, a forgotten deletion, and a connection that ends or stalls between its first two messages. No server can refuse that edit and keep two documented rules:

1. A client outside a browser can write to a document that never existed, without a state vector.
2. A deleted room is forgotten: pruning frees its storage, and `erase` removes even its ID.

By rule 2, the cluster's state is the same as if the document had never existed. Runs 1 and 2 above then have equal headers, messages and state, so both get the same answer, and by rule 1 it stores the edit.
The outcome is exactly that of a new client with the same token which makes that edit. Nothing is lost, and no deleted content returns.

| Way out (reasoned, not built) | Breaks |
|---|---|
| Always require the vector | Rule 1, and so every job that follows the manual of 0.5.0 |
| Keep a remnant of every deleted document, as a shard does after a forced recovery | Rule 2. Storage grows with every deletion, and the edit still reaches an erased room. |
| A filter of bounded size, or one flag per shard | Rule 1, once it has filled up |

A model tester has since shown both runs on real processes: a stale y-websocket provider after `erase`, and a job that sends one update and closes. They differ only in the close code and the timing, which either client is free to choose.
Requiring the vector would trade a stale key that deletes nothing for the writes of every such job, which are lost unless it checks its close code.
