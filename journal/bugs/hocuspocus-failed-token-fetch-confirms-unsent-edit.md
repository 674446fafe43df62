# After a failed token fetch, Hocuspocus reported an unsent edit as saved

**Found by** a model tester, on real processes.

**Symptom.** The `token` function threw once, and the user typed before the retry. `unsyncedChanges` then reached 0 while a later edit was in flight.

**Cause.** The provider sends its state vector without a token, and resets its count again with the retry's. The room took the first for the last reset, and acknowledged the edits between them.

**Fix.** On a shared connection, those edits [reach no room](../hocuspocus-handshakes.md). Otherwise the room does not acknowledge them, and closes with 1013 after the `SyncStep2`, which costs one reconnect.

**Tests.** `TestEditsBeforeTheTokenAreNotAcknowledged`, `TestOnlyStatelessMessagesFromBeforeAHandshakeReachItsDocument`.
