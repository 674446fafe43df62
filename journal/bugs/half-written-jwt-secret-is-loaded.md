# A half-written JWT secret was loaded

**Found by.** A review of rotation; an independent tester, a model, then showed it on real processes.

**Symptom.** A writer that rewrote the secret in place stalled after 40 of 64 bytes. The gateway loaded them, and closed valid clients with 1008.

**Cause.** A secret has no end marker, so any 32 bytes that two polls return counted as complete.

**Fix.** A reload refuses a new secret with which a loaded one starts. **This stays open for other truncations:** the start of a secret that was never
loaded, and a bundle of authorities that ends between two certificates, are byte for byte files that an operator may install on purpose. The same
reload does not close links that a removed authority had admitted.

**Cost.** A secret cannot be replaced by its own prefix without a restart.

**Test.** `TestTruncatedSecretIsNotReloaded`.
`TestHalfWrittenNewSecretIsNotLoaded` and `TestHalfWrittenAuthorityBundleIsNotLoaded` show the truncations as expected failures.
`TestLinksCloseWhenTheirAuthorityIsRemoved` does so for the open links.
