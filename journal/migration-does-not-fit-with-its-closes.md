# A migration failed forever if its closes did not fit with it

**Found by.** A review, by a model.

**How it showed.** A `Migrate` wrote 9 MiB and closed 512 sockets with attachments of 16 KiB, whose `OnClose` needed a migration of 9 MiB in a descendant.
Each request to that child got 500, and its alarms never ran. `Delete` discarded those calls, as it did if they themselves wrote 8 MiB.

**Cause.** The migration's commit had to hold either the stored closes or the effects of their `OnClose`, and neither fitted. The broken rule: a function has failed only if it exceeds the turn size by itself.

**Fix.** As a last resort, `Migrate` runs in a transaction that is rolled back, and turns of their own store copies of the sockets that it closed. The migration's commit
then refers to each copy that equals its socket. A copy is a timer whose only effect is its own deletion after a minute, so a crash or a rollback needs no cleanup. The references need stored format 5.

| Rejected (reasoned, not built) | Why |
|---|---|
| A larger commit | It only moves the limit. |
| Closing the sockets ahead of the migration | A migration that then fails would have had an effect. |
| Keeping a closed socket's record in place | Every reader takes a record for an open socket, and a converted attachment would still not fit. |

**Cost.** One more turn for each 8 MiB of sockets, in which `Migrate` runs at least four times. An earlier release cannot run these closes if it restores a backup that has them.

**Still open.** A reference takes about 100 bytes of the migration's turn. A `Migrate` that converts those attachments differently in each attempt still fails.

**Tests.** `TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant` and `TestDeleteRunsClosesThatNeedALargeMigrationOfADescendant` fail without the fix.
`TestStagedSocketsHaveNoEffectWithoutTheirMigration` and `TestMigrationFailsIfItsClosedSocketsCannotBeStaged` cover the other outcomes.
