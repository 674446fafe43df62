# A replaced provider of Hocuspocus 2 could stay without a document

**Found by** a model tester's random replacements of providers with slow tokens, on real processes, before the release of the probe.

**Symptom.** A provider that replaced another while its connection was down synced only after 30 s. If a token fetch from an earlier socket ended meanwhile, it never did.

**Cause.** The predecessor's queued Close message detached it, and version 2 ignores the request for a token that probes for that. Its second handshake had no token, because it counted as authenticated.
The gateway took that for a failed token function, which has no timeout.

**Fix.** After a probe, a `SyncStep2` without a route also shows an attached provider, so the connection reconnects after 3 s.

**Test.** `TestSyncStep2AfterAProbeMakesTheConnectionReconnect`.
