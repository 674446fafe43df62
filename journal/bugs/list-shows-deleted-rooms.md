# `list` showed a room that had deleted itself

**Found by.** An independent tester, a model, which tested backups.

**How it showed.** After `Delete` on the root, `changes` omitted the room and `list` did not.

**Cause.** Any key made a room exist, including the runtime's records that outlive a deletion.

**Fix.** The list shares the feed's check, except that the root's record counts, so a visited room is listed as before.

**Cost.** The list reads past the closed sessions of a room.

**Tests.** `TestListOmitsARoomThatHasDeletedItsRoot`.
