# A corrupt store can replace a database that a quorum needs

**Found by.** An independent tester of [declined snapshots](refused-snapshots-postpone-repair.md), a model, on real processes.

**Symptom.** One store has a corrupt block, and a second fault coincides. The store replaces its database, and its shards stop until the other store
returns, gets space, or `force-recover` runs. No acknowledged value was lost. The second fault is one of these: a peer that is corrupt and lags; a
replica move that the lagging corrupt store has missed, with one store down; an emptied peer; a lagging peer without space for its snapshot; a pause
of the corrupt store during its 5 s of redundancy, in which a peer dies.

**Cause.** `isRedundant` judges a voter by its store's heartbeat and by the follower's own configuration, which can be stale. Declining snapshots
added the second and third case, and makes both stores replace their databases in the first. In the last, `hasOnlyCopy` counts the pause toward its
delay. Builds that replace the database at once also stop in the first four cases.

**Fix.** None; the bug is open, and no fix was tried. The leader could report whether its current voters form a quorum without that follower. The
delay should count consecutive checks.

**Test.** None yet.
