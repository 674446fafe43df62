# A gateway reloads some certificates that clients refuse

**Found by.** An independent tester of [the fix for expired certificates](expired-gateway-certificate-replaces-valid-one.md), a model, on real
processes.

**Symptom.** A chain with an expired intermediate, or a leaf only for client authentication, replaces a valid one, and `status` has no problem.

**Cause.** `WatchServer` checks only the leaf's validity period.

**Fix.** Open, and not attempted yet. An expired intermediate is harmless if clients have another path, so it should not stop a start.

**Test.** `TestServerCertificateNeedsServerAuthentication`, an expected failure.
