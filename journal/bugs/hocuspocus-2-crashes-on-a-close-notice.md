# A close notice ended a Node.js process with Hocuspocus 2

**Found by** a model tester, on real processes.

**Symptom.** Deleting one document of a shared connection threw `Can’t apply message of unknown type: 7` in the client.

**Cause.** Version 2 does not know the notice.

**Fix.** Unless a token has named its provider's version, a [denial precedes the notice](../hocuspocus-handshakes.md#options), and a retryable close ends the connection.

**Test.** `TestProviderWithoutAVersionGetsNoCloseNoticeWithoutADenial`.
