# A viewer stayed open with state that a forced recovery had lost

**Found by** a review, and shown on real processes by an independent tester (a model) in the area of storage.

**Symptom.** A socket that only listened kept showing a value that no store had.

**Cause.** A host noticed a recovery only when the store refused a commit. The broken rule: a socket whose state can no longer continue closes with a retryable code.

**Fix.** A store reports its completed recoveries to the controllers, which pass them to every node at once. A gateway then closes the shard's sockets with 1013, and a host drops its rooms.
Revoking the stored streams alone was not enough, because a stream can have begun in the lost history. The view could not carry the news, because its own shard may be down.

**Cost.** One new message, which earlier releases skip. A node that reaches no controller learns of the recovery later, or when the store refuses its next command.

**Tests.** `TestForcedRecoveryEndsEveryEarlierOwnershipAndSocket`, `TestForcedRecoveryClosesTheSocketsOfItsShard`, `TestIdleRoomIsDroppedAfterAForcedRecoveryOfItsShard`.
