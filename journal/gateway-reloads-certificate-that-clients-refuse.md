# A gateway reloaded some certificates that clients refuse

**Found by.** An independent tester of [the fix for expired certificates](expired-gateway-certificate-replaces-valid-one.md), a model, on real
processes.

**Symptom.** A chain with an expired intermediate, or a leaf only for client authentication, replaced a valid one, and `status` had no problem.

**Cause.** `WatchServer` checked only the leaf's validity period.

**Fix.** It also checks the leaf's extended key usage, and that one of the leaf's issuers in the file is valid and may sign for servers.
A second tester found that the first fix omitted the issuer's usage. Certificates further up are not
checked: public authorities have shipped expired cross-signatures that clients skip, and the gateway does not know which roots its clients trust.

**Cost.** A gateway does not start with such a file either.

**Test.** `TestServerCertificateNeedsServerAuthentication`, `TestServerCertificateNeedsAnIssuerForServers` and `TestServerCertificateNeedsAValidIssuer`.
