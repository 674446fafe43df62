# A late Hocuspocus token got the permanent 4403

**Found by.** Independent testers of guards and of the clients, both models, on real processes.

**Symptom.** A provider got 4403 if its token took over 10 s, if its first message exceeded 5 MiB, or if other sockets had used up the budget for
input before a token.

**Cause.** A permanent refusal needs a permanent cause. Those limits gave 1013 only after a complete message had identified the provider.

**Fix.** They give 1013 to any socket without a complete message.

**Cost.** A silent socket without a token is told to retry.

**Test.** `TestLimitsBeforeTheFirstMessageAreRetryable`.
