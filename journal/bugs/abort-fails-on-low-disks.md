# `--abort` failed on low disks

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** The disks fell below their reserve during an import of 9 MB. The abort timed out, so the room stayed unreadable.

**Cause.** An abort copies the previous content back with puts, which low disks refuse. Reads must work on low disks.

**Fix.** Those commits use the stores' budget for migrations, which exists for the same purpose.

**Still open.** That budget is 1/32 of the reserve, 16 MiB by default. An abort that copies more times out until space is freed, and loses nothing. Without a bound it could exhaust the disks, which also stops deletions. A complete fix needs an abort that copies nothing. Staging the new content instead of the old only moves the copy to the end of the restore, where it can be interrupted too. Renaming a key range in the store rewrites the same bytes. Only a key prefix per room that its header selects avoids that, and it changes the stored format of every room.

**Cost.** An abort on low disks leaves less budget for migrations.

**Tests.** `TestAbortReturnsThePreviousContentOnLowDisks`.
`TestAbortOfALargeRoomFitsTheBudgetOfLowDisks` shows the open case as an expected failure.
