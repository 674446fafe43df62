# A Netty client with its default compression could not connect

**Found by.** A model tester, with Netty 4.1.48 on real processes.

**Symptom.** The client ended the handshake with `invalid WebSocket Extension handshake`. It had worked with 0.5.0.

**Cause.** The response always has `client_no_context_takeover`. RFC 7692 allows that, but Netty refuses a parameter that it has not offered.

**Fix.** Compression is [off by default](../safe-defaults.md). Where it is on, the gateway declines an offer that lacks that parameter and also lists `deflate-frame`, as Netty's does.

**Test.** `TestNegotiate`, `TestGatewayDefaultsAreTheSafeOnes`.
