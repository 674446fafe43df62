# A document that was reopened offline never synced

**Found by** a model tester, on real processes.

**Symptom.** A page replaced a provider while its shared connection was down. The new one stored no edit, got no update, and was not told.

**Cause.** The first provider's queued Close message followed the new one's handshake, and detached it.

**Fix.** The gateway [probes](../hocuspocus-handshakes.md) after a Close message within a handshake. If a provider answers, the connection reconnects after 3 s.

**Tests.** `TestCloseMessageWithinAHandshakeIsProbed`, `TestProviderThatNeverBeginsAHandshakeMakesTheConnectionReconnect`.
