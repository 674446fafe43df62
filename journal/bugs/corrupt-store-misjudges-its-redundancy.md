# A corrupt store replaced a database that a quorum needed

**Found by.** An independent tester of [declined snapshots](refused-snapshots-postpone-repair.md), a model, on real processes.

**Symptom.** One store had a corrupt block, and a second fault coincided. The store replaced its database, and its shards stopped until the other store
returned, got space, or `force-recover` ran. No acknowledged value was lost. The second fault was one of these: a peer that is corrupt and lags; a
replica move that the lagging corrupt store has missed, with one store down; an emptied peer; a lagging peer without space for its snapshot; a pause
of the corrupt store during its 5 s of redundancy, in which a peer dies.

**Cause.** `isRedundant` judged a voter by its store's heartbeat and by the follower's own configuration, which can be stale. Declining snapshots
added the second and third case, and made both stores replace their databases in the first. In the last, the pause counted toward the delay, and
the heartbeats from before it looked recent, because their age is counted in ticks. Builds that replace the database at once also stop in the first four cases.

**Fix.** A corrupt store sends the queries of a recovering replica every 400 ms, and [judges each voter by its report](../../docs/storage.md#when-a-corrupt-database-is-replaced).
The reports name the current voters, and show a replica that is missing, lags or has no leader. They do not depend on the local replica, so the store no longer
declines snapshots. A pause of over 400 ms invalidates them. Of two corrupt stores, one that cannot install its snapshot goes first, or neither would go.

That fix counted any peer whose log advanced. Another tester, also a model, resumed a peer 100 MB behind on a link of 3 MB/s, and the shard stopped for 57 s after the replacement.
A trailing peer must now also have the entries that were committed 4 s ago. In the same test, the longest time without a commit is 0.2 s.

A verdict in the leader's heartbeats was rejected: a leader of 697cb97 sends none, so a mixed cluster would never repair. That build answers the queries.

**Cost.** One query per shard and peer every 400 ms while a store is corrupt. A repair waits for a lagging peer, and for 5 s in which the corrupt store does not stall.
Under load, a peer whose syncs take over 2 s can receive no entry for 4 s, which restarts the delay. A peer that stays over 4 s behind the load postpones the repair until it catches up.

**Limit.** A peer that stops advancing or falls behind in the last 4 s of the delay, or dies in its last 400 ms, is not noticed in time. A peer of 697cb97 does not report that it has no leader,
so in an idle shard it counted although it could not reach the leader. Since 0.6.0, such a peer is refused.

**Tests.** `redundancy_test.go` in `internal/store/replication`, from `TestCorruptStoreThatCannotCatchUpIsRepairedBeforeOneWithALowerID` on, and
`TestPauseOfACorruptStoreDoesNotCountTowardItsRedundancy`. Also `redundancy_evidence_test.go`. An expected failure shows the limit:
`TestCorruptStoreKeepsItsDatabaseIfAPeerStopsSyncingLateInTheDelay`.
