# A continuous backup silently lacked a room whose restore was unfinished

**Found by.** It was known from reading. An independent tester, a model, which tested the known bugs, showed it on real processes.

**How it showed.** After a killed `import --overwrite`, a running backup lacked the room's last edit and a new one lacked the room. The lag was 0.5 s, and `check-backup` and `restore` exited 0.

**Cause.** Stores export only the name of such a room, and the manifest advanced its covered time without noting it.

**Fix.** The manifest lists each room's omission until a snapshot has the room again, and keeps it if it lasted more than 10 s. It counts towards the lag. `check-backup`, `restore` and `import` name the room and exit 1, and `--at` does not restore an older state in its place.

A gap for the whole shard would have been simpler, but one forgotten room would then block the restores of all others. That remains only as a bound, beyond 1,024 omissions per shard. Exporting the undo copy was not built: stores do not know its layout, and some such rooms have no whole content.

**Cost.** The lag rises during the restore of a large room.

**Tests.** `TestStatusNamesARestoringRoomUntilItHasAVersion`, `TestFirstBaseRecordsTheRoomsThatItOmits`, `TestCommandsNameARoomThatAContinuousBackupOmits`.
