# A half-closed request over TLS got no response

**Found by.** An independent tester of [the plaintext fix](half-closed-http-request-gets-no-response.md), a model, on real processes.

**Symptom.** A client sent `close_notify` after its request, which committed without a response.

**Cause.** A paused reader must not see the end of its input. The TLS layer decrypted the last data and that alert together, and closed although the
data had paused reading.

**Fix.** It reports the end when reading resumes; crypto/tls repeats the error.

**Cost.** None.

**Test.** `TestEndOfInputWaitsWhileReadingIsPaused`.
