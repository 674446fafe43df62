# One silent connection stopped all fetches of a key set

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** After the HTTP/2 connection to the issuer went silent, new keys got 503 and withdrawn keys kept working, without end.

**Cause.** One failed fetch must not affect the next. A timeout reset only the stream, and the default client reused the connection.

**Fix.** Each fetch opens its own connection.

**Cost.** One TLS handshake per fetch, at most every 5 s.

**Test.** `TestEachFetchOfAKeySetOpensAConnection`.
