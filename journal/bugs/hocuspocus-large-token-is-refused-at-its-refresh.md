# A large token was accepted in a handshake, and refused at its refresh

**Found by** a model tester.

**Symptom.** A Hocuspocus token above 16 KiB got 4403 when the provider presented it again.

**Cause.** A refresh had the size limit of a request head, which a provider's first token does not pass through.

**Fix.** That limit applies only to sessions.

**Test.** `TestLargeTokenOfAHandshakeIsAcceptedAgain`.
