# A Hocuspocus document opened without a handshake

**Found by** a model tester, on real processes.

**Symptom.** After a refusal, `sendToken()` gave a provider `onAuthenticated`, and no content. A token that crossed a close notice reopened its document, whose acknowledgments
then confirmed unstored edits: 3 of 64,000 under load.

**Cause.** Any token gave an ended document a new socket.

**Fix.** Only a token and then a state vector [open a document](../hocuspocus-handshakes.md).

**Tests.** `TestTokenAloneDoesNotReopenADocument`, `TestOnlyStatelessMessagesFromBeforeAHandshakeReachItsDocument`.
