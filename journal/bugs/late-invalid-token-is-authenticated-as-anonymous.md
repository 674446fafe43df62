# A late Hocuspocus token was confirmed unchecked

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** With `--allow-anonymous`, any token that took over 10 s got `read-write`.

**Cause.** The gateway admitted the silent socket as anonymous, and the document assumed that a first token is verified.

**Fix.** The gateway marks such an open with a header, and the document answers a token with 1013.

**Cost.** None. Both the gateway and the host must be upgraded.

**Tests.** `TestUnverifiedTokenIsNotConfirmed`.
