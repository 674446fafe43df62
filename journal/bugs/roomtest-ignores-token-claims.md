# `roomtest` kept a demoted client's role

**Found by.** A model tester, who compared it with a cluster.

**Symptom.** Without `OnToken`, other claims left a session open, and equal claims closed a plain socket. `Resume` had the claims of the first request. Another subject reached `OnToken`, and an omitted `Path` skipped the ancestors' `OnChildOpen`.

**Cause.** `RefreshToken` forwarded the test's request as it was, without the gateway's part: the digest of the claims, the check of the subject, and the upgrade request.

**Fix.** A client keeps its upgrade request with its last claims, and `RefreshToken` follows the gateway's rules, with the same digest.

**Test.** `roomtest/token_test.go`.
