# A queued token got a provider with valid tokens a permanent 4403

**Found by** a model tester, on real processes.

**Symptom.** The connection was lost while the provider fetched a requested token, and came back after that had expired. The document was refused, and its offline edits were not stored.

**Cause.** The queued token follows that of the new handshake, and counted as the newer one.

**Fix.** Until the `SyncStep2`, a refused second token closes with 1013, in the gateway and in the room. The next handshake has no such queue.

**Tests.** `TestExpiredTokenFromTheQueueOfAProviderIsNoPermanentRefusal`, `TestRefusedSecondTokenIsPermanentOnlyAfterTheHandshake`.
