# A migration above 16 MiB makes its room unusable

**Found by.** A user's report; an independent tester, a model, then showed it on real processes.

**How it shows.** A build's `Migrate` rewrites every value of a 20 MB room. Each request to it gets 500, and each socket 1011, while `status` reports no problem. No data is lost. A rollback restores that room, but cannot serve the smaller rooms that have migrated.

**Cause.** `runMigration` in `migration.go` is part of one turn, which may write `MaxTurnSize`, although a room may hold 256 MiB. The manual states the limit, and says to convert in steps.

**Still open.** A fix was not attempted yet.

**Suggested fix.** Write a large migration in several commits to a staging area, and switch to it with the last one.

**Test.** `TestMigrateCanRewriteARoomAboveTheTurnSize` is an expected failure. So is `TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant`, in which two smaller migrations exceed the limit together.
