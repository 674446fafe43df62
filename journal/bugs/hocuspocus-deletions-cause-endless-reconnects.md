# A Hocuspocus client that kept deleting never stayed connected

**Found by** an independent tester, a model, that tested clients. It is a regression of [the fix for queued edits](hocuspocus-queued-edits-confirm-unsent-edits.md).

**Symptom.** After one lost connection, a client that deleted something in each reconnect delay was closed with 1013 once a second, without end.

**Cause.** A deletion in a handshake may or may not be counted, so the room closed the socket to reset the count. That close made the provider queue the next deletion.

**Fix.** The instance closes a client for that reason at most once a minute. It recognizes the client by its subject and awareness ID. Meanwhile it does not acknowledge
an ambiguous deletion, which is right if that was queued, and confirms nothing otherwise. It does acknowledge an update that deletes only the map values that it replaces,
because a page that sets a map key whenever it connects would otherwise never reach 0.

No message makes a provider reset its count on an open socket. Sending the omitted acknowledgments later would confirm any edit that is then in flight.

If the omitted acknowledgment was due, the count stayed too high until the client happened to reconnect. The socket therefore closes again once the minute has ended, and the client has sent no update for 1 s.

**Cost.** A client that deletes in every handshake, and pauses for 1 s, reconnects once a minute. A move or a crash within the minute allows one more close.

**The provider's limit.** Until that close the count can be too high. With provider 4.11.0, a deletion from a listener of `close` and one from a listener of `connect`
sent `@hocuspocus/server` the same four messages, byte for byte: the token, the state vector, the deletion and the `SyncStep2`. The provider's count was then 1 in the first run, and 2 in the second.
So two acknowledgments, which that server sends, confirm an edit in flight in the first run. One leaves the count at 1 in the second, and closing each time never lets such a client stay connected.

**A wrong guess.** The room first acknowledged every update with insertions there, and a `flushDelay` batch that began with a deletion got a surplus acknowledgment. That counted as a limit of the provider,
because deleting a key and setting it again seemed to equal a `Y.Map.set`. The test that was to prove this failed: `Y.mergeUpdates` drops the map key flag of an item with an origin, so the two differ in one bit.

**Tests.** `TestClientThatEditsInEveryHandshakeStaysConnected`, `TestOmittedAcknowledgmentIsFollowedByARecount`. `TestDeletionInASecondHandshakeIsNotAcknowledged` and
`TestBatchThatSpansASecondHandshakeIsNotAcknowledged` pin the room's answers, and `yjs/test/provider-limits.test.js` shows the ambiguity without a server.
