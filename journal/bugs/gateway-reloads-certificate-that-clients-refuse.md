# A gateway reloaded some certificates that clients refuse

**Found by.** An independent tester of [the fix for expired certificates](expired-gateway-certificate-replaces-valid-one.md), a model, on real
processes.

**Symptom.** A chain with an expired intermediate, or a leaf only for client authentication, replaced a valid one, and `status` had no problem.

**Cause.** `WatchServer` checked only the leaf's validity period.

**Fix.** It also checks the leaf's extended key usage, and that one of the leaf's issuers in the file is valid and may sign for servers.
A second tester found that the first fix omitted the issuer's usage, and a third that it accepted the intermediates of another leaf. A file is now refused if
the key identifiers show that none of the certificates behind the leaf is its issuer. Requiring a signature that verifies was tried first. A fourth tester
showed that it refused eight valid chains, whose algorithms or encodings `crypto/x509` does not support. A fifth showed that a chain without key identifiers
then passed, so the names count as evidence too. Without those identifiers, a previous intermediate with the same name as the new one still passes.

**Certificates further up.** An expired second intermediate is byte for byte an expired cross-signature of the first, as public
authorities have shipped. Clients that trust the first accept that file and others refuse it, and the gateway does not know which roots its clients trust.
Refusing every such file would stop deployments that work. The gateway need not decide, though: it only has to choose between two chains. It keeps a chain without that doubt
for as long as that is valid, unless the system's roots verify the new one. At its start, or if the previous chain is no better, it loads the file and warns.

**Cost.** A gateway does not start with such a file either. It also refuses a leaf that a root has signed if only unused certificates follow it, because that file looks the same.

**Test.** `TestServerCertificateNeedsServerAuthentication`, `TestServerCertificateNeedsAnIssuerForServers`, `TestServerCertificateNeedsItsOwnIntermediate`,
`TestIntermediateWithAnotherNameIsRefusedWithoutKeyIdentifiers` and `TestServerCertificateNeedsAValidIssuer`. `upperchain_test.go` covers the certificates further up.
