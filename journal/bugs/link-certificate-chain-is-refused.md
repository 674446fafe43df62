# Link credentials from an intermediate authority were refused

**Found by.** An independent tester of upgrades and rotation, a model, on real processes.

**Symptom.** A node exited with `certificate signed by unknown authority`, for a chain that a handshake accepts.

**Cause.** The check at loading ignored the intermediates in `tls.crt`.

**Fix.** `verifyChain` uses them.

**Cost.** None.

**Test.** `TestCredentialsOfAnIntermediateAuthorityConnect`.
