# One cached token before an outage of the issuer gave a permanent 4403

**Found by** a model tester, on real processes.

**Symptom.** A provider answered one request from its cache, and no later one. At the expiry it got 4403 instead of 1013, and stayed closed after the issuer's return.

**Cause.** Only a newer token cleared the flag that says that the provider has no newer one.

**Fix.** Each request clears it, so it describes the answer to the last.

**Test.** `TestProviderThatStopsAnsweringAfterACachedTokenReconnects`.
