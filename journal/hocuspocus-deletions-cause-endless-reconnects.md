# A Hocuspocus client that kept deleting never stayed connected

**Found by** an independent tester, a model, that tested clients. It is a regression of [the fix for queued edits](hocuspocus-queued-edits-confirm-unsent-edits.md).

**Symptom.** After one lost connection, a client that deleted something in each reconnect delay was closed with 1013 once a second, without end.

**Cause.** A deletion in a handshake may or may not be counted, so the room closed the socket to reset the count. That close made the provider queue the next deletion.

**Fix.** The instance closes a client for that reason at most once a minute. It recognizes the client by its subject and awareness ID. Meanwhile it does not acknowledge
an ambiguous deletion, which is right if that was queued, and confirms nothing otherwise. It does acknowledge an update that also has new insertions,
because a page that sets a map key whenever it connects would otherwise never reach 0.

No message makes a provider reset its count on an open socket. Sending the omitted acknowledgments later would confirm any edit that is then in flight.

**Cost.** If the client deletes within the round trip of that second handshake, its count stays too high until it reconnects. A `flushDelay` batch that spans that handshake, begins with a deletion
and precedes the `SyncStep2` gets a surplus acknowledgment. A move or a crash within the minute allows one more close.

**Test.** `TestClientThatEditsInEveryHandshakeStaysConnected`.
