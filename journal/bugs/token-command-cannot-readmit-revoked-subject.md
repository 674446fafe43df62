# No token of `roomd token` readmitted a revoked subject

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** A token issued after a Yjs revocation got 403.

**Cause.** The command set no `iat`, and a token without it counts as older than any revocation.

**Fix.** It sets `iat`.

**Cost.** None.

**Test.** `TestIssuedTokenHasItsIssueTime`.
