# Hocuspocus 2 without a token never connects

**Found by.** An independent tester of applications (a model), on real processes.

**Symptom.** `@hocuspocus/provider` 2.15.3 without `token` gets 1013 every 10 s, on a gateway without a key or with `--allow-anonymous`. Nothing is stored.

**Cause.** The gateway waits for a provider's token message. Versions 3 and 4 always send one, and version 2 only if `token` is set.

**Fix.** None. The gateway could stop waiting at the provider's state vector, but `forceSync` and `forceSyncInterval` send the same message while a token function is pending.
Such a client would be admitted as anonymous. `Options.Authorize` could then refuse it with the permanent 4403, or its token would close the socket on every attempt.
Admitting it only after the 10 s has the first risk too, and delays every connection by that time.

**Workaround.** Pass `token: () => ""`, which makes version 2 send an empty token.

**Test.** `TestProviderWithoutATokenMessageIsAdmitted` is an expected failure.
