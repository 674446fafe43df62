# One failing token function reconnected all documents every 13 s

**Found by** a review of the manual's caveats (a model).

**Cause.** The search for that provider's token timed out with 1013, after which the connection reconnected.

**Fix.** A state vector without a token shows the failure, of which the provider has told its application. The gateway opens nothing, and requests a token every 10 s.
The connection reconnects once that arrives. Refusing the document was rejected, because it would not recover with the issuer.

**Test.** `TestFailingTokenFunctionLeavesTheOtherDocumentsConnected`.
