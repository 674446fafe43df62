# `restore` skipped a newer backup and exited 0

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** A standby cluster got one backup and later a second, without `--overwrite`. The second command wrote nothing, said that an earlier restore had written the room, and exited 0.

**Cause.** An epoch a million above the file's counted as proof that this state had been restored. Edits do not change the epoch, so it proved only that some state had been.

**Fix.** The room's `RestoreRecord` has a hash of what the restore wrote. A skipped room counts as previously restored only if the file's room has the same hash. Comparing with the live keys was rejected, because close events and alarms change a room right after its restore.

**Cost.** Rooms that an earlier release restored have no record, and aborted ones do not get the file's. Skipping those now exits 1.

**Tests.** `TestRoomCountsAsPreviouslyRestoredOnlyWithTheSameContent`.
