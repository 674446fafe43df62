# A key set followed a redirect to plaintext

**Found by.** An independent tester of the known bugs, a model, on real processes.

**Symptom.** An HTTPS issuer redirected to an HTTP URL, and the gateway trusted the keys from there.

**Cause.** Only the first URL was checked.

**Fix.** Each redirect passes the check of the flag, and none may leave HTTPS.

**Cost.** Such an issuer now fails the fetch.

**Test.** `TestKeySetIsNotRedirectedToPlaintext`.
