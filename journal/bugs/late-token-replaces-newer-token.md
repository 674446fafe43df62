# The TypeScript client replaced a token with an older one

**Found by.** A model tester, on real processes.

**Symptom.** Two calls of the token function overlapped, and the first returned last. After `await refreshToken()`, later messages ran with the previous role.

**Cause.** Each result was sent when it arrived. A late one also overrode the token of a reconnect or a transfer.

**Fix.** All calls go through `TokenSource`, which numbers them, and keeps only the result of the latest that has returned. A connection presents that token unless it already has. Serializing the calls, as the Go client does, was rejected: a promise cannot be canceled, so one hanging call would block every reconnect.

**Test.** `sdk/js/test/token.test.js`.
