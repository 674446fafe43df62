# A Yjs editor with many sockets could not be revoked

**Found by** an independent tester (a model), in the area of guards.

**Symptom.** With 3,000 sockets of one subject and 100 providers with `sessionAwareness`, every revocation got 500, and the token still edited.

**Cause.** One turn stored the revocation and closed every socket, and each close sent a frame to each such provider. The turn exceeded its size limit.
The rule: whether a revocation commits must not depend on what its subject holds.

**Fix.** The turn closes a batch of bounded estimated size. If sockets remain, it stores a key, and the alarm continues, also after a crash.
While that key exists, the subject's frames and held updates are refused. Merging the departures would have left the number of closes unbounded.

Sockets beyond the first batch still received updates at first. While the key exists, the document now sends each message to every other socket separately, instead of broadcasting it.

**Cost.** Those separate frames. Relayed awareness reaches a socket until its batch. A new socket of the subject gets 1013 meanwhile. Keys that start with `yjs:` are reserved,
and a wake lists them. A host of 697cb97 does not continue the batches; repeat the revocation after a rollback.

**Tests.** `TestRevocationClosesMoreSocketsThanOneTurnCan`, `TestRevokedSocketsGetNoUpdateBeforeTheirBatch`.
