# `restore --abort` kept the backup's content without saying so

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** After a killed `restore --overwrite` of 1,000 small rooms, `--abort` reported 496 rooms as available again and exited 0. 296 of them had the content of the file.

**Cause.** A room's last commit and its release were two round trips. Between them the room was unavailable, and its previous content was gone. The abort saw no undo copy, and took that to mean that nothing had been written. A command must know what it did before it exits 0.

**Fix.** The last commit now stores a `RestoreRecord` in the room's header, so the abort recognizes such a room, names it and exits 1. The release is also sent together with that commit, which leaves this state only if the command dies while the store takes one of the two.

One store command for both would close the window, but needs a new stored format, and the report would still be needed before that is raised. It was not built.

**Cost.** About 30 bytes in the header of each restored or deleted room, as a trailing field that earlier releases ignore.

**Tests.** `TestAbortNamesExactlyTheRoomsThatLackTheirPreviousContent`, `TestRestoreSucceedsIfItsLastCommitIsResentAfterTheRelease`.
