# A half-written JWT secret was loaded

**Found by.** A review of rotation; an independent tester, a model, then showed it on real processes.

**Symptom.** A writer that rewrote the secret in place stalled after 40 of 64 bytes. The gateway loaded them, and closed valid clients with 1008.

**Cause.** A secret has no end marker, so any 32 bytes that two polls return counted as complete.

**First fix.** A reload refuses a new secret with which a loaded one starts. The start of a secret that was never loaded, and a bundle that ends between
two certificates, are byte for byte files that an operator may install on purpose, so they still loaded. Open links also outlived their authority.

**Second fix.** The content cannot say whether it is complete, but the kernel knows whether its writer has closed it. [Rotation](../rotation.md#files-that-are-still-being-written)
has the options, and how [links are verified again](../rotation.md#open-links).

**Limits.** A secret cannot be replaced by its own prefix without a restart. A writer that dies leaves the same file and the same events as one that has finished.

**Still open.** A node that may not lease the file, because another user owns it, misses a writer that began before the node watched its directory, or whose events overflowed the queue.
`TestPartialFileOfAnotherUserInANewDirectoryIsNotLoaded` is an expected failure.

**Tests.** `TestTruncatedSecretIsNotReloaded`, `TestHalfWrittenNewSecretIsNotLoaded`, `TestHalfWrittenAuthorityBundleIsNotLoaded`, `internal/env/filewatch/writers_linux_test.go`,
`TestLinkIsVerifiedAgainWhenCredentialsChange` and `TestLinksCloseWhenTheirAuthorityIsRemoved`.
