# A stale Yjs copy changed a restored or deleted document

**Found by** an independent tester (a model), who confirmed a documented caveat with an unmodified y-websocket.

**Symptom.** A stale page edited before its handshake. If the edit exceeded 1 MiB, the page was busy for 1 s, or it disconnected, the edit deleted restored text.

**Cause.** Only a state vector shows a stale marker, and the wait for it ended with a guess in the client's favor.

**Fix.** Without the vector, updates are refused with 1013 if the content has another marker, as after any restore, or if they follow, refer to or delete
an operation that the document lacks, as any edit of deleted content does. Such updates wait 10 s longer, for a busy page.

**Still open.** An edit that depends on nothing, from a client ID without earlier operations, reaches a deleted document if no vector follows it in time.
It brings no deleted content back. A deletion leaves no key, so the server's state and the bytes are those of a client that only writes to a new document,
which must keep working. Closing the gap needs a permanent record of each deleted room, or a state vector from every client.

**Cost.** A client that only writes must send a state vector to a restored document, and for updates that are out of order.
A wait that ends without a vector reads the document.

**Tests.** `TestStaleEditWithoutStateVectorChangesNothing`, `TestEditAfterOfflineEditsWaitsForALateStateVector`.
`TestIndependentStaleEditWithoutStateVectorChangesNothing` is an expected failure.
