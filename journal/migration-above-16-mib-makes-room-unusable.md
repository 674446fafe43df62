# A migration above 16 MiB makes its room unusable

**Found by.** A user's report; an independent tester, a model, then showed it on real processes.

**How it shows.** A build's `Migrate` rewrites every value of a 20 MB room. Each request to it gets 500, and each socket 1011, while `status` reports no problem. No data is lost. A rollback restores that room, but cannot serve the smaller rooms that have migrated.

**Cause.** `runMigration` in `migration.go` is part of one turn, which may write `MaxTurnSize`, although a room may hold 256 MiB. The manual states the limit, and says to convert in steps.

**Still open.** `Migrate` is one call whose writes are atomic, so they need either one commit or a staging area. The smaller options were reasoned, not built.

| Option | Why it is no fix |
|---|---|
| A higher limit for `Migrate` | A commit is one message of at most 64 MiB, and `MaxStorageSize` is 256 MiB or more. |
| Committing each 16 MiB as `Migrate` writes it | After a crash or a failure, `Migrate` would run again on values that it has partly converted, and the older build could not read them. |
| Raising the schema without the conversion | Handlers would read unconverted values. |

Nothing less than a staging area can serve. Until the last of its commits, the old values must stay whole, because `Migrate` may fail and the older build must then read them.
The new values must be durable before the old ones are replaced, because `Migrate` cannot run again on a partly converted object. Both thus exist at once, under different keys, and every read,
backup and move must know which is current, or wait for a replay that spans turns. That was reasoned, not built. Staging was built only for the case below, where the staged data never has to replace anything.

**Suggested fix.** Write a large migration in several commits to a staging area, and switch to it with the last one. That needs a new stored format, and a `Migrate` that may outlast a turn.

**Test.** `TestMigrateCanRewriteARoomAboveTheTurnSize` is an expected failure. [A migration that fits by itself](migration-does-not-fit-with-its-closes.md) now commits even if its closes do not fit with it.
