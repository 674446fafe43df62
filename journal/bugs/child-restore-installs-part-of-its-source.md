# `RestoreFrom` of a child installed a part of its source, and reported success

**Found by.** A model tester, on real processes.

**How it showed.** The child got 96 to 320 of 2,048 keys while its source room was staging a copy, and 256 to 1,280 of 4,096 while that room's root was migrating. An ancestor whose migration had not begun had the same effect without a race.

**Cause.** The selector followed a path through the name keys alone. A handler gets a child only after each ancestor exists and is migrated.

**Fix.** The selector reads each ancestor's record, and `checkCopySource` applies the conditions of a handler. The target's host [has a stale source migrated](../room-copies.md#sources-that-must-be-migrated).

**Cost.** Such a copy wakes its source, and reads a second snapshot. It fails if the source's host has a lower schema than the target's.

**Tests.** `TestChildOfAStagedCopyDoesNotExist`, `TestRestoreOfAChildFirstMigratesTheAncestorsOfItsSource`, `TestRestoreOfAChildFailsIfItsAncestorsCannotBeMigrated`.
