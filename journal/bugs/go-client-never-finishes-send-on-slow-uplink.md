# The Go client never finished a large send on a slow uplink

**Found by.** An independent tester of guards and limits, a model, on real processes.

**Symptom.** A message of 1 MB at 25 kB/s hit the liveness timeout every 30 s, and started again each time.

**Cause.** A transfer that makes progress must be able to finish. The ping waits behind the message, and the gateway sends nothing meanwhile.

**Fix.** Each timeout doubles the next while messages are pending, as the TypeScript client's does. Counting written bytes cannot replace that:
kernels and proxies accept the whole message at once.

The first version reset the timeout only with an empty buffer or a pong. A model found by reading that a client which always has a message pending
reaches neither, so each outage doubled its timeout for good. It now resets once the messages that were pending at the reconnect are acknowledged.

**Cost.** Such a send takes up to three times its transfer time, and a dead connection is then noticed later.

**Test.** `TestEachLivenessTimeoutDoublesTheNextUntilAllMessagesArrive`, `TestLivenessTimeoutResetsAlthoughTheBufferNeverEmpties`.
