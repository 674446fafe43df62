# A stale Yjs copy changed a restored or deleted document

**Found by** an independent tester (a model), who confirmed a documented caveat with an unmodified y-websocket.

**Symptom.** A stale page edited before its handshake. If the edit exceeded 1 MiB, the page was busy for 1 s, or it disconnected, the edit deleted restored text.

**Cause.** Only a state vector shows a stale marker, and the wait for it ended with a guess in the client's favor.

**Fix.** Without the vector, updates are refused with 1013 if the content has another marker, as after any restore, or if they follow, refer to or delete
an operation that the document lacks, as any edit of deleted content does. Such updates wait 10 s longer, for a busy page.

**Still open.** An edit that depends on nothing, from a client ID without earlier operations, reaches a deleted document if no vector follows it in time.
It brings no deleted content back, and no server can refuse it and keep the documented order of messages. Take two runs that begin with the same deletion:

1. A page with a stale copy sets its first key in a root map, from a listener of `status`. Its connection ends before the state vector that y-websocket sends next.
2. A new client that only writes sets that key in an empty `Y.Doc`, sends the update, and its connection ends.

An update names only its author's random ID, its clock and the operations on which it depends, so the server has the same state and gets the same bytes in both.
The manuals of 697cb97 and of today promise to store the second. A [record of the deletion](yjs-lost-copy-undoes-a-stored-deletion.md) does not help, because both runs have it.
Requiring a state vector after a deletion would make a job fail for good that deletes a document and writes it anew.

**Cost.** A client that only writes must send a state vector to a restored document, and for updates that are out of order.
A wait that ends without a vector reads the document.

**Tests.** `TestStaleEditWithoutStateVectorChangesNothing`, `TestEditAfterOfflineEditsWaitsForALateStateVector`.
`TestIndependentStaleEditWithoutStateVectorChangesNothing` is an expected failure.
