# A token in a message reached the host and its handlers

**Found by** a review of the manual's caveats (a model).

**Symptom.** With `AcceptsTokenMessage`, `OnFrame` got the bearer token, and could store, log or broadcast it.

**Cause.** The gateway searched a copy of the first messages, and forwarded the originals.

**Fix.** The socket removes the token that has admitted it from its message, after any inflation. A Hocuspocus token message is always forwarded with an empty token.
A gateway without a key verifies nothing, and leaves a text message to the application.

**Tests.** `TestTokenInMessageOpensSocket`, `TestProviderTokenReplacesThatOfTheURLAndReachesNoHandler`.
