# A migration above 16 MiB makes its room unusable

**Found by.** A user's report; an independent tester, a model, then showed it on real processes.

**How it shows.** A build's `Migrate` rewrites every value of a 20 MB room. Each request to it gets 500, and each socket 1011, while `status` reports no problem. No data is lost. A rollback restores that room, but cannot serve the smaller rooms that have migrated.

**Cause.** `runMigration` in `migration.go` is part of one turn, which may write `MaxTurnSize`, although a room may hold 256 MiB. The manual states the limit, and says to convert in steps.

**Fix.** [`MigrateStep`](../schema-changes.md) converts an object over many turns, and the error of a larger `Migrate` names it. `Migrate` is one call whose writes are atomic, so they need either one commit or a staging area. The smaller options were reasoned, not built.

| Option | Why it is no fix |
|---|---|
| A higher limit for `Migrate` | A commit is one message of at most 64 MiB, and `MaxStorageSize` is 256 MiB or more. |
| Committing each 16 MiB as `Migrate` writes it | After a crash or a failure, `Migrate` would run again on values that it has partly converted, and the older build could not read them. |
| Raising the schema without the conversion | Handlers would read unconverted values. |

**Still open.** Two smaller migrations can exceed the limit in the same way. If a `Migrate` closes sockets, its commit must hold either their stored closes or the effects of their `OnClose`. If the former do not fit, and the latter need a large migration of a descendant, which cannot precede its ancestor's, no order of commits fits.

**Attempt, reverted.** For that second case, turns of their own stored copies of the sockets that a rolled-back `Migrate` had closed, and the migration's commit referred to those copies.
The migration then committed. An independent tester, a model, found that the copies ignored the budget of low disks (50 MiB for six rooms), that `erase` did not wait for their deletion,
and that `Migrate` ran four times within one turn timeout. Those three can be repaired. But a backup can contain such a reference, and 697cb97 restores it without knowing the copy. It refuses
a backup only by a version in the header, which is written before the rooms are read. Raising that for every backup would remove the only way back from stored format 5.

**Test.** `TestMigrateAboveTheTurnSizeNamesMigrateStep`. `TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant`, in which two smaller migrations exceed the limit together, is an expected failure.
